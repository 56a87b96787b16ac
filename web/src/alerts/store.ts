import { computed, signal } from '@preact/signals';
import { updateAlert } from '../api/commands';
import { ApiError } from '../api/http';
import type { Alert, AlertAction, AlertUpdate } from '../api/types';
import { SECOND } from '../lib/time';
import { currentTime } from '../state/clock';
import { AlertSet, type TrackedAlert } from './alert-set';

export const MAX_ALERT_COUNT = 10_000;
/** A burst of events causes one sort and one render in each such interval. */
const PUBLISH_INTERVAL_MS = 100;

const RECENT_DURATION_MS = 20 * SECOND;
/** An action is sent once for each of these timeouts, until a reply arrives. */
const ACTION_TIMEOUTS_MS = [3 * SECOND, 6 * SECOND, 12 * SECOND];

/** The action that only adds a note to an alert in each state. */
const NOTE_ACTIONS = { open: undefined, acknowledged: 'acknowledge', resolved: 'resolve' };

/** The idempotency keys of the actions that have no reply, so that the operator's own retry is no second action. */
const unconfirmedKeys = new Map<string, string>();
const alertSet = new AlertSet(MAX_ALERT_COUNT);
let isPublishScheduled = false;
let publishTime = -Infinity;

/** Every known alert, with the most urgent first. */
export const alerts = signal<TrackedAlert[]>([]);
export const openAlerts = computed(() => alerts.value.filter((alert) => alert.state === 'open'));

/** The open alerts of the last RECENT_DURATION_MS, with the most urgent first. */
export const recentAlerts = computed(() =>
  openAlerts.value.filter(({ time }) => time > currentTime.value - RECENT_DURATION_MS),
);
/** The newest of recentAlerts, unless it is also the most urgent open alert. */
export const outrankedNewAlert = computed(() => {
  const [newest] = recentAlerts.value.toSorted((first, second) => second.time - first.time);
  return newest === openAlerts.value[0] ? undefined : newest;
});
/** True when a size limit left alerts out of the list. */
export const isAlertListTruncated = signal(false);

function schedulePublish(): void {
  if (isPublishScheduled) return;
  isPublishScheduled = true;
  setTimeout(publishAlerts, Math.max(0, publishTime + PUBLISH_INTERVAL_MS - performance.now()));
}

function publishAlerts(): void {
  isPublishScheduled = false;
  publishTime = performance.now();
  alerts.value = alertSet.sortAndTrim();
  isAlertListTruncated.value ||= alertSet.hasOverflowed;
}

/** Returns true if the alert is new. */
export function storeAlert(alert: Alert, wasDeliveredLate = false): boolean {
  schedulePublish();
  return alertSet.addAlert(alert, wasDeliveredLate);
}

/** Returns false if the update's alert is unknown. */
export function storeUpdate(update: AlertUpdate): boolean {
  schedulePublish();
  return alertSet.addUpdate(update);
}

/** Deletes the alerts of every other site. An empty list means all sites. */
export function retainSites(sites: string[]): void {
  if (sites.length === 0) return;
  for (const alert of alertSet.sortAndTrim()) if (!sites.includes(alert.site)) alertSet.deleteEntry(alert);
  schedulePublish();
}

export const findAlert = (id: string) => alertSet.findEntry(id);

/** The state changes only after the cluster has stored the action. */
export async function submitAlertAction(alert: TrackedAlert, action: AlertAction, note: string): Promise<void> {
  const { id } = alert;
  const reopenCount = alert.updates.at(-1)?.reopen_count ?? 0;
  // After a reopening, an equal action is a new one.
  const description = JSON.stringify([id, action, note.trim(), reopenCount]);
  const body = {
    note: note.trim(),
    // With reopen_count, a note undoes no reopening that the operator has not seen.
    reopen_count: action === NOTE_ACTIONS[alert.state] ? reopenCount : undefined,
    idempotency_key: unconfirmedKeys.get(description) ?? crypto.randomUUID(),
  };
  unconfirmedKeys.set(description, body.idempotency_key);
  let lastError: unknown;
  for (const timeoutMs of ACTION_TIMEOUTS_MS) {
    if (lastError) await new Promise((resolve) => setTimeout(resolve, SECOND));
    try {
      storeAlert(await updateAlert(id, action, body, AbortSignal.timeout(timeoutMs)));
      unconfirmedKeys.delete(description);
      return;
    } catch (error) {
      if (error instanceof ApiError && error.status < 500) throw error;
      lastError = error;
    }
  }
  throw lastError;
}
