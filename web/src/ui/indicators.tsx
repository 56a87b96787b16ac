/** Small read-only displays. Color is reserved for states that need attention. */
import type { LucideIcon } from 'lucide-preact';
import type { ComponentChildren } from 'preact';
import { formatDateTime, formatDuration } from '../lib/format';
import { clamp, toPercent } from '../lib/math';
import { currentTime } from '../state/clock';

export type Severity = 'neutral' | 'ok' | 'info' | 'warning' | 'danger';

export function Badge({
  severity = 'neutral',
  title,
  children,
}: {
  severity?: Severity;
  title?: string;
  children: ComponentChildren;
}) {
  return (
    <span class="badge" data-severity={severity} title={title}>
      {children}
    </span>
  );
}

export function StatusLabel({ severity, title }: { severity: Severity; title: string }) {
  return (
    <span class="status-label truncate" data-severity={severity}>
      {title}
    </span>
  );
}

export function Meter({ value, limit, severity = 'info' }: { value: number; limit: number; severity?: Severity }) {
  return (
    <span class="meter" data-severity={severity}>
      <span style={{ width: toPercent(limit > 0 ? clamp(value / limit, 0, 1) : 0) }} />
    </span>
  );
}

interface StatisticProps {
  label: string;
  value: string;
  severity?: Severity;
  children: ComponentChildren;
}

export function Statistic({ label, value, severity, children }: StatisticProps) {
  return (
    <section class="panel statistic" data-severity={severity} aria-label={label}>
      <h2>{label}</h2>
      <strong>{value}</strong>
      <div class="muted">{children}</div>
    </section>
  );
}

/** Shows the time elapsed since the given time, and updates every second. */
export function Age({ since }: { since: number | string }) {
  return <time title={formatDateTime(since)}>{formatDuration(currentTime.value - new Date(since).getTime())}</time>;
}

export function ErrorMessage({ error }: { error: string | undefined }) {
  return error ? (
    <p class="message" data-severity="danger" role="alert">
      {error}
    </p>
  ) : null;
}

export function EmptyState({
  icon: Icon,
  title,
  children,
}: {
  icon?: LucideIcon;
  title: string;
  children?: ComponentChildren;
}) {
  return (
    <div class="empty-state">
      {Icon && <Icon size={30} strokeWidth={1.5} />}
      <strong>{title}</strong>
      {children}
    </div>
  );
}

/** A list of labeled values. Entries whose value is undefined or empty are omitted. */
export function PropertyList({ properties }: { properties: Record<string, ComponentChildren> }) {
  const entries = Object.entries(properties).filter(([, value]) => value !== undefined && value !== '');
  return (
    <dl class="property-list">
      {entries.map(([label, value]) => (
        <div key={label}>
          <dt>{label}</dt>
          <dd>{value}</dd>
        </div>
      ))}
    </dl>
  );
}
