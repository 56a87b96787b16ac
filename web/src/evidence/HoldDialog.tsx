import { useState } from 'preact/hooks';
import { createHolds } from '../api/commands';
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
  async function saveHolds() {
    const { items } = await createHolds(selected, interval, reason.trim());
    if (!items.some((hold) => hold.pending)) return;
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
