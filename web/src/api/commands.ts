/** The API's requests that have an effect. */
import { encodeInterval, type Interval } from '../lib/time';
import { encodePath, requestJson } from './http';
import type * as api from './types';

export type Credentials = { token: string } | { username: string; password: string };
export type NodeAction = 'drain' | 'undrain' | 'decommission';

export interface Grant {
  role: api.Role;
  sites: string[];
}

export const createSession = (body: Credentials) => requestJson<api.Session>('POST', '/session', { body });

export const deleteSession = () => requestJson('DELETE', '/session');

export const changePassword = (body: { current_password: string; new_password: string }) =>
  requestJson('PUT', '/session/password', { body });

export const updateAlert = (id: string, action: api.AlertAction, note: string) =>
  requestJson<api.Alert>('POST', encodePath`/alerts/${id}/${action}`, { body: { note } });

export const putCamera = (id: string, body: api.CameraSpec) =>
  requestJson<api.Camera>('PUT', encodePath`/cameras/${id}`, { body });

export const removeCamera = (id: string) => requestJson('DELETE', encodePath`/cameras/${id}`);

export const probeCamera = (id: string) =>
  requestJson<api.Page<api.ProbeResult>>('POST', encodePath`/cameras/${id}/probe`);

export const probeSpec = (body: Partial<api.CameraSpec>) =>
  requestJson<api.Page<api.ProbeResult>>('POST', '/probe', { body });

export const disarmZone = (id: string, zone: number, durationSeconds: number) =>
  requestJson<unknown>('PUT', encodePath`/cameras/${id}/zones/${zone}/disarm`, {
    body: { duration_seconds: durationSeconds },
  });

export const armZone = (id: string, zone: number) =>
  requestJson('DELETE', encodePath`/cameras/${id}/zones/${zone}/disarm`);

export const createHold = (id: string, interval: Interval, reason: string) =>
  requestJson<api.Hold>('POST', encodePath`/cameras/${id}/holds`, { body: { ...encodeInterval(interval), reason } });

export const releaseHold = (hold: api.Hold) =>
  requestJson('DELETE', encodePath`/cameras/${hold.camera}/holds/${hold.id}`);

/** Without interval, the link is a live view. */
export const createPlaybackLink = (id: string, interval?: Interval) =>
  requestJson<{ hls_url: string; expires_at: string }>('POST', encodePath`/cameras/${id}/playback-links`, {
    body: interval ? encodeInterval(interval) : {},
  });

export const updateNode = (name: string, action: NodeAction) =>
  requestJson<unknown>('POST', encodePath`/nodes/${name}/${action}`);

export const putUser = (name: string, body: Grant & { password?: string }) =>
  requestJson<api.User>('PUT', encodePath`/users/${name}`, { body });

export const deleteUser = (name: string) => requestJson('DELETE', encodePath`/users/${name}`);

export const createToken = (body: Grant & { name: string; ttl_seconds?: number }) =>
  requestJson<api.Token>('POST', '/tokens', { body });

export const revokeToken = (id: string) => requestJson('DELETE', encodePath`/tokens/${id}`);
