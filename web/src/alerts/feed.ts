/** Fills the alert store from the event stream and from the stored history. */
import { signal } from '@preact/signals';
import type { ServerEvent } from '../api/event-parser';
import { streamEvents } from '../api/event-stream';
import { describeError, hasStatus } from '../api/http';
import { queryAlert, queryNewestAlerts } from '../api/queries';
import { PRIORITIES, type Alert, type AlertUpdate } from '../api/types';
import { createLimiter, sleep } from '../lib/async';
import { DAY, SECOND } from '../lib/time';
import { getNow } from '../state/clock';
import { playSound } from './sound';
import { isAlertListTruncated, MAX_ALERT_COUNT, storeAlert, storeUpdate } from './store';

const HISTORY_DURATION_MS = DAY;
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

async function loadHistory(signal: AbortSignal): Promise<void> {
  while (!signal.aborted) {
    try {
      // One query for each priority, so that normal alerts never displace a critical one.
      for (const priority of PRIORITIES.toReversed()) {
        const page = await queryNewestAlerts(priority, getNow() - HISTORY_DURATION_MS, MAX_ALERT_COUNT).load(signal);
        page.items.forEach(storeAlert);
        if (page.next_cursor) isAlertListTruncated.value = true;
      }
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

/** Runs until signal aborts. The history is read after the stream connects, so that no alert falls between the two. */
export function runAlertFeed(signal: AbortSignal): Promise<void> {
  function onConnect(isResumed: boolean) {
    setFeedState('connected');
    if (!isResumed) void loadHistory(signal);
  }
  function onEvent({ type, data }: ServerEvent) {
    if (type === 'alert') {
      const alert = JSON.parse(data) as Alert;
      if (storeAlert(alert)) playSound(alert.priority);
    } else if (type === 'alert_update') {
      const update = JSON.parse(data) as AlertUpdate;
      if (!storeUpdate(update)) void loadAlert(update.alert_id, signal);
    }
  }
  const onDisconnect = () => setFeedState('disconnected');
  return streamEvents(['alert', 'alert_update'], { onConnect, onEvent, onDisconnect }, signal);
}
