import { useState } from 'preact/hooks';
import { formatInputTime, formatTimeZone, parseInputTime } from '../lib/format';
import { Dialog } from '../ui/Dialog';
import { TextField } from '../ui/fields';

export function GoToTimeDialog({ initialTime, onSubmit }: { initialTime: number; onSubmit: (time: number) => void }) {
  const [text, setText] = useState(formatInputTime(initialTime));
  const time = parseInputTime(text, initialTime);
  return (
    <Dialog title="Go to a time" submitLabel="Go" onSubmit={() => onSubmit(time)}>
      <TextField
        label={`Time (${formatTimeZone(time || initialTime)})`}
        type="datetime-local"
        required
        value={text}
        onChange={setText}
      />
    </Dialog>
  );
}
