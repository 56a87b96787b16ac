import { useState } from 'preact/hooks';
import { createHold } from '../api/commands';
import { getCameraTitle } from '../state/directory';
import { Dialog } from '../ui/Dialog';
import { TextField } from '../ui/fields';
import { ClipSummary, useClipContent } from './ClipSummary';
import { IntervalFields, type ClipProps } from './IntervalFields';

export function HoldDialog({ camera, interval: initialInterval }: ClipProps) {
  const [interval, changeInterval] = useState(initialInterval);
  const [reason, setReason] = useState('');
  const content = useClipContent({ camera, interval });
  return (
    <Dialog
      title={`Hold ${getCameraTitle(camera)}`}
      submitLabel="Create hold"
      onSubmit={() => createHold(camera, interval, reason)}
    >
      <TextField label="Reason" placeholder="Case number or description" required value={reason} onChange={setReason} />
      <IntervalFields interval={interval} onChange={changeInterval} />
      <ClipSummary {...content} />
      <p class="muted">The video stays on two machines past retention, until an admin releases the hold.</p>
    </Dialog>
  );
}
