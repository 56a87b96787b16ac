import { getDuration, type Interval } from '../lib/time';
import { ActivityStrip } from './ActivityStrip';
import { mergeEntries } from './entries';
import type { Track } from './use-tracks';
import { positionInterval, roundViewport } from './viewport';

const RESOLUTION_PX = 3;

interface TimelineTrackProps {
  track: Track;
  viewport: Interval;
  widthPx: number;
  now: number;
}

export function TimelineTrack({ track, viewport, widthPx, now }: TimelineTrackProps) {
  const entries = mergeEntries(track.entries, viewport, (getDuration(viewport) * RESOLUTION_PX) / widthPx);
  return (
    <div class="timeline-track" data-camera={track.camera}>
      {entries.map((entry) => (
        <div
          key={entry.key}
          data-kind={entry.kind}
          data-severity={entry.severity}
          style={positionInterval({ start: entry.start, end: entry.end === Infinity ? now : entry.end }, viewport)}
        >
          {entry.kind === 'gap' && <span class="truncate">{entry.title}</span>}
        </div>
      ))}
      <ActivityStrip camera={track.camera} loadedInterval={roundViewport(viewport)} viewport={viewport} now={now} />
    </div>
  );
}
