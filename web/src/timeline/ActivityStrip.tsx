import { queryActivity } from '../api/queries';
import { getDuration, hasOverlap, parseInterval, SECOND, type Interval } from '../lib/time';
import { useQuery } from '../state/polling';
import { positionInterval } from './viewport';

/** The index is stored at this interval. */
const MIN_POLL_INTERVAL_MS = 10 * SECOND;
/** The loaded interval has at most this many of each kind. */
const MAX_ITEM_COUNT = 1000;

interface ActivityStripProps {
  camera: string;
  /** Contains viewport. */
  loadedInterval: Interval;
  viewport: Interval;
  now: number;
}

/** Shows when the picture changed. Time of which nothing has been loaded is drawn as not examined. */
export function ActivityStrip({ camera, loadedInterval, viewport, now }: ActivityStripProps) {
  const resolution = getDuration(loadedInterval) / MAX_ITEM_COUNT;
  const query = queryActivity(camera, loadedInterval, { join_seconds: Math.floor(resolution / SECOND) });
  const { data } = useQuery(
    { key: query.key, load: async (signal) => ({ ...(await query.load(signal)), interval: loadedInterval }) },
    Math.max(MIN_POLL_INTERVAL_MS, resolution),
  );
  const unindexed = data
    ? [
        { start: 0, end: data.interval.start },
        ...data.unindexed.map(parseInterval),
        { start: data.interval.end, end: now },
      ]
    : [viewport];
  const renderIntervals = (kind: string, intervals: Interval[]) =>
    intervals
      .map(({ start, end }) => ({ start, end: Math.min(end, now) }))
      .filter((interval) => interval.start < interval.end && hasOverlap(interval, viewport))
      .map((interval) => <i key={interval.start} data-kind={kind} style={positionInterval(interval, viewport)} />);
  return (
    <aside class="timeline-activity">
      {renderIntervals('unindexed', unindexed)}
      {renderIntervals('activity', data?.items.map(parseInterval) ?? [])}
    </aside>
  );
}
