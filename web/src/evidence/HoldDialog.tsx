import { useState } from 'preact/hooks';
import { createHold } from '../api/commands';
import { describeError } from '../api/http';
import { getCameraTitle } from '../state/directory';
import { Dialog, openDialog } from '../ui/Dialog';
import { TextField } from '../ui/fields';
import { CameraChoice, describeCameras, MAX_CASE_CAMERA_COUNT } from './CameraChoice';
import { ClipSummary, useClipContent } from './ClipSummary';
import { IntervalFields, type CaseProps } from './IntervalFields';

export const PENDING_HOLD_TEXT =
  'A record node with this video has not stored the hold yet. Until it has, it may delete its copy.';

export function HoldDialog({ cameras, selectedCameras, interval: initialInterval }: CaseProps) {
  const [selected, setSelected] = useState(selectedCameras);
  const [interval, changeInterval] = useState(initialInterval);
  const [reason, setReason] = useState('');
  const content = useClipContent(selected, interval);
  /** Afterwards only the refused cameras are selected, so that another attempt holds nothing twice. */
  async function saveHolds() {
    const results = await Promise.allSettled(selected.map((camera) => createHold(camera, interval, reason.trim())));
    const refused = selected.filter((_, index) => results[index]?.status === 'rejected');
    const failure = results.find((result) => result.status === 'rejected');
    if (failure) {
      setSelected(refused);
      const summary = `${selected.length - refused.length} of ${selected.length} cameras are held.`;
      const names = `Not held: ${refused.map(getCameraTitle).join(', ')}.`;
      throw new Error(`${selected.length > 1 ? `${summary} ${names} ` : ''}${describeError(failure.reason)}`);
    }
    if (!results.some((result) => result.status === 'fulfilled' && result.value.pending)) return;
    openDialog(
      <Dialog title="The hold is pending">
        <p>{PENDING_HOLD_TEXT} The Holds screen shows when it is confirmed.</p>
      </Dialog>,
    );
  }

  return (
    <Dialog
      title={`Hold ${describeCameras(selected)}`}
      submitLabel="Create hold"
      isSubmitDisabled={selected.length === 0 || selected.length > MAX_CASE_CAMERA_COUNT}
      onSubmit={saveHolds}
    >
      <TextField label="Reason" placeholder="Case number or description" required value={reason} onChange={setReason} />
      <CameraChoice cameras={cameras} selected={selected} onChange={setSelected} />
      <IntervalFields interval={interval} onChange={changeInterval} />
      <ClipSummary {...content} />
      <p class="muted">The video stays on two machines past retention, until an admin releases the hold.</p>
    </Dialog>
  );
}
