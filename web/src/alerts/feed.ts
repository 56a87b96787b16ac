/** Fills the alert store from the event stream and from the stored history. */
import { signal } from '@preact/signals';
import type { ServerEvent } from '../api/event-parser';
import { SILENCE_TIMEOUT_MS } from '../api/event-stream';
import { describeError, hasStatus, type QueryParameters } from '../api/http';
import { queryAlert, queryNewestAlerts } from '../api/queries';
import { PRIORITIES, type Alert, type AlertUpdate } from '../api/types';
import { createLimiter, sleep } from '../lib/async';
import { DAY, encodeTime, SECOND } from '../lib/time';
import { getNow } from '../state/clock';
import type { FeedMessage } from './feed-worker';
import { playSound } from './sound';
import { isAlertListTruncated, MAX_ALERT_COUNT, storeAlert, storeUpdate } from './store';

export const HISTORY_DURATION_MS = DAY;
const RETRY_DELAY_MS = 3 * SECOND;

interface FeedStatus {
  state: 'connecting' | 'connected' | 'disconnected';
  since: number;
}

export const feedStatus = signal<FeedStatus>({ state: 'connecting', since: getNow() });
export const historyStatus = signal<{ isLoaded: boolean; error?: string }>({ isLoaded: false });

const limitLookups = createLimiter(1);

function setFeedState(state: FeedStatus['state']): void {
  if (feedStatus.value.state !== state) feedStatus.value = { state, since: getNow() };
}

export async function loadAlerts(parameters: QueryParameters, signal?: AbortSignal): Promise<void> {
  const page = await queryNewestAlerts({ ...parameters, limit: MAX_ALERT_COUNT }).load(signal);
  for (const alert of page.items) storeAlert(alert);
  if (page.next_cursor) isAlertListTruncated.value = true;
}

async function loadHistory(signal: AbortSignal): Promise<void> {
  while (!signal.aborted) {
    try {
      // One query for each priority, so that normal alerts never displace a critical one.
      for (const priority of PRIORITIES.toReversed())
        await loadAlerts({ priority, start: encodeTime(getNow() - HISTORY_DURATION_MS) }, signal);
      historyStatus.value = { isLoaded: true };
      return;
    } catch (error) {
      historyStatus.value = {
        isLoaded: false,
        error: `Earlier alerts are missing from this list: ${describeError(error)}`,
      };
      await sleep(RETRY_DELAY_MS, signal);
    }
  }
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
      void loadHistory(signal);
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

/** Runs until signal aborts. Over plain HTTP, tabs with equal scope share a worker. */
export async function runAlertFeed(scope: string, signal: AbortSignal): Promise<void> {
  while (!signal.aborted) {
    await readWorker(scope, signal);
    setFeedState('disconnected');
  }
}
