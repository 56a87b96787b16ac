import { PRIORITIES, type Alert, type AlertState, type AlertUpdate } from '../api/types';
import { SECOND } from '../lib/time';

const STATE_ORDER: AlertState[] = ['open', 'acknowledged', 'resolved'];
/** An alert from a frame that is older than this is stale. */
const STALE_AGE_MS = 10 * SECOND;

/** One entry into a zone. It has the fields of the alert that arrived first. */
export interface TrackedAlert extends Alert {
  /** capture_time in Unix milliseconds. */
  time: number;
  /** True if the frame was stale when the alert was raised, or when the feed delivered it. */
  isLate: boolean;
  /** The other analyzers' alerts for the same entry. */
  same_as: string[];
  /** Oldest first. */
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

/** Of all updates, the last in this order decides the state. */
function compareUpdates(first: AlertUpdate, second: AlertUpdate): number {
  return (
    first.reopen_count - second.reopen_count ||
    STATE_ORDER.indexOf(first.state) - STATE_ORDER.indexOf(second.state) ||
    Date.parse(first.time) - Date.parse(second.time)
  );
}

function applyUpdates(alert: TrackedAlert, updates: AlertUpdate[]): TrackedAlert {
  const unique = new Map([...alert.updates, ...updates].map((update) => [update.id, update]));
  const merged = [...unique.values()].sort(compareUpdates);
  const false_alarm = merged.some(
    (update) => update.false_alarm && update.reopen_count === merged.at(-1)?.reopen_count,
  );
  return { ...alert, false_alarm, updates: merged, state: merged.at(-1)?.state ?? alert.state };
}

/** Returns the update that gave alert its state, unless it is still new. Later ones with that state only add notes. */
export function findStateUpdate({ updates }: TrackedAlert, last = updates.at(-1)): AlertUpdate | undefined {
  if (last?.state === 'open' && last.reopen_count === 0) return undefined;
  return updates.find(({ state, reopen_count }) => state === last?.state && reopen_count === last.reopen_count);
}

/** A bounded set of alerts. Duplicated and reordered deliveries give the same states. */
export class AlertSet {
  /** True once an unresolved alert was evicted. */
  hasOverflowed = false;
  private readonly alerts = new Map<string, TrackedAlert>();
  /** Maps each ID in an entry's same_as to the entry's ID. */
  private readonly entryIds = new Map<string, string>();

  constructor(private readonly capacity: number) {}

  /** Returns true if the alert is of a new entry. A known entry keeps the marks of its first delivery. */
  addAlert(alert: Alert, wasDeliveredLate = false): boolean {
    const ids = [alert.id, ...(alert.same_as ?? [])];
    const known = [...new Set(ids.flatMap((id) => this.findEntry(id) ?? []))];
    const time = Date.parse(alert.capture_time);
    const isLate = wasDeliveredLate || Date.parse(alert.raised_at) - time > STALE_AGE_MS;
    const entry = known[0] ?? { ...alert, time, isLate, same_as: [], updates: [] };
    const linkedIds = new Set([...ids, ...known.flatMap((other) => [other.id, ...other.same_as])]);
    linkedIds.delete(entry.id);
    for (const id of linkedIds) {
      this.alerts.delete(id);
      this.entryIds.set(id, entry.id);
    }
    const updates = [alert, ...known].flatMap((other) => other.updates ?? []);
    const escalated_at = [alert, ...known].find((other) => other.escalated_at)?.escalated_at;
    this.alerts.set(entry.id, applyUpdates({ ...entry, escalated_at, same_as: [...linkedIds] }, updates));
    return known.length === 0;
  }

  /** Returns false if the update's alert is not in the set. */
  addUpdate(update: AlertUpdate): boolean {
    const known = [update.alert_id, ...(update.same_as ?? [])].flatMap((id) => this.findEntry(id) ?? []);
    for (const entry of known) this.alerts.set(entry.id, applyUpdates(entry, [update]));
    return known.length > 0;
  }

  findEntry(alertId: string): TrackedAlert | undefined {
    return this.alerts.get(this.entryIds.get(alertId) ?? alertId);
  }

  deleteEntry(entry: TrackedAlert): void {
    this.alerts.delete(entry.id);
    for (const id of entry.same_as) this.entryIds.delete(id);
  }

  /** Evicts the least urgent alerts above the capacity, and returns the others with the most urgent first. */
  sortAndTrim(): TrackedAlert[] {
    const sorted = [...this.alerts.values()].sort(compareUrgency);
    for (const evicted of sorted.splice(this.capacity)) {
      this.deleteEntry(evicted);
      this.hasOverflowed ||= evicted.state !== 'resolved';
    }
    return sorted;
  }
}
