import type { Camera } from '../api/types';
import { formatIdentifier } from '../lib/format';
import { cameraProblems, coverage } from '../state/cluster';
import type { Severity } from '../ui/indicators';

/** Returns the current state of a camera from the directory, whose own state field may be minutes old. */
export function getCameraHealth(camera: Camera): { severity: Severity; title: string } {
  if (camera.state === 'removed') return { severity: 'neutral', title: 'Removed' };
  if (!coverage.value.data || coverage.value.error) return { severity: 'neutral', title: 'Unknown' };
  const problem = cameraProblems.value.get(camera.id);
  if (!problem) return { severity: 'ok', title: 'Recording' };
  return { severity: problem.kind === 'not_recording' ? 'danger' : 'warning', title: formatIdentifier(problem.cause) };
}
