import { formatIdentifier, formatQuantity } from '../lib/format';
import { Age, Badge } from '../ui/indicators';
import type { TrackedAlert } from './alert-set';
import { describeAlertSource } from './alert-text';
import { PRIORITY_SEVERITIES } from './AlertBadges';
import { isAlertListComplete } from './feed';
import { openAlerts, outrankedNewAlert, recentAlerts } from './store';
import { appendedCount, changeFilter, DEFAULT_FILTER, revealAlert, stateCounts } from './view-state';

/**
 * Names the most urgent open alert and any newer one, wherever their rows are. Its height is fixed, so that the rows
 * below never move.
 */
export function NewestAlertBar() {
  const [[mostUrgent], [recent]] = [openAlerts.value, recentAlerts.value];
  const hiddenCount = openAlerts.value.length - stateCounts.value.open;
  return (
    <div class="row newest-alert-bar" data-severity={recent && PRIORITY_SEVERITIES[recent.priority]}>
      {mostUrgent ? (
        <AlertButton label={mostUrgent === recent ? 'New' : formatIdentifier(mostUrgent.priority)} alert={mostUrgent} />
      ) : isAlertListComplete.value ? (
        'No open alerts'
      ) : (
        'Open alerts are unknown'
      )}
      {outrankedNewAlert.value && <AlertButton label="New" alert={outrankedNewAlert.value} />}
      {appendedCount.value > 0 && (
        <Badge severity="warning" title="They are sorted in when the pointer leaves the list">
          {formatQuantity(appendedCount.value, 'new row')} at the end
        </Badge>
      )}
      {hiddenCount > 0 && (
        <button class="badge" data-severity="warning" onClick={() => changeFilter(DEFAULT_FILTER)}>
          Filters hide {formatQuantity(hiddenCount, 'open alert')}: clear
        </button>
      )}
    </div>
  );
}

function AlertButton({ label, alert }: { label: string; alert: TrackedAlert }) {
  return (
    <button class="grow truncate" title={describeAlertSource(alert)} onClick={() => revealAlert(alert)}>
      {label}: <strong>{describeAlertSource(alert)}</strong>, <Age since={alert.time} /> ago
    </button>
  );
}
