import { useState } from 'preact/hooks';
import { acknowledgeLosses } from '../api/commands';
import { queryLosses } from '../api/queries';
import type { Loss } from '../api/types';
import { formatDateTime, formatDuration, formatIdentifier, formatQuantity } from '../lib/format';
import { DAY, getDuration, parseInterval } from '../lib/time';
import { getCameraTitle } from '../state/directory';
import { useQuery } from '../state/polling';
import { isClusterAdmin } from '../state/session';
import { Dialog } from '../ui/Dialog';
import { reportFailure } from '../ui/FailureNotices';
import { TextField } from '../ui/fields';
import { Badge, ErrorMessage } from '../ui/indicators';

const MAX_LISTED_COUNT = 200;

const getKey = (loss: Loss) => loss.camera + loss.start;

/** Acknowledges the losses that it has loaded, and none that is detected later. */
export function LossDialog() {
  const { data = [], error } = useQuery(queryLosses(), DAY);
  const [note, setNote] = useState('');
  const losses = data
    .filter((loss) => !loss.acknowledged_at)
    .sort((first, second) => Date.parse(second.detected_at) - Date.parse(first.detected_at));
  const detectedUntil = isClusterAdmin.value ? losses[0]?.detected_at : undefined;

  /** A loss that grows is detected anew, so the acknowledgement of what was shown does not cover it. */
  async function acknowledgeShownLosses(until: string) {
    await acknowledgeLosses(until, note);
    const shownKeys = new Set(losses.map(getKey));
    const current = await queryLosses().load();
    if (current.some((loss) => !loss.acknowledged_at && shownKeys.has(getKey(loss))))
      reportFailure('Some intervals have grown since they were shown, and are not acknowledged. Review them again.');
  }

  return (
    <Dialog
      title={`Lost video: ${formatQuantity(losses.length, 'interval')}`}
      submitLabel="Acknowledge"
      onSubmit={detectedUntil ? () => acknowledgeShownLosses(detectedUntil) : undefined}
    >
      <ErrorMessage error={error} />
      <ul class="choice-list">
        {losses.slice(0, MAX_LISTED_COUNT).map((loss) => (
          <li key={getKey(loss)} class="row">
            <strong class="grow truncate">{getCameraTitle(loss.camera)}</strong>
            {formatDuration(getDuration(parseInterval(loss)))} from {formatDateTime(loss.start)}
            {loss.holds && <Badge severity="danger">Held</Badge>}
            <small>{formatIdentifier(loss.cause)}</small>
          </li>
        ))}
      </ul>
      {losses.length > MAX_LISTED_COUNT && <small>These are the newest. The others are acknowledged too.</small>}
      {detectedUntil && (
        <TextField
          label="Note"
          hint="The problem ends. The intervals stay in the cameras' gaps."
          required
          value={note}
          onChange={setNote}
        />
      )}
    </Dialog>
  );
}
