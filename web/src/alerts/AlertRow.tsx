import { Play } from 'lucide-preact';
import { SourceTitle } from '../camera/CameraTitle';
import { formatDateTime, formatDay, formatIdentifier, formatSite, formatTime } from '../lib/format';
import { getNow } from '../state/clock';
import { Age } from '../ui/indicators';
import { findStateUpdate, type TrackedAlert } from './alert-set';
import { describeIntrusion } from './alert-text';
import { AlertBadges, PRIORITY_SEVERITIES } from './AlertBadges';
import { buildPlaybackLink } from './playback-link';
import { Snapshot } from './Snapshot';
import { selectAlert } from './view-state';

export function AlertRow({ alert, isSelected }: { alert: TrackedAlert; isSelected: boolean }) {
  const stateUpdate = findStateUpdate(alert);
  const noteUpdate = alert.updates.findLast((update) => update.note);
  return (
    <article
      class="list-row alert-row"
      aria-current={isSelected}
      data-alert-id={alert.id}
      data-state={alert.state}
      data-severity={PRIORITY_SEVERITIES[alert.priority]}
      onClick={() => selectAlert(alert)}
    >
      <Snapshot alert={alert} />
      <div>
        <div class="alert-title">
          <SourceTitle site={formatSite(alert.site)} name={alert.camera_name || alert.camera} />
        </div>
        <div class="row">
          <AlertBadges alert={alert} />
          <span class="truncate muted">
            {describeIntrusion(alert)} · {alert.camera}
          </span>
        </div>
      </div>
      <div class="truncate align-right">
        <div class="truncate">
          {stateUpdate?.state === 'open' ? 'Reopened' : formatIdentifier(alert.state)}
          {stateUpdate && ` by ${stateUpdate.user}`}
        </div>
        <div class="truncate muted">
          {noteUpdate && noteUpdate.user !== stateUpdate?.user && `${noteUpdate.user}: `}
          {noteUpdate?.note}
        </div>
      </div>
      <div class="align-right">
        <Age since={alert.time} />
        <div class="muted">
          {formatDay(alert.time) === formatDay(getNow())
            ? formatTime(alert.time)
            : formatDateTime(alert.time).slice(5, -3)}
        </div>
      </div>
      <a class="button" href={buildPlaybackLink(alert)} title="Play from 10 s before">
        <Play size={13} />
        Video
      </a>
    </article>
  );
}
