import { formatSite } from '../lib/format';
import { SECOND } from '../lib/time';
import { currentTime } from '../state/clock';
import { PRIORITY_SEVERITIES } from './AlertBadges';
import { openAlerts } from './store';
import { selectAlert } from './view-state';

const NOTICE_DURATION_MS = 20 * SECOND;

/** Names the most urgent recent alert, for an operator who is on another screen or has scrolled the list. */
export function NewAlertNotice() {
  const earliestTime = currentTime.value - NOTICE_DURATION_MS;
  const alert = openAlerts.value.find(({ time }) => time > earliestTime);
  if (!alert) return null;
  return (
    <a
      class="badge truncate new-alert-notice"
      href="#/alerts"
      data-severity={PRIORITY_SEVERITIES[alert.priority]}
      onClick={() => selectAlert(alert)}
    >
      New: {formatSite(alert.site)} · {alert.camera_name || alert.camera}
    </a>
  );
}
