/** Converts a timeline reply to the entries that are drawn and listed. */
import { describeIntrusion } from '../alerts/alert-text';
import type { Alert, Gap, Timeline } from '../api/types';
import { formatIdentifier, formatServerMessage } from '../lib/format';
import { hasOverlap, parseInterval, type Interval } from '../lib/time';
import type { Severity } from '../ui/indicators';

/** Gaps with these causes are not failures. */
const EXPECTED_CAUSES = ['expired', 'starting', 'camera_removed', 'discontinuity'];

export interface TimelineEntry extends Interval {
  key: string;
  kind: 'recorded' | 'unverified' | 'gap' | 'hold' | 'alert';
  severity: Severity;
  title: string;
  detail?: string;
}

export function convertGap(gap: Gap): TimelineEntry {
  return {
    ...parseInterval(gap),
    key: `gap ${gap.start}`,
    kind: 'gap',
    severity: EXPECTED_CAUSES.includes(gap.cause) ? 'neutral' : 'danger',
    title: `Gap: ${formatIdentifier(gap.cause).toLowerCase()}`,
    detail: gap.message && formatServerMessage(gap.message),
  };
}

/** Keeps the first alert of each entry that several analyzers saw. */
function dropLinkedAlerts(alerts: Alert[]): Alert[] {
  const seenIds = new Set<string>();
  return alerts.filter(({ id, same_as = [] }) => {
    seenIds.add(id);
    return !same_as.some((other) => seenIds.has(other));
  });
}

/** Returns the entries in drawing order. */
export function convertTimeline({ recorded, unverified = [], gaps, holds, alerts }: Timeline): TimelineEntry[] {
  return [
    ...recorded.map((interval): TimelineEntry => ({
      ...parseInterval(interval),
      key: interval.start,
      kind: 'recorded',
      severity: 'info',
      title: 'Recorded',
    })),
    ...unverified.map((interval): TimelineEntry => ({
      ...parseInterval(interval),
      key: `unverified ${interval.start}`,
      kind: 'unverified',
      severity: 'warning',
      title: 'Unverified video',
      detail: 'The camera paused or discarded frames, so these pictures may be damaged.',
    })),
    ...gaps.map(convertGap),
    ...holds.map((hold): TimelineEntry => ({
      ...parseInterval(hold),
      key: hold.id,
      kind: 'hold',
      severity: 'neutral',
      title: `${hold.pending ? 'Pending hold' : 'Hold'} by ${hold.created_by}`,
      detail: hold.reason,
    })),
    ...dropLinkedAlerts(alerts).map((alert): TimelineEntry => ({
      ...parseInterval({ start: alert.capture_time, end: alert.capture_time }),
      key: alert.id,
      kind: 'alert',
      severity: alert.state === 'resolved' ? 'neutral' : 'warning',
      title: describeIntrusion(alert),
      detail: formatIdentifier(alert.state),
    })),
  ];
}

/** Returns the visible entries, merging neighbors of one appearance that are less than resolutionMs apart. */
export function mergeEntries(entries: TimelineEntry[], viewport: Interval, resolutionMs: number): TimelineEntry[] {
  const merged: TimelineEntry[] = [];
  for (const entry of entries) {
    if (!hasOverlap(entry, viewport)) continue;
    const previous = merged.at(-1);
    const reach = { start: entry.start - resolutionMs, end: entry.end + resolutionMs };
    if (previous?.kind === entry.kind && previous.severity === entry.severity && hasOverlap(previous, reach)) {
      // An alert is a point, so a run of alerts becomes one marker for each resolutionMs.
      if (entry.kind === 'alert') continue;
      previous.start = Math.min(previous.start, entry.start);
      previous.end = Math.max(previous.end, entry.end);
      if (entry.kind === 'gap') previous.title = 'Several gaps';
    } else {
      merged.push({ ...entry });
    }
  }
  return merged;
}

/** Returns the alerts, holds, gaps and unverified intervals that overlap interval, newest first. */
export function listEvents(entries: TimelineEntry[], interval: Interval): TimelineEntry[] {
  return entries
    .filter((entry) => entry.kind !== 'recorded' && hasOverlap(entry, interval))
    .sort((first, second) => second.start - first.start);
}
