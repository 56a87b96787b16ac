/**
 * Every camera's name and site. The list is 3 MB at 6,000 cameras, so it is loaded rarely and live
 * state comes from the coverage instead.
 */
import { computed, signal } from '@preact/signals';
import { queryCameras, queryCoverage } from '../api/queries';
import type { Camera } from '../api/types';
import { compareNames, createMatcher } from '../lib/search';
import { MINUTE, SECOND } from '../lib/time';
import { coverage } from './cluster';
import { pollQuery } from './polling';

const MAX_AGE_MS = 5 * MINUTE;
const CHECK_INTERVAL_MS = 5 * SECOND;
const MAX_SITE_REQUEST_COUNT = 16;

type SiteEtags = Map<string, string>;

/** Ordered by site and name, including removed cameras that still have video. Undefined until loaded. */
export const cameraDirectory = signal<Camera[] | undefined>(undefined);
export const directoryError = signal<string | undefined>(undefined);
export const camerasById = computed(() => new Map(cameraDirectory.value?.map((camera) => [camera.id, camera])));

export const siteNames = computed(() => [...new Set(cameraDirectory.value?.map((camera) => camera.site))]);

export const getCameraName = (camera: Camera) => camera.name || camera.id;

/** Returns "site · name", or id for a camera that is not in the directory. */
export function getCameraTitle(id: string): string {
  const camera = camerasById.value.get(id);
  return camera ? [camera.site, getCameraName(camera)].filter(Boolean).join(' · ') : id;
}

export function searchCameras(cameras: Camera[], search: string): Camera[] {
  const matches = createMatcher(search);
  return cameras.filter((camera) => matches(camera.site, camera.name, camera.id));
}

function setDirectory(cameras: Camera[]): void {
  cameraDirectory.value = cameras.sort(
    (first, second) =>
      compareNames(first.site, second.site) || compareNames(getCameraName(first), getCameraName(second)),
  );
}

/** Applies this console's own change without loading the whole list. */
export function storeCamera(camera: Camera): void {
  setDirectory([...(cameraDirectory.value ?? []).filter(({ id }) => id !== camera.id), camera]);
}

/** Returns the sites to load again, or undefined if one request for all cameras is better. */
function listChangedSites(loadedEtags: SiteEtags, etags: SiteEtags): string[] | undefined {
  const sites = [...new Set([...loadedEtags.keys(), ...etags.keys()])];
  const changed = sites.filter((site) => loadedEtags.get(site) !== etags.get(site));
  // No filter selects the cameras without a site.
  return changed.length > MAX_SITE_REQUEST_COUNT || changed.includes('') ? undefined : changed;
}

async function loadSites(sites: string[], signal: AbortSignal): Promise<void> {
  const loaded = (await Promise.all(sites.map((site) => queryCameras(site).load(signal)))).flat();
  const others = (cameraDirectory.value ?? []).filter((camera) => !sites.includes(camera.site));
  setDirectory([...new Map([...others, ...loaded].map((camera) => [camera.id, camera])).values()]);
}

/** Loads the directory when it is older than MAX_AGE_MS, and the sites for which the coverage reports a change. */
export async function pollDirectory(signal: AbortSignal): Promise<void> {
  let loadTime = -Infinity;
  let loadedEtags: SiteEtags = new Map();
  async function loadIfOutdated() {
    // The tags are read first, so that a change during the load causes another one.
    const { sites } = coverage.value.data ?? (await queryCoverage().load(signal));
    const etags = new Map(sites.map((site) => [site.site, site.cameras_etag]));
    const changedSites = performance.now() - loadTime < MAX_AGE_MS ? listChangedSites(loadedEtags, etags) : undefined;
    if (!changedSites) {
      setDirectory(await queryCameras().load(signal));
      loadTime = performance.now();
    } else if (changedSites.length > 0) {
      await loadSites(changedSites, signal);
    }
    loadedEtags = etags;
  }
  await pollQuery(loadIfOutdated, CHECK_INTERVAL_MS, ({ error }) => (directoryError.value = error), signal);
}
