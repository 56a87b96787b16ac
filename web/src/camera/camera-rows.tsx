/** The rows of the lists that can show every camera. */
import { computed } from '@preact/signals';
import { useEffect, useMemo } from 'preact/hooks';
import { queryCameraPage } from '../api/queries';
import type { Camera } from '../api/types';
import { sleep } from '../lib/async';
import { createMatcher } from '../lib/search';
import { SECOND } from '../lib/time';
import { camerasBySite, compareCameras, directoryMode, requestSite, siteNames, siteSizes } from '../state/directory';
import { useQuery } from '../state/polling';

/** Typing and scrolling request nothing until they have paused for this long. */
const REQUEST_DELAY_MS = 100;
/** A search is repeated, so that its results follow edits. */
const SEARCH_INTERVAL_MS = 5 * SECOND;
const MAX_FOUND_COUNT = 500;

/** Stands for the camera with this index in a site that is not loaded. */
export interface UnloadedCamera {
  site: string;
  index: number;
}

export type CameraRow = Camera | UnloadedCamera;

export const isLoaded = (row: CameraRow): row is Camera => 'id' in row;
export const getRowKey = (row: CameraRow) => (isLoaded(row) ? row.id : `${row.index} of ${row.site}`);

/** Loads the site for as long as it is shown. */
export function UnloadedCameraLabel({ site }: UnloadedCamera) {
  useEffect(() => {
    const timer = setInterval(() => requestSite(site), REQUEST_DELAY_MS);
    return () => clearInterval(timer);
  }, [site]);
  return <span class="muted">Loading…</span>;
}

const allRows = computed(() =>
  siteNames.value.flatMap<CameraRow>(
    (site) =>
      camerasBySite.value.get(site) ??
      Array.from({ length: siteSizes.value.get(site) ?? 0 }, (_, index) => ({ site, index })),
  ),
);

function filterCameras(cameras: Camera[], search: string): Camera[] {
  const matches = createMatcher(search);
  return cameras.filter((camera) => matches(camera.site, camera.name, camera.id));
}

/** The gateway finds the words anywhere in a camera, which includes all that createMatcher accepts. */
async function findCameras(search: string, signal?: AbortSignal): Promise<Camera[]> {
  const found: Camera[] = [];
  if (signal) await sleep(REQUEST_DELAY_MS, signal);
  let cursor: string | undefined;
  do {
    const page = await queryCameraPage({ search, cursor, limit: MAX_FOUND_COUNT }).load(signal);
    found.push(...filterCameras(page.items, search));
    cursor = page.next_cursor;
  } while (cursor && found.length < MAX_FOUND_COUNT);
  return found.slice(0, MAX_FOUND_COUNT).sort(compareCameras);
}

interface CameraRows {
  /** Ordered by site and name. Undefined while loading. */
  rows?: CameraRow[];
  /** Says that a search has failed, or may have more results. */
  warning?: string;
}

export function useCameraRows(search: string): CameraRows {
  const mode = directoryMode.value;
  const isRemote = mode === 'on-demand' && search.trim() !== '';
  const load = async (signal?: AbortSignal) => ({
    search,
    cameras: isRemote ? await findCameras(search, signal) : undefined,
  });
  const { data, error } = useQuery({ key: isRemote ? search : '', load }, SEARCH_INTERVAL_MS);
  const rows = allRows.value;
  const localRows = useMemo(
    () => (mode === 'preloaded' && search ? filterCameras(rows.filter(isLoaded), search) : rows),
    [mode, rows, search],
  );
  if (!isRemote) return { rows: mode && localRows };
  const isTruncated = data?.cameras?.length === MAX_FOUND_COUNT;
  return {
    rows: data?.search === search ? data.cameras : undefined,
    warning: error ?? (isTruncated ? `Only the first ${MAX_FOUND_COUNT} matches are listed.` : undefined),
  };
}
