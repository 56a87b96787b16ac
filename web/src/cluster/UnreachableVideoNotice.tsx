import { queryUnreachableVideo } from '../api/queries';
import type { UnreachableVideo } from '../api/types';
import { formatDateTime, formatQuantity } from '../lib/format';
import { SECOND } from '../lib/time';
import { getCameraTitle } from '../state/directory';
import { useQuery } from '../state/polling';
import { buildCameraLink } from '../state/router';

const MAX_LISTED_INTERVAL_COUNT = 3;

/** Lists the cameras and times whose two copies are both on record nodes that are down. */
export function UnreachableVideoNotice() {
  const { data, error } = useQuery(queryUnreachableVideo(), 10 * SECOND);
  if (data?.length === 0 && !error) return null;
  return (
    <li class="message" data-severity="danger" aria-label="Unreachable video">
      <strong>Unreachable video{data && ` of ${formatQuantity(data.length, 'camera')}`}</strong>
      <div>
        <small>{error ?? (data ? 'It is readable again when one of its nodes returns.' : 'Checking…')}</small>
      </div>
      <ul class="choice-list">
        {data?.map((video) => (
          <CameraIntervals key={video.camera} {...video} />
        ))}
      </ul>
    </li>
  );
}

function CameraIntervals({ camera, intervals, nodes }: UnreachableVideo) {
  const omittedCount = intervals.length - MAX_LISTED_INTERVAL_COUNT;
  return (
    <li title={`On ${nodes.join(', ')}`}>
      <a href={buildCameraLink([camera], Date.parse(intervals[0]?.start ?? ''))}>{getCameraTitle(camera)}</a>
      {intervals.slice(0, MAX_LISTED_INTERVAL_COUNT).map(({ start, end }) => (
        <div key={start} class="muted">
          {formatDateTime(start)} to {formatDateTime(end)}
        </div>
      ))}
      {omittedCount > 0 && <small>and {omittedCount} more on its timeline</small>}
    </li>
  );
}
