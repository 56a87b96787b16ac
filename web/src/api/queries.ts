/** The API's read requests. */
import { encodeInterval, encodeTime, type Interval } from '../lib/time';
import { buildUrl, encodePath, requestJson, type QueryParameters } from './http';
import type * as api from './types';

const MAX_PAGE_SIZE = 10_000;
/** Timelines are polled, so each reply is bounded. One that stops early has next_start, which callers must show. */
const MAX_RECORDED_INTERVALS = 5000;

/** A repeatable read. Queries with equal keys return the same data. */
export interface Query<Data> {
  key: string;
  load: (signal?: AbortSignal) => Promise<Data>;
}

function queryJson<Data>(path: string, parameters?: QueryParameters): Query<Data> {
  return { key: buildUrl(path, parameters), load: (signal) => requestJson<Data>('GET', path, { parameters, signal }) };
}

/** At a hub, `partial` leaves out the cells in unreachableCells. */
function queryMergedPages<Item>(
  path: string,
  parameters?: QueryParameters,
): Query<{ items: Item[]; unreachableCells: string[] }> {
  async function load(signal?: AbortSignal) {
    const pages: api.Page<Item>[] = [];
    let cursor: string | undefined;
    do {
      pages.push(await queryJson<api.Page<Item>>(path, { ...parameters, limit: MAX_PAGE_SIZE, cursor }).load(signal));
      cursor = pages.at(-1)?.next_cursor;
    } while (cursor);
    return {
      items: pages.flatMap((page) => page.items),
      unreachableCells: [...new Set(pages.flatMap((page) => page.unreachable_cells ?? []))],
    };
  }
  return { key: buildUrl(path, parameters), load };
}

function queryAllPages<Item>(path: string, parameters?: QueryParameters): Query<Item[]> {
  const { key, load } = queryMergedPages<Item>(path, parameters);
  return { key, load: async (signal) => (await load(signal)).items };
}

export const querySession = () => queryJson<api.Session>('/session');
export const queryStatus = () => queryJson<api.Status>('/status');
export const queryCoverage = () => queryJson<api.Coverage>('/coverage');
/** At a hub, the lists with `partial` omit the stations that ConnectionBanner names. */
export const queryCameras = (filter?: QueryParameters) =>
  queryAllPages<api.Camera>('/cameras', { ...filter, include_removed: true, partial: true });
export const queryCameraPage = (filter: QueryParameters) =>
  queryJson<api.Page<api.Camera>>('/cameras', { ...filter, include_removed: true, partial: true });
export const queryCamera = (id: string) => queryJson<api.Camera>(encodePath`/cameras/${id}`);
export const queryPtz = (id: string) => queryJson<api.PtzState>(encodePath`/cameras/${id}/ptz`);
export const queryAlert = (id: string) => queryJson<api.Alert>(encodePath`/alerts/${id}`);
export const queryHolds = () => queryAllPages<api.Hold>('/holds', { partial: true });
export const queryCells = () => queryAllPages<api.Cell>('/cells');
export const queryUsers = () => queryAllPages<api.User>('/users');
export const queryGroups = () => queryAllPages<api.Group>('/groups');
export const queryIdentityProvider = () => queryJson<api.IdentityProvider>('/session/provider');
export const queryAuthorization = (redirectUri: string) =>
  queryJson<api.Authorization>('/session/provider/authorization', { redirect_uri: redirectUri });
export const querySites = () => queryAllPages<api.Site>('/sites', { partial: true });
export const queryLayouts = () => queryAllPages<api.Layout>('/session/layouts');
export const queryUnreachableVideo = () => queryAllPages<api.UnreachableVideo>('/status/unreachable-video');
export const queryOutputs = () => queryAllPages<api.Output>('/outputs');
export const queryRefusals = (output: string) =>
  queryJson<api.Page<api.OutputRefusal>>(encodePath`/outputs/${output}/refusals`, { limit: 200 });
export const queryApiDocument = () => queryJson<api.ApiDocument>('/openapi.json');
export const queryRetention = () => queryJson<api.Retention>('/retention');
export const queryLosses = () => queryAllPages<api.Loss>('/losses', { partial: true });
export const queryTokens = () => queryAllPages<api.Token>('/tokens');

export const queryAvailability = (interval: Interval, site?: string) =>
  queryMergedPages<api.Availability>('/reports/availability', { ...encodeInterval(interval), site, partial: true });
export const queryResponseSummary = (interval: Interval, site?: string) =>
  queryJson<api.ResponseSummary>('/reports/response-summary', { ...encodeInterval(interval), site });

export const queryNewestAlerts = (parameters: QueryParameters) =>
  queryJson<api.Page<api.Alert>>('/alerts', { ...parameters, order: 'desc' });

export const queryAuditPage = (parameters: QueryParameters) =>
  queryJson<api.Page<api.AuditEntry>>('/audit', { ...parameters, order: 'desc' });

export const queryTimeline = (id: string, interval: Interval) =>
  queryJson<api.Timeline>(encodePath`/cameras/${id}/timeline`, {
    ...encodeInterval(interval),
    recorded_limit: MAX_RECORDED_INTERVALS,
  });

/** Loads every page of a search. */
export function queryActivity(id: string, interval: Interval, search: QueryParameters): Query<api.Activity> {
  const path = encodePath`/cameras/${id}/activity`;
  const parameters = { ...encodeInterval(interval), ...search, limit: MAX_PAGE_SIZE };
  async function load(signal?: AbortSignal) {
    const pages: api.Activity[] = [];
    let cursor: string | undefined;
    do {
      pages.push(await queryJson<api.Activity>(path, { ...parameters, cursor }).load(signal));
      cursor = pages.at(-1)?.next_cursor;
    } while (cursor);
    return {
      items: pages.flatMap((page) => page.items),
      unindexed: pages.flatMap((page) => page.unindexed),
      unreachable_nodes: pages.find((page) => page.unreachable_nodes)?.unreachable_nodes,
    };
  }
  return { key: buildUrl(path, parameters), load };
}

export const buildThumbnailUrl = (id: string, time: number) =>
  buildUrl(encodePath`/cameras/${id}/thumbnail.jpg`, { time: encodeTime(time) });

export const queryStatusHistory = (start: number, points: number) =>
  queryJson<api.Page<api.StatusSample>>('/status/history', { start: encodeTime(start), points });

/** Returns the URL of a camera's playlist or download. */
export function buildMediaUrl(
  id: string,
  file: 'video.m3u8' | 'video.mp4' | 'evidence.zip' | 'masked-evidence',
  interval?: Interval,
): string {
  return buildUrl(encodePath`/cameras/${id}/${file}`, interval && encodeInterval(interval));
}

export const buildCaseUrl = (cameras: string[], interval: Interval) =>
  buildUrl('/case.zip', { camera: cameras.join(), ...encodeInterval(interval) });
