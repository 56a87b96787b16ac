import { Play, Radio } from 'lucide-preact';
import type { AlertUpdate } from '../api/types';
import { formatDateTime, formatIdentifier, formatTime } from '../lib/format';
import { LivePicture } from '../live/LivePicture';
import { buildCameraLink } from '../state/router';
import { hasRole } from '../state/session';
import { Age, PropertyList } from '../ui/indicators';
import { useShortcuts } from '../ui/use-shortcuts';
import { findStateUpdate, type TrackedAlert } from './alert-set';
import { describeAlertSource, describeIntrusion } from './alert-text';
import { AlertActions } from './AlertActions';
import { AlertBadges } from './AlertBadges';
import { buildPlaybackLink } from './playback-link';
import { Snapshot } from './Snapshot';

/** An update that repeats a state only carries a note. */
function describeUpdate(alert: TrackedAlert, update: AlertUpdate): string {
  if (findStateUpdate(alert, update) !== update && update.note) return 'added a note';
  return update.state === 'open' ? 'reopened' : update.state;
}

export function AlertDetail({ alert }: { alert: TrackedAlert }) {
  useShortcuts({ 'alt+v': () => location.assign(buildPlaybackLink(alert)) });
  return (
    <>
      <header class="toolbar">
        <h1 class="grow">{describeAlertSource(alert)}</h1>
        <AlertBadges alert={alert} />
      </header>
      <div class="panel-body stack">
        <div class="columns">
          <a href={buildPlaybackLink(alert)} tabIndex={-1}>
            <Snapshot alert={alert} />
          </a>
          <a class="snapshot" href={buildCameraLink([alert.camera])} tabIndex={-1}>
            <LivePicture camera={alert.camera} />
            <span class="picture-caption">Live</span>
          </a>
        </div>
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
            Seen: describeIntrusion(alert),
            State: formatIdentifier(alert.state),
            Captured: (
              <>
                {formatDateTime(alert.time)}{' '}
                <span class="muted">
                  (<Age since={alert.time} /> ago)
                </span>
              </>
            ),
            Camera: `${alert.camera}, ${alert.priority} priority`,
            Detector: `${formatIdentifier(alert.detector)}, ${Math.round(alert.confidence * 100)}% confidence`,
            Analyzers: alert.same_as.length > 0 ? `${alert.same_as.length + 1} raised this alert` : undefined,
          }}
        />
        {hasRole('operator') && <AlertActions alert={alert} />}
        <ul class="alert-history" aria-label="History">
          {alert.updates.toReversed().map((update) => (
            <li key={update.id}>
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
