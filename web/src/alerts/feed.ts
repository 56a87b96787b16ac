/** Fills the alert store from the event stream and from the stored history. */
import { computed, signal } from '@preact/signals';
import type { ServerEvent } from '../api/event-parser';
import { SILENCE_TIMEOUT_MS } from '../api/event-stream';
import { describeError, hasStatus, type QueryParameters } from '../api/http';
import { queryAlert, queryNewestAlerts } from '../api/queries';
import { PRIORITIES, type Alert, type AlertUpdate, type Escalation, type FeedState } from '../api/types';
import { createLimiter, sleep, startTask } from '../lib/async';
import { DAY, encodeTime, SECOND } from '../lib/time';
import { currentTime, getNow } from '../state/clock';
import { applyGrant } from '../state/session';
import type { FeedMessage } from './feed-worker';
import { playSound } from './sound';
import { findAlert, isAlertListTruncated, MAX_ALERT_COUNT, retainSites, storeAlert, storeUpdate } from './store';
import { retainSiteFilter } from './view-state';

/** Older alerts are loaded only while they are unresolved. */
export const HISTORY_DURATION_MS = DAY;
const RETRY_DELAY_MS = 3 * SECOND;

interface FeedStatus {
  state: 'connecting' | 'connected' | 'disconnected';
  since: number;
}

export const feedStatus = signal<FeedStatus>({ state: 'connecting', since: getNow() });
export const historyStatus = signal<{ isLoaded: boolean; error?: string }>({ isLoaded: false });

/** When the gateway began to report that it may lack stored events. Undefined while it has them all. */
const incompleteSince = signal<number | undefined>(undefined);

/** True if an alert that is not in the store does not exist. */
export const isAlertListComplete = computed(
  () => feedStatus.value.state === 'connected' && historyStatus.value.isLoaded && incompleteSince.value === undefined,
);

/** Says why alerts may be missing although the feed is connected. Every resumed feed is incomplete for a moment. */
export const missingAlertsCause = computed(() =>
  currentTime.value - (incompleteSince.value ?? Infinity) > SILENCE_TIMEOUT_MS
    ? 'The gateway cannot read every stored alert.'
    : historyStatus.value.error,
);

const limitLookups = createLimiter(1);
let cancelHistoryLoad: (() => void) | undefined;
/** The role and sites of the last state event. */
let previousFilter: string | undefined;

function setFeedState(state: FeedStatus['state']): void {
  if (feedStatus.value.state !== state) feedStatus.value = { state, since: getNow() };
}

export async function loadAlerts(parameters: QueryParameters, signal?: AbortSignal): Promise<void> {
  const page = await queryNewestAlerts({ ...parameters, limit: MAX_ALERT_COUNT }).load(signal);
  for (const alert of page.items) storeAlert(alert);
  if (page.next_cursor) isAlertListTruncated.value = true;
}

async function loadHistory(signal: AbortSignal): Promise<void> {
  for (;;) {
    try {
      // One query for each priority, so that normal alerts never displace a critical one.
      for (const priority of PRIORITIES.toReversed()) await loadAlerts({ priority, state: 'unresolved' }, signal);
      await loadAlerts({ state: 'resolved', start: encodeTime(getNow() - HISTORY_DURATION_MS) }, signal);
      historyStatus.value = { isLoaded: true };
      return;
    } catch (error) {
      if (signal.aborted) return;
      historyStatus.value = { isLoaded: false, error: `The stored alerts cannot be loaded. ${describeError(error)}` };
      await sleep(RETRY_DELAY_MS, signal);
    }
  }
}

function reloadHistory(): void {
  cancelHistoryLoad?.();
  historyStatus.value = { ...historyStatus.value, isLoaded: false };
  cancelHistoryLoad = startTask(loadHistory);
}

/** The feed never replays what an earlier filter has omitted. */
function applyFeedState({ complete, role, sites }: FeedState): void {
  incompleteSince.value = complete ? undefined : (incompleteSince.value ?? getNow());
  const filter = JSON.stringify([role, sites]);
  if (filter === previousFilter) return;
  if (previousFilter !== undefined) reloadHistory();
  previousFilter = filter;
  retainSites(sites);
  retainSiteFilter(sites);
  applyGrant({ role, sites });
}

/** Loads an alert whose update arrived before the alert itself. */
async function loadAlert(id: string, signal: AbortSignal): Promise<void> {
  while (!signal.aborted) {
    try {
      storeAlert(await limitLookups(() => queryAlert(id).load(signal)));
      return;
    } catch (error) {
      if (hasStatus(error, 403, 404)) return;
      await sleep(RETRY_DELAY_MS, signal);
    }
  }
}

function handleEvent({ type, data }: ServerEvent, signal: AbortSignal): void {
  if (type === 'alert') {
    const alert = JSON.parse(data) as Alert;
    if (storeAlert(alert, alert.stale)) playSound(alert.priority);
  } else if (type === 'alert_update') {
    const update = JSON.parse(data) as AlertUpdate;
    if (!storeUpdate(update)) void loadAlert(update.alert_id, signal);
  } else if (type === 'escalation') {
    const escalation = JSON.parse(data) as Escalation;
    const alert = findAlert(escalation.alert_id);
    if (!alert) void loadAlert(escalation.alert_id, signal);
    else storeAlert({ ...alert, escalated_at: escalation.time });
    if (alert?.state === 'open' && !alert.escalated_at) playSound('critical');
  } else if (type === 'state') {
    applyFeedState(JSON.parse(data) as FeedState);
  }
}

/** Receives from the worker until signal aborts or the worker is silent. */
async function readWorker(name: string, signal: AbortSignal): Promise<void> {
  // Over HTTPS the gateway has HTTP/2, so each tab can have its own feed.
  const port =
    location.protocol === 'http:'
      ? new SharedWorker(new URL('./feed-worker.ts', import.meta.url), { type: 'module', name }).port
      : new Worker(new URL('./feed-worker.ts', import.meta.url), { type: 'module' });
  let hasHistory = false;
  let messageCount = 0;
  port.onmessage = ({ data: message }: MessageEvent<FeedMessage>) => {
    messageCount++;
    if (message.state) setFeedState(message.state);
    else if (message.event) handleEvent(message.event, signal);
    // The history is read after the stream connects, so that no alert falls between the two.
    if (message.state === 'connected' && !(message.isResumed && hasHistory)) {
      hasHistory = true;
      reloadHistory();
    }
  };
  const closePort = () => port.postMessage('close');
  addEventListener('pagehide', closePort);
  let previousCount: number;
  do {
    previousCount = messageCount;
    await sleep(SILENCE_TIMEOUT_MS, signal);
  } while (messageCount > previousCount && !signal.aborted);
  removeEventListener('pagehide', closePort);
  closePort();
}

/** Runs until signal aborts. Over plain HTTP, the tabs of one user share a worker. */
export async function runAlertFeed(userName: string, signal: AbortSignal): Promise<void> {
  while (!signal.aborted) {
    await readWorker(userName, signal);
    setFeedState('disconnected');
  }
  cancelHistoryLoad?.();
}
