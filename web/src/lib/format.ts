/** Text for numbers and times. Times are in the browser's time zone. */
import { DAY, encodeTime, getZoneOffset, HOUR, MINUTE, SECOND } from './time';

const BYTE_UNITS = ['B', 'kB', 'MB', 'GB', 'TB', 'PB'];
const countFormat = new Intl.NumberFormat('en', { maximumFractionDigits: 0 });
const dayFormat = new Intl.DateTimeFormat('en-GB', {
  weekday: 'short',
  day: 'numeric',
  month: 'short',
  timeZone: 'UTC',
});

/** Returns YYYY-MM-DDTHH:MM:SS, which is the value format of a datetime-local input. */
export function formatInputTime(time: number | string): string {
  const milliseconds = new Date(time).getTime();
  return encodeTime(milliseconds + getZoneOffset(milliseconds)).slice(0, 19);
}

/** Parses a datetime-local value. A time that occurs twice, at the end of summer time, gets the offset of nearTime. */
export function parseInputTime(text: string, nearTime: number): number {
  const time = Date.parse(`${text}Z`) - getZoneOffset(nearTime);
  return getZoneOffset(time) === getZoneOffset(nearTime) ? time : Date.parse(text);
}

export const formatDateTime = (time: number | string) => formatInputTime(time).replace('T', ' ');
export const formatTime = (time: number | string) => formatInputTime(time).slice(11);
export const formatDay = (time: number) => dayFormat.format(time + getZoneOffset(time));
export const formatCount = (count: number) => countFormat.format(count);
export const formatQuantity = (count: number, noun: string) => `${formatCount(count)} ${noun}${count === 1 ? '' : 's'}`;

export const formatShare = (value: number, limit: number) =>
  limit > 0 ? `${Math.round((100 * value) / limit)}%` : '–';

export function formatTimeZone(time: number): string {
  const offset = getZoneOffset(time);
  return offset === 0 ? 'UTC' : `UTC${offset > 0 ? '+' : '−'}${encodeTime(Math.abs(offset)).slice(11, 16)}`;
}

/** Returns the two most significant units of duration, rounded down. */
export function formatDuration(duration: number): string {
  const formatUnits = (major: number, majorName: string, minor: number, minorName: string) => {
    const minorCount = Math.floor((duration % major) / minor);
    return `${Math.floor(duration / major)} ${majorName}` + (minorCount > 0 ? ` ${minorCount} ${minorName}` : '');
  };
  if (duration >= DAY) return formatUnits(DAY, 'd', HOUR, 'h');
  if (duration >= HOUR) return formatUnits(HOUR, 'h', MINUTE, 'min');
  if (duration >= MINUTE) return formatUnits(MINUTE, 'min', SECOND, 's');
  return `${Math.max(0, Math.floor(duration / SECOND))} s`;
}

/** Like formatDuration, with a finer resolution below one minute. */
export function formatLatency(duration: number): string {
  if (duration >= MINUTE) return formatDuration(duration);
  return duration < SECOND ? `${Math.round(duration)} ms` : `${(duration / SECOND).toFixed(1)} s`;
}

export function formatBytes(byteCount: number): string {
  const exponent = Math.min(Math.floor(Math.log10(Math.max(byteCount, 1)) / 3), BYTE_UNITS.length - 1);
  const value = byteCount / 1000 ** exponent;
  return `${value.toFixed(exponent > 0 && value < 100 ? 1 : 0)} ${BYTE_UNITS[exponent] ?? ''}`;
}

export function formatBitrate(mbps: number): string {
  return mbps >= 1000 ? `${(mbps / 1000).toFixed(1)} Gbit/s` : `${mbps.toFixed(mbps < 10 ? 1 : 0)} Mbit/s`;
}

/** Converts an API identifier such as node_down to "Node down". */
export function formatIdentifier(identifier: string): string {
  return (
    identifier.charAt(0).toUpperCase() +
    identifier
      .slice(1)
      .replaceAll('_', ' ')
      .replace(/\bcpu\b/, 'CPU')
  );
}

export const formatSite = (site: string) => site || 'No site';
export const formatSiteLimit = (sites: string[]) => sites.join(', ') || 'All sites';

/** The API counts zones from 0, and the console from 1. */
export const formatZone = (index: number, name?: string) => name || `Zone ${index + 1}`;

/** Rewrites the RFC 3339 times in text. */
export const localizeTimes = (text: string) =>
  text.replace(/\d{4}-\d\d-\d\dT[\d:.]+Z/g, (time) => formatDateTime(time));

/** Adapts a sentence that the gateway wrote for API clients: its times become local, and transport details go. */
export function formatServerMessage(message: string): string {
  const text = localizeTimes(message)
    .replace(/:? ?(rpc error: code|context deadline exceeded|context canceled)[^;]*/g, ': no reply')
    .replace(/[:;] [^:;]*\b((GET|PUT|POST|DELETE) \/|with --force|with confirm).*$/, '');
  return /^[a-z]+ /.test(text) ? text.charAt(0).toUpperCase() + text.slice(1) : text;
}
