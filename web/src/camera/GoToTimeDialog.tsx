import { useState } from 'preact/hooks';
import { formatInputTime, formatTimeZone } from '../lib/format';
import { Dialog } from '../ui/Dialog';
import { TextField } from '../ui/fields';

export function GoToTimeDialog({ initialTime, onSubmit }: { initialTime: number; onSubmit: (time: number) => void }) {
  const [text, setText] = useState(formatInputTime(initialTime));
  return (
    <Dialog title="Go to a time" submitLabel="Go" onSubmit={() => onSubmit(Date.parse(text))}>
      <TextField
        label={`Time (${formatTimeZone(initialTime)})`}
        type="datetime-local"
        required
        value={text}
        onChange={setText}
      />
    </Dialog>
  );
}
