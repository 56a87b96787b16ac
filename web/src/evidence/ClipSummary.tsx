import { queryTimeline } from '../api/queries';
import { formatBytes, formatDuration, formatIdentifier, formatQuantity } from '../lib/format';
import { getDuration, parseInterval, SECOND } from '../lib/time';
import { camerasById } from '../state/directory';
import { useQuery, type QueryState } from '../state/polling';
import { ErrorMessage } from '../ui/indicators';
import type { ClipProps } from './IntervalFields';

const BYTES_PER_MEGABIT = 125_000;

interface ClipContent {
  recordedDuration: number;
  estimatedBytes: number;
  gapCauses: string[];
}

/** Reads what is stored in an interval, so that the operator knows before an export or a hold. */
export function useClipContent({ camera, interval }: ClipProps): QueryState<ClipContent> {
  const { data: timeline, error } = useQuery(queryTimeline(camera, interval), 2 * SECOND);
  if (getDuration(interval) <= 0) return {};
  if (!timeline || error) return { error };
  const recordedDuration = timeline.recorded.reduce((sum, recorded) => sum + getDuration(parseInterval(recorded)), 0);
  const bitrateMbps = camerasById.value.get(camera)?.bitrate_mbps ?? 0;
  const estimatedBytes = (recordedDuration / SECOND) * bitrateMbps * BYTES_PER_MEGABIT;
  return { data: { recordedDuration, estimatedBytes, gapCauses: timeline.gaps.map((gap) => gap.cause) } };
}

export function ClipSummary({ data, error }: QueryState<ClipContent>) {
  if (!data) return <ErrorMessage error={error} />;
  const { recordedDuration, estimatedBytes, gapCauses } = data;
  const causeList = [...new Set(gapCauses)].map(formatIdentifier).join(', ').toLowerCase();
  return (
    <p class="message" data-severity={gapCauses.length > 0 || recordedDuration === 0 ? 'warning' : 'ok'}>
      {recordedDuration > 0
        ? `${formatDuration(recordedDuration)} of video, about ${formatBytes(estimatedBytes)}. `
        : 'No video is stored in this interval. '}
      {gapCauses.length > 0
        ? `${formatQuantity(gapCauses.length, 'gap')}: ${causeList}.`
        : recordedDuration > 0 && 'No gaps.'}
    </p>
  );
}
