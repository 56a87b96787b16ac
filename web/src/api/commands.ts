/** The API's requests that have an effect. */
import { encodeInterval, encodeTime, type Interval } from '../lib/time';
import { encodePath, requestJson } from './http';
import type * as api from './types';

export type Credentials =
  { token: string } | { authorization: api.AuthorizationCode } | { username: string; password: string };
export type NodeAction = 'drain' | 'undrain' | 'decommission';

/** Above the gateway's timeout. */
const IMPORT_TIMEOUT_MS = 120_000;

export interface Grant {
  role: api.Role;
  sites: string[];
}

export const createSession = (body: Credentials) => requestJson<api.Session>('POST', '/session', { body });

export const deleteSession = () => requestJson('DELETE', '/session');

export const changePassword = (body: { current_password: string; new_password: string }) =>
  requestJson('PUT', '/session/password', { body });

export const putLayout = (body: api.Layout) => requestJson('PUT', '/session/layouts', { body });

export const updateAlert = (
  id: string,
  action: api.AlertAction,
  { reopen_count, ...body }: { note: string; reopen_count: number; idempotency_key: string; false_alarm?: true },
  signal: AbortSignal,
) =>
  requestJson<api.Alert>('POST', encodePath`/alerts/${id}/${action}`, { parameters: { reopen_count }, body, signal });

/** With etag, a change requires that the resource has not changed. Without it, that the resource does not exist. */
const requireVersion = (etag?: string): Record<string, string> =>
  etag ? { 'If-Match': etag } : { 'If-None-Match': '*' };

export const putCamera = (id: string, body: api.CameraSpec, etag?: string) =>
  requestJson<api.Camera>('PUT', encodePath`/cameras/${id}`, { body, headers: requireVersion(etag) });
export const importCameras = (body: Partial<api.ImportRequest>) =>
  requestJson<api.ImportResult>('POST', '/camera-imports', { body, timeoutMs: IMPORT_TIMEOUT_MS });
export const putSite = (name: string, body: { time_zone: string; escalate_after_seconds?: number }) =>
  requestJson<api.Site>('PUT', encodePath`/sites/${name}`, { body });
export const removeCamera = (id: string) => requestJson('DELETE', encodePath`/cameras/${id}`);

export const probeCamera = (id: string) =>
  requestJson<api.Page<api.ProbeResult>>('POST', encodePath`/cameras/${id}/probe`);

export const steerCamera = (id: string, body: api.PtzCommand) =>
  requestJson<api.PtzState>('POST', encodePath`/cameras/${id}/ptz`, { body });

export const tuneSubstream = (id: string) =>
  requestJson<api.SubstreamSettings>('POST', encodePath`/cameras/${id}/tune-substream`);

/** With camera, an omitted password is that camera's stored one. */
export const probeSpec = (body: Partial<api.CameraSpec>, camera?: string) =>
  requestJson<api.Page<api.ProbeResult>>('POST', '/probe', { body, parameters: { camera } });

/** zone is an index, so the request fails if the camera has changed since it was read. */
export const disarmZone = ({ id, etag }: api.Camera, zone: number, durationSeconds: number) =>
  requestJson<unknown>('PUT', encodePath`/cameras/${id}/zones/${zone}/disarm`, {
    body: { duration_seconds: durationSeconds },
    headers: requireVersion(etag),
  });

export const armZone = ({ id, etag }: api.Camera, zone: number) =>
  requestJson('DELETE', encodePath`/cameras/${id}/zones/${zone}/disarm`, { headers: requireVersion(etag) });

export const createHold = (camera: string, interval: Interval, reason: string) =>
  requestJson<api.Hold>('POST', encodePath`/cameras/${camera}/holds`, {
    body: { ...encodeInterval(interval), reason },
  });

export const releaseHold = (hold: api.Hold) =>
  requestJson('DELETE', encodePath`/cameras/${hold.camera}/holds/${hold.id}`);

/** Without interval, the link is a live view. */
export const createPlaybackLink = (id: string, interval?: Interval) =>
  requestJson<{ hls_url: string; rtsp_url?: string; expires_at: string }>(
    'POST',
    encodePath`/cameras/${id}/playback-links`,
    {
      body: interval ? encodeInterval(interval) : {},
    },
  );

export const updateNode = (name: string, action: NodeAction, parameters?: { force?: true; if_alive?: true }) =>
  requestJson<unknown>('POST', encodePath`/nodes/${name}/${action}`, { parameters });

/** Without confirm, a change that deletes video fails with status 409 and a message that says how much. */
export const setRetention = (retention: string, confirm: boolean) =>
  requestJson<api.Retention>('PUT', '/retention', { body: { retention, confirm } });
export const confirmClock = (time: number) =>
  requestJson<api.Retention>('POST', '/clock/confirm', { body: { time: encodeTime(time) } });
export const acknowledgeLosses = (detectedUntil: string, note: string) =>
  requestJson('POST', '/losses/acknowledge', { body: { detected_until: detectedUntil, note } });

export const putUser = (name: string, body: Grant & { password?: string }, etag?: string) =>
  requestJson<api.User>('PUT', encodePath`/users/${name}`, { body, headers: requireVersion(etag) });
export const deleteUser = ({ name, etag }: api.User) =>
  requestJson('DELETE', encodePath`/users/${name}`, { headers: requireVersion(etag) });
export const putGroup = (name: string, body: Grant) =>
  requestJson<api.Group>('PUT', encodePath`/groups/${name}`, { body });
export const deleteGroup = (name: string) => requestJson('DELETE', encodePath`/groups/${name}`);
export const createToken = (body: Grant & { name: string; user?: string; ttl_seconds?: number }) =>
  requestJson<api.Token>('POST', '/tokens', { body });

export const revokeToken = (id: string) => requestJson('DELETE', encodePath`/tokens/${id}`);

export const putOutput = (name: string, body: Partial<api.Output>, etag?: string) =>
  requestJson<api.Output>('PUT', encodePath`/outputs/${name}`, { body, headers: requireVersion(etag) });
export const deleteOutput = ({ name, etag }: api.Output) =>
  requestJson('DELETE', encodePath`/outputs/${name}`, { headers: requireVersion(etag) });
export const testOutput = (name: string) => requestJson('POST', encodePath`/outputs/${name}/test`);
export const retryRefusals = (output: string) =>
  requestJson<unknown>('POST', encodePath`/outputs/${output}/refusals/retry`);
export const dismissRefusals = (output: string) =>
  requestJson<unknown>('DELETE', encodePath`/outputs/${output}/refusals`);
