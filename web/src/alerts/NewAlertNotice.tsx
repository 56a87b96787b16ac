import { formatCount } from '../lib/format';
import { route } from '../state/router';
import { describeAlertSource, describeIntrusion } from './alert-text';
import { PRIORITY_SEVERITIES } from './AlertBadges';
import { recentAlerts } from './store';
import { revealAlert } from './view-state';

/** Names the most urgent recent alert, for an operator who is on another screen. */
export function NewAlertNotice() {
  const [alert, ...others] = recentAlerts.value;
  if (!alert || route.value.path === '/alerts') return null;
  return (
    <a
      class="new-alert-notice"
      href="#/alerts"
      data-severity={PRIORITY_SEVERITIES[alert.priority]}
      onClick={() => revealAlert(alert)}
    >
      <strong class="truncate">New: {describeAlertSource(alert)}</strong>
      <small class="truncate">
        {describeIntrusion(alert)}
        {others.length > 0 && `, and ${formatCount(others.length)} more`}
      </small>
    </a>
  );
}
