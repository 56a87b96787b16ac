import type { Priority } from '../api/types';
import { formatIdentifier } from '../lib/format';
import { Badge, type Severity } from '../ui/indicators';
import type { TrackedAlert } from './alert-set';

export const PRIORITY_SEVERITIES: Record<Priority, Severity> = { normal: 'info', high: 'warning', critical: 'danger' };

export function AlertBadges({ alert }: { alert: TrackedAlert }) {
  return (
    <>
      {alert.priority !== 'normal' && (
        <Badge severity={PRIORITY_SEVERITIES[alert.priority]}>{formatIdentifier(alert.priority)}</Badge>
      )}
      {alert.escalated_at && (
        <Badge severity={alert.state === 'open' ? 'danger' : 'neutral'} title="It stayed open beyond its site's limit">
          Escalated
        </Badge>
      )}
      {alert.false_alarm && <Badge severity="neutral">False alarm</Badge>}
      {alert.isLate && (
        <Badge severity="warning" title="The alert arrived more than 10 s after its frame">
          Stale: arrived late
        </Badge>
      )}
      {alert.stale && !alert.isLate && (
        <small title="Raised on time, and more than 10 s old when this page loaded it">Old</small>
      )}
    </>
  );
}
