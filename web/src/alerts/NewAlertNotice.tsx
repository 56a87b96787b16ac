import { formatCount } from '../lib/format';
import { route } from '../state/router';
import { describeAlertSource, describeIntrusion } from './alert-text';
import { PRIORITY_SEVERITIES } from './AlertBadges';
import { openAlerts, outrankedNewAlert, recentAlerts } from './store';
import { revealAlert } from './view-state';

/** Names the most urgent open alert and any newer one, for an operator who is on another screen. */
export function NewAlertNotice() {
  const [alert] = openAlerts.value;
  const newer = outrankedNewAlert.value;
  const others = recentAlerts.value.filter((other) => other !== alert && other !== newer);
  if (!alert || route.value.path === '/alerts') return null;
  return (
    <a
      class="new-alert-notice"
      href="#/alerts"
      data-severity={PRIORITY_SEVERITIES[alert.priority]}
      onClick={() => revealAlert(alert)}
    >
      <strong class="truncate">
        {recentAlerts.value.includes(alert) ? 'New' : 'Open'}: {describeAlertSource(alert)}
      </strong>
      <small class="truncate">
        {newer ? `New: ${describeAlertSource(newer)}` : describeIntrusion(alert)}
        {others.length > 0 && `, and ${formatCount(others.length)} more`}
      </small>
    </a>
  );
}
