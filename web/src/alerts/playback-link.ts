import type { Alert } from '../api/types';
import { SECOND } from '../lib/time';
import { buildCameraLink } from '../state/router';

/** How long before an alert its playback starts. */
export const PRE_ROLL_MS = 10 * SECOND;

export function buildPlaybackLink(alert: Alert): string {
  return buildCameraLink([alert.camera], Date.parse(alert.capture_time) - PRE_ROLL_MS);
}
