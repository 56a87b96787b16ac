/** The filter and selection of the Alerts screen. They persist while the operator is on another screen. */
import { computed, signal } from '@preact/signals';
import { PRIORITIES, type Alert, type Priority } from '../api/types';
import { clamp } from '../lib/math';
import { createMatcher } from '../lib/search';
import { alerts } from './store';

export const STATE_FILTERS = ['unresolved', 'open', 'acknowledged', 'resolved'] as const;
export type StateFilter = (typeof STATE_FILTERS)[number];

export const stateFilter = signal<StateFilter>('unresolved');
export const minimumPriority = signal<Priority>('normal');
export const searchText = signal('');
/** The selected alert as it was when it was selected. */
const selection = signal<Alert | undefined>(undefined);

const matchingAlerts = computed(() => {
  const matches = createMatcher(searchText.value);
  const priorities = PRIORITIES.slice(PRIORITIES.indexOf(minimumPriority.value));
  return alerts.value.filter(
    (alert) => priorities.includes(alert.priority) && matches(alert.site, alert.camera_name, alert.camera),
  );
});

export const stateCounts = computed((): Record<StateFilter, number> => {
  const counts = { open: 0, acknowledged: 0, resolved: 0 };
  for (const alert of matchingAlerts.value) counts[alert.state]++;
  return { ...counts, unresolved: counts.open + counts.acknowledged };
});

export const listedAlerts = computed(() => {
  const filter = stateFilter.value;
  return matchingAlerts.value.filter(({ state }) =>
    filter === 'unresolved' ? state !== 'resolved' : state === filter,
  );
});

export const selectedAlert = computed(() => {
  const id = selection.value?.id;
  return alerts.value.find((alert) => alert.id === id);
});

export function selectAlert(alert: Alert | undefined): void {
  selection.value = alert;
}

/** Moves the selection by rowOffset rows. From an alert that was just handled, it moves to the most urgent one. */
export function moveSelection(rowOffset: number): void {
  const listed = listedAlerts.value;
  const previous = selection.value;
  const index = listed.findIndex(({ id, state }) => id === previous?.id && state === previous.state);
  selectAlert(listed[clamp(index + rowOffset, 0, listed.length - 1)]);
}
