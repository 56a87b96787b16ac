import { clamp, toPercent } from '../lib/math';
import { getDuration, getFraction, type Interval } from '../lib/time';
import { mergeEntries } from './entries';
import type { Track } from './use-tracks';

const RESOLUTION_PX = 3;

/** Returns the CSS position of the visible part of interval. */
export function positionInterval(interval: Interval, viewport: Interval) {
  const left = clamp(getFraction(viewport, interval.start), 0, 1);
  return { left: toPercent(left), width: toPercent(clamp(getFraction(viewport, interval.end), 0, 1) - left) };
}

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
    </div>
  );
}
