import { Play, Radio } from 'lucide-preact';
import type { AlertUpdate } from '../api/types';
import { formatDateTime, formatIdentifier, formatSite, formatTime } from '../lib/format';
import { buildCameraLink } from '../state/router';
import { hasRole } from '../state/session';
import { Age, PropertyList } from '../ui/indicators';
import { useShortcuts } from '../ui/use-shortcuts';
import type { TrackedAlert } from './alert-set';
import { AlertActions } from './AlertActions';
import { AlertBadges } from './AlertBadges';
import { buildPlaybackLink } from './playback-link';
import { Snapshot } from './Snapshot';

/** An update that repeats a state only carries a note. */
function describeUpdate(alert: TrackedAlert, update: AlertUpdate): string {
  const isRepetition = alert.updates.find(({ state }) => state === update.state) !== update;
  return isRepetition && update.note ? 'added a note' : update.state;
}

export function AlertDetail({ alert }: { alert: TrackedAlert }) {
  useShortcuts({ v: () => location.assign(buildPlaybackLink(alert)) });
  return (
    <>
      <header class="toolbar">
        <h1 class="grow">
          {formatSite(alert.site)} · {alert.camera_name || alert.camera}
        </h1>
        <AlertBadges alert={alert} />
      </header>
      <div class="panel-body stack">
        <a href={buildPlaybackLink(alert)} tabIndex={-1}>
          <Snapshot alert={alert} />
        </a>
        <div class="columns">
          <a class="button" href={buildPlaybackLink(alert)}>
            <Play size={15} />
            Play from 10 s before
          </a>
          <a class="button" href={buildCameraLink([alert.camera])}>
            <Radio size={15} />
            Live view
          </a>
        </div>
        <PropertyList
          properties={{
            State: formatIdentifier(alert.state),
            Captured: (
              <>
                {formatDateTime(alert.time)}{' '}
                <span class="muted">
                  (<Age since={alert.time} /> ago)
                </span>
              </>
            ),
            Camera: `${alert.camera}, zone ${alert.zone + 1}, ${alert.priority} priority`,
            Detector: `${formatIdentifier(alert.detector)}, ${Math.round(alert.confidence * 100)}% confidence`,
          }}
        />
        {hasRole('operator') && <AlertActions alert={alert} />}
        <ul class="alert-history" aria-label="History">
          {alert.updates.toReversed().map((update) => (
            <li key={update.time}>
              <div class="row">
                <span class="grow">
                  <strong>{update.user}</strong> {describeUpdate(alert, update)}
                </span>
                <time class="muted" title={formatDateTime(update.time)}>
                  {formatTime(update.time)}
                </time>
              </div>
              <p>{update.note}</p>
            </li>
          ))}
        </ul>
      </div>
    </>
  );
}
