import { useState } from 'preact/hooks';
import { createLimiter } from '../lib/async';
import { formatCount, formatDateTime, formatQuantity } from '../lib/format';
import { session } from '../state/session';
import { Dialog } from '../ui/Dialog';
import { Checkbox, TextField } from '../ui/fields';
import { Meter } from '../ui/indicators';
import { useUnmountSignal } from '../ui/use-unmount-signal';
import { findStateUpdate, type TrackedAlert } from './alert-set';
import { describeAlertSource } from './alert-text';
import { findAlert, submitAlertAction } from './store';

const limitRequests = createLimiter(3);

const isHandledByOther = (alert: TrackedAlert) =>
  alert.state === 'acknowledged' && findStateUpdate(alert)?.user !== session.value?.name;

/** Resolves the alerts that were listed when the dialog opened, and none that arrive later. */
export function ResolveAllDialog({ alerts }: { alerts: TrackedAlert[] }) {
  const [note, setNote] = useState('');
  const [includesOthers, setIncludesOthers] = useState(false);
  const [doneCount, setDoneCount] = useState(0);
  const unmountSignal = useUnmountSignal();
  const othersCount = alerts.filter(isHandledByOther).length;
  const isIncluded = (alert: TrackedAlert) =>
    alert.state !== 'resolved' && (includesOthers || !isHandledByOther(alert));
  const included = alerts.filter(isIncluded);

  async function resolveAlerts() {
    let hasEnded = false;
    let missingCount = 0;
    async function resolveAlert(alert: TrackedAlert) {
      if (hasEnded || unmountSignal.aborted) return;
      const current = findAlert(alert.id);
      if (!current) missingCount++;
      else if (isIncluded(current)) await submitAlertAction(current, 'resolve', note);
      setDoneCount((count) => count + 1);
    }
    setDoneCount(0);
    await Promise.all(included.map((alert) => limitRequests(() => resolveAlert(alert)))).finally(
      () => (hasEnded = true),
    );
    if (missingCount > 0)
      throw new Error(
        `${formatQuantity(missingCount, 'alert')} left your list, and so stayed unresolved. Check your sites.`,
      );
  }

  return (
    <Dialog
      title={`Resolve ${formatQuantity(included.length, 'alert')}?`}
      submitLabel="Resolve all"
      onSubmit={resolveAlerts}
      isSubmitDisabled={included.length === 0}
      pendingNotice="Closing this stops at the next alert."
      isDestructive
    >
      <p>They are resolved for every operator. Each can be reopened.</p>
      <ul class="choice-list" aria-label="Affected cameras">
        {[...Map.groupBy(included, (alert) => alert.camera)].map(([camera, group]) => (
          <CameraSummary key={camera} alerts={group} />
        ))}
      </ul>
      {othersCount > 0 && (
        <Checkbox
          label={`Also resolve ${formatQuantity(othersCount, 'alert')} that another operator has acknowledged`}
          value={includesOthers}
          onChange={setIncludesOthers}
        />
      )}
      <TextField label="Note" required value={note} onChange={setNote} />
      {doneCount > 0 && (
        <div>
          <Meter value={doneCount} limit={included.length} />
        </div>
      )}
    </Dialog>
  );
}

function CameraSummary({ alerts }: { alerts: TrackedAlert[] }) {
  const [oldest] = alerts.toSorted((first, second) => first.time - second.time);
  const criticalCount = alerts.filter((alert) => alert.priority === 'critical').length;
  if (!oldest) return null;
  return (
    <li class="row">
      <strong class="grow truncate" title={oldest.camera}>
        {describeAlertSource(oldest)}
      </strong>
      {formatQuantity(alerts.length, 'alert')}
      {criticalCount > 0 && `, ${formatCount(criticalCount)} critical`}
      <small>since {formatDateTime(oldest.time)}</small>
    </li>
  );
}
