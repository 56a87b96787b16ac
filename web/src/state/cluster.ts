/** The cluster's status and coverage, which every screen shows in the top bar. */
import { computed, signal, type Signal } from '@preact/signals';
import { queryCoverage, queryStatus, type Query } from '../api/queries';
import type { Coverage, CoverageGroup, Status } from '../api/types';
import { SECOND } from '../lib/time';
import { adjustClock, currentTime } from './clock';
import { pollQuery, type QueryState } from './polling';

const MAX_STATE_AGE_MS = 5 * SECOND;

export const clusterStatus = signal<QueryState<Status>>({});
export const coverage = signal<QueryState<Coverage>>({});

/** Returns false once a poll has failed, or has had no reply for MAX_STATE_AGE_MS. */
const isCurrent = ({ data, error }: QueryState<{ time: string }>) =>
  !!data && !error && currentTime.value - Date.parse(data.time) < MAX_STATE_AGE_MS;
export const isStatusCurrent = computed(() => isCurrent(clusterStatus.value));
export const isCoverageCurrent = computed(() => isCurrent(coverage.value));

export const PENDING_CREDENTIALS_TEXT =
  'The camera has not accepted the new credentials yet. It is still recorded through its earlier session.';
export const camerasWithPendingCredentials = computed(
  () => new Set(coverage.value.data?.sites.flatMap((site) => site.cameras_with_pending_credentials ?? [])),
);

/** Maps the ID of each camera that has a problem to its group. */
export const cameraProblems = computed(() => {
  const problems = new Map<string, CoverageGroup>();
  for (const group of coverage.value.data?.groups ?? []) {
    for (const id of group.cameras) problems.set(id, group);
  }
  return problems;
});

/** Says why no camera can raise an alert, although the feed is connected. Undefined if any can. */
export const detectionOutage = computed(() => {
  const status = clusterStatus.value.data;
  if (!status || status.cameras.total === 0 || status.cameras.analyzed > 0) return undefined;
  if (coverage.value.data?.unreachable_cells)
    return 'The hub does not hear its stations. Their own consoles may alert.';
  // The nodes of a hub's cells are not listed.
  const hasCaptureNodes = status.nodes.some((node) => node.role === 'capture');
  const isRoleDown = (role: string) =>
    hasCaptureNodes && !status.nodes.some((node) => node.role === role && node.alive);
  if (isRoleDown('capture')) return 'Every capture node is down, so nothing is recorded either.';
  if (status.cameras.analyzable === 0) return undefined;
  const hasFailure = coverage.value.data?.groups.some(({ cause }) => cause !== 'starting');
  if (!hasFailure) return undefined;
  return isRoleDown('detect') ? 'No detect node is running.' : 'The Coverage screen shows the causes.';
});

async function loadStatus(signal?: AbortSignal): Promise<Status> {
  const requestTime = Date.now();
  const status = await queryStatus().load(signal);
  adjustClock(Date.parse(status.time), requestTime, Date.now());
  return status;
}

export async function pollCluster(signal: AbortSignal): Promise<void> {
  const pollInto = <Data>(state: Signal<QueryState<Data>>, load: Query<Data>['load']) =>
    pollQuery(load, SECOND, (change) => (state.value = { ...state.value, ...change }), signal);
  await Promise.all([pollInto(clusterStatus, loadStatus), pollInto(coverage, queryCoverage().load)]);
}
