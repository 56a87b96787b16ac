/**
 * The cameras' names and sites. A camera takes 500 bytes, so a large fleet is loaded as it is shown: by site, by ID or
 * by a search. Live state comes from the coverage instead.
 */
import { batch, computed, signal } from '@preact/signals';
import { queryCameras, queryCoverage } from '../api/queries';
import type { Camera, SiteCoverage } from '../api/types';
import { compareNames } from '../lib/search';
import { MINUTE, SECOND } from '../lib/time';
import { coverage } from './cluster';
import { pollQuery } from './polling';

/** A fleet of up to one page is loaded at once, so that searches and titles need no request. */
const MAX_PRELOADED_COUNT = 10_000;
/** Removed cameras expire without a change of their site's tag. */
const MAX_AGE_MS = 5 * MINUTE;
const CHECK_INTERVAL_MS = 5 * SECOND;
const MAX_SITE_REQUEST_COUNT = 16;
const MAX_IDS_PER_REQUEST = 100;

/** Undefined until the size of the fleet is known and, if it is small, the fleet is loaded. */
export const directoryMode = signal<'preloaded' | 'on-demand' | undefined>(undefined);
export const directoryError = signal<string | undefined>(undefined);
/** The loaded sites' cameras, ordered by name, including removed cameras that still have video. */
export const camerasBySite = signal(new Map<string, Camera[]>());
/** The cameras that were loaded by ID. */
const singleCameras = signal(new Map<string, Camera>());
const camerasById = computed(
  () => new Map([...camerasBySite.value.values()].flat().map((camera) => [camera.id, camera])),
);

// The coverage is replaced every second, and a string changes only with its content.
const encodedSiteSizes = computed(() =>
  JSON.stringify(coverage.value.data?.sites.map(({ site, total }) => [site, total]) ?? []),
);
export const siteSizes = computed(() => new Map(JSON.parse(encodedSiteSizes.value) as [string, number][]));
export const siteNames = computed(() => {
  const unloaded = directoryMode.value === 'on-demand' ? siteSizes.value.keys() : [];
  return [...new Set([...camerasBySite.value.keys(), ...unloaded])].sort(compareNames);
});

export const getCameraName = (camera: Camera) => camera.name || camera.id;

export const compareCameras = (first: Camera, second: Camera) =>
  compareNames(first.site, second.site) || compareNames(getCameraName(first), getCameraName(second));

/** An ID is requested again after a change of any site, and a site at the next check. */
const requestedIds = new Set<string>();
const requestedSites = new Set<string>();
let unsentIds: string[] = [];

/** Returns undefined for a camera that is not loaded, and requests it. The caller then renders again. */
export function getCamera(id: string): Camera | undefined {
  const camera = camerasById.value.get(id) ?? singleCameras.value.get(id);
  if (!camera && directoryMode.value === 'on-demand' && !requestedIds.has(id)) {
    requestedIds.add(id);
    if (unsentIds.push(id) === 1) setTimeout(() => void loadRequestedCameras());
  }
  return camera;
}

async function loadRequestedCameras(): Promise<void> {
  const ids = unsentIds;
  unsentIds = [];
  while (ids.length > 0) {
    const query = queryCameras({ camera: ids.splice(0, MAX_IDS_PER_REQUEST).join() });
    const loaded = await query.load().catch(() => []); // The ID stands for the name until a retry.
    if (loaded.length === 0) continue;
    singleCameras.value = new Map([...singleCameras.value, ...loaded.map((camera) => [camera.id, camera] as const)]);
  }
}

/** Returns "site · name", or id for a camera that is not in the directory. */
export function getCameraTitle(id: string): string {
  const camera = getCamera(id);
  return camera ? [camera.site, getCameraName(camera)].filter(Boolean).join(' · ') : id;
}

/** Replaces the cameras of sites. A camera among them may have left another site. */
function storeSites(sites: string[], cameras: Camera[]): void {
  const ids = new Set(cameras.map(({ id }) => id));
  const bySite = new Map<string, Camera[]>(directoryMode.value === 'on-demand' ? sites.map((site) => [site, []]) : []);
  for (const [site, stored] of camerasBySite.value) {
    const remaining = stored.filter(({ id }) => !ids.has(id));
    if (!sites.includes(site) && (remaining.length > 0 || stored.length === 0)) bySite.set(site, remaining);
  }
  const added = new Map(cameras.map(({ site }) => [site, [] as Camera[]]));
  for (const camera of cameras.toSorted(compareCameras)) added.get(camera.site)?.push(camera);
  camerasBySite.value = new Map([...bySite, ...added]);
}

