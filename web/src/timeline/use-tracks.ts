import { useComputed, type ReadonlySignal } from '@preact/signals';
import { describeError } from '../api/http';
import { queryTimeline } from '../api/queries';
import type { Timeline } from '../api/types';
import { formatDateTime } from '../lib/format';
import { clamp } from '../lib/math';
import { SECOND, type Interval } from '../lib/time';
import { useQuery } from '../state/polling';
import { convertTimeline, type TimelineEntry } from './entries';
import { getLoadStep, roundViewport } from './viewport';

/** One camera's row of the timeline. */
export interface Track {
  camera: string;
  entries: TimelineEntry[];
  isLoaded: boolean;
  /** Says why entries are missing. */
  warning?: string;
}

function describeTruncation({ next_start, alerts_truncated }: Timeline): string | undefined {
  if (next_start)
    return `There are too many gaps to draw those after ${formatDateTime(next_start)}. Zoom in to see them.`;
  return alerts_truncated ? 'Only the newest alerts are shown. Zoom in to see older ones.' : undefined;
}

async function loadTrack(camera: string, interval: Interval, signal?: AbortSignal): Promise<Track> {
  try {
    const timeline = await queryTimeline(camera, interval).load(signal);
    const warning = describeTruncation(timeline);
    return { camera, entries: convertTimeline(timeline), isLoaded: true, warning };
  } catch (error) {
    return { camera, entries: [], isLoaded: false, warning: describeError(error) };
  }
}

/** Polls the cameras' timelines.  */
export function useTracks(cameras: string[], viewport: ReadonlySignal<Interval>): Track[] {
  const step = useComputed(() => getLoadStep(viewport.value));
  const start = useComputed(() => roundViewport(viewport.value).start).value;
  const end = useComputed(() => roundViewport(viewport.value).end).value;
  const load = (signal?: AbortSignal) =>
    Promise.all(cameras.map((camera) => loadTrack(camera, { start, end }, signal)));
  const { data } = useQuery(
    { key: [...cameras, start, end].join(), load },
    clamp(step.value / 200, 2 * SECOND, 30 * SECOND),
  );
  return cameras.map(
    (camera) => data?.find((track) => track.camera === camera) ?? { camera, entries: [], isLoaded: false },
  );
}
