import './timeline.css';
import type { Workspace } from '../camera/workspace';
import { formatDateTime, formatDay } from '../lib/format';
import { toPercent } from '../lib/math';
import { containsTime, getDuration, getFraction, SECOND, type Interval } from '../lib/time';
import { Thumbnail } from '../search/Thumbnail';
import { currentTime } from '../state/clock';
import { getCamera, getCameraName } from '../state/directory';
import { useElementSize } from '../ui/use-element-size';
import { listEvents } from './entries';
import { EntrySummary } from './EntrySummary';
import { computeTicks } from './ticks';
import { TimelineTrack } from './TimelineTrack';
import { getTimeAt, useGestures, type HoverPosition } from './use-gestures';
import type { Track } from './use-tracks';
import { positionInterval } from './viewport';

const HOVER_RADIUS_PX = 5;
const MAX_TOOLTIP_ENTRIES = 4;
/** Nearby positions of the pointer share a request. */
const THUMBNAIL_STEP_MS = 2 * SECOND;

export function Timeline({ workspace, tracks }: { workspace: Workspace; tracks: Track[] }) {
  const { ref, width } = useElementSize();
  const { hover, handlers } = useGestures(workspace);
  const viewport = workspace.viewport.value;
  const selection = workspace.visibleSelection.value;
  return (
    <div class="timeline">
      <div class="timeline-labels">
        <small>{formatDay(viewport.start)}</small>
        {tracks.map(({ camera }) => (
          <TrackLabel key={camera} id={camera} />
        ))}
      </div>
      <div ref={ref} class="timeline-tracks" {...handlers}>
        <div class="timeline-axis">
          {computeTicks(viewport, width).map(({ time, label }) => (
            <time key={time} style={{ left: toPercent(getFraction(viewport, time)) }}>
              {label}
            </time>
          ))}
        </div>
        {tracks.map((track) => (
          <TimelineTrack key={track.camera} track={track} viewport={viewport} widthPx={width} now={currentTime.value} />
        ))}
        {selection && <div class="timeline-selection" style={positionInterval(selection, viewport)} />}
        <PlayheadMarker workspace={workspace} />
        {hover && <HoverTooltip hover={hover} tracks={tracks} viewport={viewport} widthPx={width} />}
      </div>
      {tracks.map(
        ({ camera, warning }) =>
          warning && (
            <small key={camera} class="timeline-warning truncate">
              {camera}: {warning}
            </small>
          ),
      )}
    </div>
  );
}

function TrackLabel({ id }: { id: string }) {
  const camera = getCamera(id);
  return (
    <div title={id}>
      <div class="truncate">{camera ? getCameraName(camera) : id}</div>
      <div class="truncate muted">{camera?.site}</div>
    </div>
  );
}

function PlayheadMarker({ workspace: { viewport, playhead } }: { workspace: Workspace }) {
  const time = playhead.time.value;
  if (!containsTime(viewport.value, time)) return null;
  return <div class="timeline-playhead" style={{ left: toPercent(getFraction(viewport.value, time)) }} />;
}

interface HoverTooltipProps {
  hover: HoverPosition;
  tracks: Track[];
  viewport: Interval;
  widthPx: number;
}

function HoverTooltip({ hover, tracks, viewport, widthPx }: HoverTooltipProps) {
  const time = getTimeAt(viewport, hover.fraction);
  const radius = (getDuration(viewport) * HOVER_RADIUS_PX) / widthPx;
  const entries = tracks.find((track) => track.camera === hover.camera)?.entries ?? [];
  const events = listEvents(entries, { start: time - radius, end: time + radius }).sort(
    (first, second) => Number(first.kind === 'alert') - Number(second.kind === 'alert'),
  );
  return (
    <div class="timeline-cursor" style={{ left: toPercent(hover.fraction) }}>
      <div class="timeline-tooltip" role="tooltip" style={{ translate: toPercent(-hover.fraction) }}>
        <time>
          <strong>{formatDateTime(time)}</strong>
        </time>
        {hover.camera && time < currentTime.value && (
          <Thumbnail camera={hover.camera} time={Math.round(time / THUMBNAIL_STEP_MS) * THUMBNAIL_STEP_MS} />
        )}
        {events.slice(0, MAX_TOOLTIP_ENTRIES).map((entry) => (
          <EntrySummary key={entry.key} entry={entry} />
        ))}
        {events.length > MAX_TOOLTIP_ENTRIES && <small>and {events.length - MAX_TOOLTIP_ENTRIES} more</small>}
      </div>
    </div>
  );
}
