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

const LATE_IDS_KEY = 'faircam.late-alerts';
const RECENT_DURATION_MS = 20 * SECOND;
/** An action is sent once for each of these timeouts, until a reply arrives. */
const ACTION_TIMEOUTS_MS = [3 * SECOND, 6 * SECOND, 12 * SECOND];

/** The idempotency keys of the actions that have no reply, so that the operator's own retry is no second action. */
const unconfirmedKeys = new Map<string, string>();
const alertSet = new AlertSet(MAX_ALERT_COUNT);
let isPublishScheduled = false;
let publishTime = -Infinity;
/** The sites that the user may see. An empty list means all sites. */
let grantedSites: string[] = [];
const isGranted = ({ site }: Alert) => grantedSites.length === 0 || grantedSites.includes(site);

/** Only this tab knows which alerts reached it late. */
const lateIdsBeforeReload = new Set(JSON.parse(sessionStorage.getItem(LATE_IDS_KEY) ?? '[]') as string[]);
addEventListener('pagehide', () => {
  const lateIds = alerts.value.flatMap((alert) => (alert.isLate ? [alert.id, ...alert.same_as] : []));
  sessionStorage.setItem(
    LATE_IDS_KEY,
    JSON.stringify([...new Set([...lateIdsBeforeReload, ...lateIds])].slice(-MAX_ALERT_COUNT)),
  );
});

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

/** Returns true if the alert is new. It ignores one of a site that the user has lost since the request. */
export function storeAlert(alert: Alert, wasDeliveredLate = false): boolean {
  schedulePublish();
  return isGranted(alert) && alertSet.addAlert(alert, wasDeliveredLate || lateIdsBeforeReload.has(alert.id));
}

/** Returns false if the update's alert is unknown. */
export function storeUpdate(update: AlertUpdate): boolean {
  schedulePublish();
  return alertSet.addUpdate(update);
}

/** Deletes the alerts of every other site. An empty list means all sites. */
export function retainSites(sites: string[]): void {
  grantedSites = sites;
  for (const alert of alertSet.sortAndTrim()) if (!isGranted(alert)) alertSet.deleteEntry(alert);
  schedulePublish();
}

export const findAlert = (id: string) => alertSet.findEntry(id);

/** The state changes only after the cluster has stored the action. */
export async function submitAlertAction(
  alert: TrackedAlert,
  action: AlertAction,
  note: string,
  isFalseAlarm = false,
): Promise<void> {
  const { id } = alert;
  const reopenCount = alert.updates.at(-1)?.reopen_count ?? 0;
  // After a reopening, an equal action is a new one.
  const description = JSON.stringify([id, action, note.trim(), reopenCount, isFalseAlarm]);
  const body = {
    note: note.trim(),
    false_alarm: isFalseAlarm || undefined,
    // With reopen_count, the action undoes no reopening that the operator has not seen.
    reopen_count: reopenCount,
    idempotency_key: unconfirmedKeys.get(description) ?? crypto.randomUUID(),
  };
  unconfirmedKeys.set(description, body.idempotency_key);
  let lastError: unknown;
  for (const timeoutMs of ACTION_TIMEOUTS_MS) {
    if (lastError) await new Promise((resolve) => setTimeout(resolve, SECOND));
    let updated: Alert;
    try {
      updated = await updateAlert(id, action, body, AbortSignal.timeout(timeoutMs));
    } catch (error) {
      if (error instanceof ApiError && error.status < 500) throw error;
      lastError = error;
      continue;
    }
    storeAlert(updated);
    unconfirmedKeys.delete(description);
    if (
      (action === 'acknowledge' || action === 'resolve') &&
      updated.reopen_count > reopenCount &&
      updated.state === 'open'
    )
      throw new Error('The alert was reopened meanwhile, and stays open.');
    return;
  }
  throw lastError;
}
