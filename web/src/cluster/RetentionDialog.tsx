import { useState } from 'preact/hooks';
import { setRetention } from '../api/commands';
import { queryRetention } from '../api/queries';
import { formatBytes, formatDuration } from '../lib/format';
import { DAY, SECOND } from '../lib/time';
import { useQuery } from '../state/polling';
import { Dialog, sendWithOverride } from '../ui/Dialog';
import { TextField } from '../ui/fields';
import { ErrorMessage, PropertyList } from '../ui/indicators';

const describeRetention = (seconds: number) => (seconds > 0 ? formatDuration(seconds * SECOND) : 'What the disks hold');

/** Returns seconds in the API's notation. */
function encodeRetention(seconds: number): string {
  const days = (seconds * SECOND) / DAY;
  return seconds === 0 ? '0' : Number.isInteger(days) ? `${days}d` : `${seconds}s`;
}

export function RetentionDialog() {
  const { data, error } = useQuery(queryRetention());
  const [typedText, setTypedText] = useState<string>();
  const text = typedText ?? (data ? encodeRetention(data.requested_seconds ?? data.retention_seconds) : '');
  const saveRetention = () =>
    sendWithOverride(`Set the retention to ${text}?`, 'Confirm the deletion', async (confirm) => {
      const saved = await setRetention(text.trim(), confirm);
      if (saved.shortage_bytes > 0 && !confirm)
        throw new Error(
          `Saved, but the disks lack ${formatBytes(saved.shortage_bytes)} for it, so the oldest video will be evicted earlier.`,
        );
    });
  return (
    <Dialog title="Retention" submitLabel="Save" onSubmit={saveRetention}>
      <ErrorMessage error={error} />
      {data && (
        <PropertyList
          properties={{
            Current:
              describeRetention(data.retention_seconds) +
              (data.frozen ? '; nothing expires until it is confirmed' : ''),
            'Requested by a flag':
              data.requested_seconds === null ? undefined : describeRetention(data.requested_seconds),
          }}
        />
      )}
      <TextField
        label="Keep video for"
        hint="Such as 14d or 36h. 0 keeps whatever the disks hold. Before anything is deleted, you see how much."
        required
        value={text}
        onChange={setTypedText}
      />
    </Dialog>
  );
}
