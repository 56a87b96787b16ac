import { computed, signal } from '@preact/signals';
import { updateAlert } from '../api/commands';
import type { Alert, AlertAction, AlertUpdate } from '../api/types';
import { AlertSet, type TrackedAlert } from './alert-set';

export const MAX_ALERT_COUNT = 10_000;
/** A burst of events causes one sort and one render in each such interval. */
const PUBLISH_INTERVAL_MS = 100;

const alertSet = new AlertSet(MAX_ALERT_COUNT);
let isPublishScheduled = false;
let publishTime = -Infinity;

/** Every known alert, with the most urgent first. */
export const alerts = signal<TrackedAlert[]>([]);
export const openAlerts = computed(() => alerts.value.filter((alert) => alert.state === 'open'));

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
export function storeAlert(alert: Alert): boolean {
  schedulePublish();
  return alertSet.addAlert(alert);
}

/** Returns false if the update's alert is unknown. */
export function storeUpdate(update: AlertUpdate): boolean {
  schedulePublish();
  return alertSet.addUpdate(update);
}

/** The state changes only after the cluster has stored the action. */
export async function submitAlertAction(id: string, action: AlertAction, note: string): Promise<void> {
  storeAlert(await updateAlert(id, action, note.trim()));
}
