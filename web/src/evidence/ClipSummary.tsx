import { queryTimeline } from '../api/queries';
import { formatBytes, formatDuration, formatIdentifier, formatQuantity } from '../lib/format';
import { getDuration, parseInterval, SECOND, type Interval } from '../lib/time';
import { getCamera, getCameraTitle } from '../state/directory';
import { useQuery, type QueryState } from '../state/polling';
import { ErrorMessage } from '../ui/indicators';

const BYTES_PER_MEGABIT = 125_000;

interface ClipContent {
  recordedDuration: number;
  estimatedBytes: number;
  gapCauses: string[];
  camerasWithoutVideo: string[];
  /** True when there are too many gaps to count. */
  isPartial: boolean;
}

/** Reads what is stored in an interval, so that the operator knows before an export or a hold. */
export function useClipContent(cameras: string[], interval: Interval): QueryState<ClipContent> {
  async function load(signal?: AbortSignal): Promise<ClipContent> {
    const content: ClipContent = {
      recordedDuration: 0,
      estimatedBytes: 0,
      gapCauses: [],
      camerasWithoutVideo: [],
      isPartial: false,
    };
    for (const camera of cameras) {
      const { recorded, gaps, next_start } = await queryTimeline(camera, interval).load(signal);
      const duration = recorded.reduce((sum, part) => sum + getDuration(parseInterval(part)), 0);
      content.isPartial ||= next_start !== undefined;
      if (duration === 0) content.camerasWithoutVideo.push(camera);
      content.recordedDuration += duration;
      content.estimatedBytes += (duration / SECOND) * (getCamera(camera)?.bitrate_mbps ?? 0) * BYTES_PER_MEGABIT;
      content.gapCauses.push(...gaps.map((gap) => gap.cause));
    }
    return content;
  }
  const state = useQuery({ key: JSON.stringify([cameras, interval]), load }, 2 * SECOND);
  if (getDuration(interval) <= 0) return {};
  return state.error ? { error: state.error } : state;
}

export function ClipSummary({ data, error }: QueryState<ClipContent>) {
  if (!data) return <ErrorMessage error={error} />;
  const { recordedDuration, estimatedBytes, gapCauses, camerasWithoutVideo, isPartial } = data;
  const isComplete = recordedDuration > 0 && gapCauses.length + camerasWithoutVideo.length === 0;
  const causeList = [...new Set(gapCauses)].map(formatIdentifier).join(', ').toLowerCase();
  return (
    <p class="message" data-severity={isComplete ? 'ok' : 'warning'}>
      {isPartial && 'At least '}
      {recordedDuration > 0
        ? `${formatDuration(recordedDuration)} of video, about ${formatBytes(estimatedBytes)}. `
        : 'No video is stored in this interval. '}
      {recordedDuration > 0 &&
        camerasWithoutVideo.length > 0 &&
        `No video of ${camerasWithoutVideo.map(getCameraTitle).join(', ')}. `}
      {gapCauses.length > 0 ? `${formatQuantity(gapCauses.length, 'gap')}: ${causeList}.` : isComplete && 'No gaps.'}
    </p>
  );
}
