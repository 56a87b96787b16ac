import { formatQuantity } from '../lib/format';
import { Age } from '../ui/indicators';
import { describeAlertSource } from './alert-text';
import { PRIORITY_SEVERITIES } from './AlertBadges';
import { openAlerts, recentAlerts } from './store';
import { changeFilter, DEFAULT_FILTER, revealAlert, stateCounts } from './view-state';

/** Names the newest open alert, wherever its row is. Its height is fixed, so that the rows below never move. */
export function NewestAlertBar() {
  const open = openAlerts.value;
  const newest = open.reduce((best, alert) => (best && best.time > alert.time ? best : alert), open[0]);
  const isRecent = newest && recentAlerts.value.includes(newest);
  const hiddenCount = open.length - stateCounts.value.open;
  return (
    <div class="row newest-alert-bar" data-severity={isRecent ? PRIORITY_SEVERITIES[newest.priority] : undefined}>
      {newest ? (
        <button class="grow truncate" onClick={() => revealAlert(newest)}>
          {isRecent ? 'New' : 'Newest'}: <strong>{describeAlertSource(newest)}</strong>, <Age since={newest.time} /> ago
        </button>
      ) : (
        'No open alerts'
      )}
      {hiddenCount > 0 && (
        <button class="badge" data-severity="warning" onClick={() => changeFilter(DEFAULT_FILTER)}>
          Filters hide {formatQuantity(hiddenCount, 'open alert')}: clear
        </button>
      )}
    </div>
  );
}
