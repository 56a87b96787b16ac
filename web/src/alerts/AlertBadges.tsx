import type { Alert, Priority } from '../api/types';
import { formatIdentifier } from '../lib/format';
import { Badge, type Severity } from '../ui/indicators';

export const PRIORITY_SEVERITIES: Record<Priority, Severity> = { normal: 'info', high: 'warning', critical: 'danger' };

export function AlertBadges({ alert }: { alert: Alert }) {
  return (
    <>
      {alert.priority !== 'normal' && (
        <Badge severity={PRIORITY_SEVERITIES[alert.priority]}>{formatIdentifier(alert.priority)}</Badge>
      )}
      {alert.stale && <Badge title="The frame was older than 10 s when the alert reached this console">Stale</Badge>}
    </>
  );
}
