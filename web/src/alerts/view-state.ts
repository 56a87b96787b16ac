/** The filter and selection of the Alerts screen. They outlast a change of screen, and the filter a reload. */
import { batch, computed, signal } from '@preact/signals';
import { PRIORITIES, type Alert, type Priority } from '../api/types';
import { clamp } from '../lib/math';
import { createMatcher } from '../lib/search';
import { containsTime } from '../lib/time';
import { createDraftStore } from '../state/drafts';
import type { TrackedAlert } from './alert-set';
import { alerts } from './store';

export const STATE_FILTERS = ['unresolved', 'open', 'acknowledged', 'resolved'] as const;
export type StateFilter = (typeof STATE_FILTERS)[number];

export interface AlertFilter {
  state: StateFilter;
  minimumPriority: Priority;
  search: string;
  site?: string;
  camera?: string;
  start?: number;
  end?: number;
}

export const DEFAULT_FILTER: AlertFilter = { state: 'unresolved', minimumPriority: 'normal', search: '' };
const filterDrafts = createDraftStore<AlertFilter>('filters');
export const alertFilter = computed(() => filterDrafts.getDraft('alerts') ?? DEFAULT_FILTER);
/** The selected alert as it was when it was selected. Null once a filter has hidden it. */
const selection = signal<Alert | null | undefined>(undefined);
/** The row index of each alert while the pointer is over the list. */
const frozenIndexes = signal<Map<string, number> | undefined>(undefined);
let frozenCount = 0;

/** The alerts that match everything but the state. */
const matchingAlerts = computed(() => {
  const { minimumPriority, search, site, camera, start = -Infinity, end = Infinity } = alertFilter.value;
  const matches = createMatcher(search);
  const priorities = PRIORITIES.slice(PRIORITIES.indexOf(minimumPriority));
  return alerts.value.filter(
    (alert) =>
      priorities.includes(alert.priority) &&
      // A camera's earlier alerts keep the site that it had then.
      (camera ? camera === alert.camera : (site ?? alert.site) === alert.site) &&
      containsTime({ start, end }, alert.time) &&
      matches(alert.site, alert.camera_name, alert.camera),
  );
});

export const stateCounts = computed((): Record<StateFilter, number> => {
  const counts = { open: 0, acknowledged: 0, resolved: 0 };
  for (const alert of matchingAlerts.value) counts[alert.state]++;
  return { ...counts, unresolved: counts.open + counts.acknowledged };
});

function hasFilteredState({ state }: Alert): boolean {
  return alertFilter.value.state === 'unresolved' ? state !== 'resolved' : state === alertFilter.value.state;
}

/** While the order is frozen, every row keeps its index whatever its state becomes, and new rows are appended. */
export const listedAlerts = computed(() => {
  const indexes = frozenIndexes.value;
  const listed = matchingAlerts.value.filter((alert) => hasFilteredState(alert) || indexes?.has(alert.id));
  if (!indexes) return listed;
  for (const { id } of listed) if (!indexes.has(id)) indexes.set(id, indexes.size);
  return listed.sort((first, second) => (indexes.get(first.id) ?? 0) - (indexes.get(second.id) ?? 0));
});

export const isOrderFrozen = computed(() => frozenIndexes.value !== undefined);

/** The number of rows that have been appended to the frozen order. */
export const appendedCount = computed(() => (isOrderFrozen.value ? listedAlerts.value.length - frozenCount : 0));

export function freezeOrder(): void {
  if (isOrderFrozen.value) return;
  frozenCount = listedAlerts.value.length;
  frozenIndexes.value = new Map(listedAlerts.value.map(({ id }, index) => [id, index]));
}

export function releaseOrder(): void {
  frozenIndexes.value = undefined;
}

/** It stays selected when its state changes, so that the operator can go on or undo. */
export const selectedAlert = computed((): TrackedAlert | undefined => {
  const id = selection.value?.id ?? '';
  return alerts.value.find((alert) => alert.id === id || alert.same_as.includes(id));
});

const isListed = (id?: string) => listedAlerts.value.some((alert) => alert.id === id);

/** Deselects an alert that the new filter hides, so that no key changes an alert that is not in the list. */
export function changeFilter(filter: AlertFilter): void {
  batch(() => {
    releaseOrder();
    filterDrafts.setDraft('alerts', filter);
    if (!isListed(selectedAlert.value?.id)) selection.value = null;
  });
}

/** Clears a filter for a site outside sites. An empty list means all sites. */
export function retainSiteFilter(sites: string[]): void {
  const filter = alertFilter.value;
  if (filter.site === undefined || sites.length === 0 || sites.includes(filter.site)) return;
  changeFilter({ ...filter, site: undefined, camera: undefined });
}

export function selectAlert(alert: Alert | undefined): void {
  selection.value = alert;
}

/** Selects alert from outside the list, and clears the filter if that hides it. */
export function revealAlert(alert: Alert): void {
  if (!isListed(alert.id)) changeFilter(DEFAULT_FILTER);
  selectAlert(alert);
}

/** A new alert never changes a selection, so an action always applies to the alert that the operator sees. */
export function selectInitialAlert(): void {
  if (selection.value === undefined) selectAlert(listedAlerts.value[0]);
}

/** Moves the selection by rowOffset rows. From an alert that was just handled, it moves to the most urgent one. */
export function moveSelection(rowOffset: number): void {
  releaseOrder();
  const listed = listedAlerts.value;
  const previous = selection.value;
  const index = listed.findIndex(({ id, state }) => id === previous?.id && state === previous.state);
  selectAlert(listed[clamp(index + rowOffset, 0, listed.length - 1)]);
}
