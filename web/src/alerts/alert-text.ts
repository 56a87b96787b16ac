import type { Alert } from '../api/types';
import { formatIdentifier, formatSite } from '../lib/format';

export const describeAlertSource = (alert: Alert) => `${formatSite(alert.site)} · ${alert.camera_name || alert.camera}`;

/** Says what was seen and where, such as "Person in Track 1". */
export function describeIntrusion({ object, zone, zone_name }: Alert): string {
  return `${formatIdentifier(object ?? 'intrusion')} in ${zone_name ?? `zone ${zone + 1}`}`;
}
