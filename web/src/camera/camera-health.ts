import { signal } from '@preact/signals';
import { queryCamera } from '../api/queries';
import type { Camera } from '../api/types';
import { formatIdentifier } from '../lib/format';
import { SECOND } from '../lib/time';
import { getNow } from '../state/clock';
import { cameraProblems, camerasWithPendingCredentials, isCoverageCurrent } from '../state/cluster';
import type { Severity } from '../ui/indicators';

/** The cameras whose connection this console has changed, and which have stored no video since. */
const unconfirmedIds = signal<string[]>([]);

/** The coverage lists only problems, and lags behind a change. Until this returns, its silence is not "Recording". */
export async function trackFirstConnection({ id }: Camera): Promise<void> {
  const saveTime = getNow();
  unconfirmedIds.value = [...unconfirmedIds.value, id];
  while (!cameraProblems.value.has(id)) {
    await new Promise((resolve) => setTimeout(resolve, SECOND));
    const camera = await queryCamera(id)
      .load()
      .catch(() => undefined);
    // The previous session's last segment can end up to one segment after the change.
    if (!camera || camera.state === 'removed' || Date.parse(camera.acknowledged_until ?? '') > saveTime + SECOND) break;
  }
  unconfirmedIds.value = unconfirmedIds.value.filter((other) => other !== id);
}

/** True for a camera of which the user may see only earlier video. */
export const hasLeftSites = (camera?: Camera) => camera?.cause === 'site_changed';

/** Returns the current state of a camera from the directory, whose own state field may be minutes old. */
export function getCameraHealth(camera: Camera): { severity: Severity; title: string } {
  if (camera.state === 'removed')
    return { severity: 'neutral', title: hasLeftSites(camera) ? 'Moved to another site' : 'Removed' };
  if (!isCoverageCurrent.value) return { severity: 'neutral', title: 'Unknown' };
  const problem = cameraProblems.value.get(camera.id);
  if (!problem && camerasWithPendingCredentials.value.has(camera.id))
    return { severity: 'warning', title: 'Credentials pending' };
  if (!problem && unconfirmedIds.value.includes(camera.id)) return { severity: 'neutral', title: 'Connecting' };
  if (!problem) return { severity: 'ok', title: 'Recording' };
  return { severity: problem.kind === 'not_recording' ? 'danger' : 'warning', title: formatIdentifier(problem.cause) };
}