/** Applies this console's own change without a request. */
export function storeCamera(camera: Camera): void {
  const others = camerasBySite.value.get(camera.site)?.filter(({ id }) => id !== camera.id);
  singleCameras.value = new Map(singleCameras.value).set(camera.id, camera);
  if (others || directoryMode.value !== 'on-demand') storeSites([camera.site], [...(others ?? []), camera]);
}

async function loadSites(sites: string[], signal?: AbortSignal): Promise<void> {
  const querySite = (site: string) => queryCameras(site ? { site } : { without_site: true });
  storeSites(sites, (await Promise.all(sites.map((site) => querySite(site).load(signal)))).flat());
}

/** Loads a site of a large fleet, unless it is loaded. */
export function requestSite(site: string): void {
  if (directoryMode.value !== 'on-demand' || camerasBySite.value.has(site) || requestedSites.has(site)) return;
  requestedSites.add(site);
  loadSites([site]).catch(() => undefined); // The next check repeats it, and shows the error.
}

function resetDirectory(mode?: 'preloaded'): void {
  directoryMode.value = mode;
  camerasBySite.value = new Map();
  singleCameras.value = new Map();
}

async function preloadCameras(signal: AbortSignal): Promise<void> {
  const cameras = await queryCameras().load(signal);
  batch(() => {
    resetDirectory('preloaded');
    storeSites([], cameras);
  });
}

/** Returns the loaded sites that lack cameras, as when a cell has answered one request too late. */
const listIncompleteSites = (sites: SiteCoverage[]) =>
  sites
    .filter(
      ({ site, total, unreachable = 0 }) => (camerasBySite.value.get(site)?.length ?? total) < total - unreachable,
    )
    .map(({ site }) => site);

/** Loads the changed sites again. Above MAX_SITE_REQUEST_COUNT, it forgets them, and screens request what they show. */
async function refreshShownCameras(changedSites: string[], signal: AbortSignal): Promise<void> {
  const failedSites = [...requestedSites].filter((site) => !camerasBySite.value.has(site));
  const outdatedSites = changedSites.filter((site) => camerasBySite.value.has(site));
  const outdatedCameras = [...singleCameras.value.values()].filter(({ site }) => changedSites.includes(site));
  if (changedSites.length > 0) requestedIds.clear();
  batch(() => {
    directoryMode.value = 'on-demand';
    if (changedSites.length > 0) {
      singleCameras.value = new Map([...singleCameras.value].filter(([, camera]) => !outdatedCameras.includes(camera)));
    }
    if (outdatedSites.length > MAX_SITE_REQUEST_COUNT) {
      const forgotten = outdatedSites.splice(0);
      camerasBySite.value = new Map([...camerasBySite.value].filter(([site]) => !forgotten.includes(site)));
    }
  });
  if (outdatedSites.length + failedSites.length > 0) await loadSites([...outdatedSites, ...failedSites], signal);
  requestedSites.clear();
}

/** Keeps what is loaded current, by the tags that the coverage has for each site. */
export async function pollDirectory(signal: AbortSignal): Promise<void> {
  resetDirectory(); // The previous user may have had other sites.
  let preloadTime = -Infinity;
  let loadedEtags = new Map<string, string>();
  async function loadIfOutdated() {
    // The tags are read first, so that a change during the load causes another one.
    const { sites, cameras } = coverage.value.data ?? (await queryCoverage().load(signal));
    const etags = new Map(sites.map((site) => [site.site, site.cameras_etag]));
    const changedSites = [...new Set([...loadedEtags.keys(), ...etags.keys()])].filter(
      (site) => loadedEtags.get(site) !== etags.get(site),
    );
    if (cameras.total > MAX_PRELOADED_COUNT) {
      preloadTime = -Infinity;
      await refreshShownCameras([...new Set([...changedSites, ...listIncompleteSites(sites)])], signal);
    } else if (performance.now() - preloadTime > MAX_AGE_MS || changedSites.length > MAX_SITE_REQUEST_COUNT) {
      await preloadCameras(signal);
      preloadTime = performance.now();
    } else if (changedSites.length > 0) {
      await loadSites(changedSites, signal);
    }
    loadedEtags = etags;
  }
  await pollQuery(loadIfOutdated, CHECK_INTERVAL_MS, ({ error }) => (directoryError.value = error), signal);
}
