import { useState } from 'preact/hooks';
import type { Alert } from '../api/types';
import { createLimiter } from '../lib/async';
import { formatCount, formatQuantity } from '../lib/format';
import { Dialog } from '../ui/Dialog';
import { TextField } from '../ui/fields';
import { Meter } from '../ui/indicators';
import { useUnmountSignal } from '../ui/use-unmount-signal';
import { submitAlertAction } from './store';

const limitRequests = createLimiter(3);

/** Resolves the alerts that were listed when the dialog opened, and none that arrive later. */
export function ResolveAllDialog({ alerts }: { alerts: Alert[] }) {
  const [note, setNote] = useState('');
  const [remainingIds] = useState(() => new Set(alerts.map((alert) => alert.id)));
  const [resolvedCount, setResolvedCount] = useState(0);
  const unmountSignal = useUnmountSignal();
  const criticalCount = alerts.filter((alert) => alert.priority === 'critical').length;

  async function resolveRemaining() {
    let hasEnded = false;
    async function resolveAlert(id: string) {
      if (hasEnded || unmountSignal.aborted) return;
      await submitAlertAction(id, 'resolve', note);
      remainingIds.delete(id);
      setResolvedCount(alerts.length - remainingIds.size);
    }
    await Promise.all([...remainingIds].map((id) => limitRequests(() => resolveAlert(id)))).finally(
      () => (hasEnded = true),
    );
  }

  return (
    <Dialog
      title={`Resolve ${formatQuantity(alerts.length, 'alert')}?`}
      submitLabel="Resolve all"
      onSubmit={resolveRemaining}
      isDestructive
    >
      <p>They are resolved for every operator, and cannot be reopened.</p>
      {criticalCount > 0 && (
        <p class="message" data-severity="warning">
          Critical alerts among them: {formatCount(criticalCount)}.
        </p>
      )}
      <TextField label="Note" required value={note} onChange={setNote} />
      {resolvedCount > 0 && (
        <div>
          <Meter value={resolvedCount} limit={alerts.length} />
        </div>
      )}
    </Dialog>
  );
}
