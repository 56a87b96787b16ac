import { PRIORITIES, type Alert, type AlertState, type AlertUpdate } from '../api/types';

const STATE_ORDER: AlertState[] = ['open', 'acknowledged', 'resolved'];

export interface TrackedAlert extends Alert {
  /** capture_time in Unix milliseconds. */
  time: number;
  updates: AlertUpdate[];
}

/** Orders by state, then by priority unless resolved, then newest first. */
function compareUrgency(first: TrackedAlert, second: TrackedAlert): number {
  return (
    STATE_ORDER.indexOf(first.state) - STATE_ORDER.indexOf(second.state) ||
    (first.state === 'resolved' ? 0 : PRIORITIES.indexOf(second.priority) - PRIORITIES.indexOf(first.priority)) ||
    second.time - first.time
  );
}

function applyUpdates(alert: TrackedAlert, updates: AlertUpdate[]): TrackedAlert {
  const unique = new Map(
    [...alert.updates, ...updates].map((update) => [`${update.time} ${update.state} ${update.user}`, update]),
  );
  const merged = [...unique.values()].sort((first, second) => Date.parse(first.time) - Date.parse(second.time));
  const state = STATE_ORDER.findLast((candidate) => merged.some((update) => update.state === candidate));
  return { ...alert, updates: merged, state: state ?? alert.state };
}

/** A bounded set of alerts. Duplicated and reordered deliveries give the same states. */
export class AlertSet {
  /** True once an unresolved alert was evicted. */
  hasOverflowed = false;
  private readonly alerts = new Map<string, TrackedAlert>();

  constructor(private readonly capacity: number) {}

  /** Returns true if the alert is new. A known alert keeps the stale mark of its first delivery. */
  addAlert(alert: Alert): boolean {
    const known = this.alerts.get(alert.id);
    const updates = alert.updates ?? [];
    this.alerts.set(
      alert.id,
      known ? applyUpdates(known, updates) : { ...alert, updates, time: Date.parse(alert.capture_time) },
    );
    return !known;
  }

  /** Returns false if the update's alert is not in the set. */
  addUpdate(update: AlertUpdate): boolean {
    const known = this.alerts.get(update.alert_id);
    if (known) this.alerts.set(known.id, applyUpdates(known, [update]));
    return known !== undefined;
  }

  /** Evicts the least urgent alerts above the capacity, and returns the others with the most urgent first. */
  sortAndTrim(): TrackedAlert[] {
    const sorted = [...this.alerts.values()].sort(compareUrgency);
    for (const evicted of sorted.splice(this.capacity)) {
      this.alerts.delete(evicted.id);
      this.hasOverflowed ||= evicted.state !== 'resolved';
    }
    return sorted;
  }
}
