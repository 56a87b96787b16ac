/** The parts of the HTTP API's JSON types (internal/api) that the console uses. Times are RFC 3339. */

export const ROLES = ['viewer', 'operator', 'admin'] as const;
export type Role = (typeof ROLES)[number];
export const PRIORITIES = ['normal', 'high', 'critical'] as const;
export type Priority = (typeof PRIORITIES)[number];
export const DETECTORS = ['motion', 'inference', 'synthetic'] as const;

export interface Page<Item> {
  items: Item[];
  next_cursor?: string;
}

export interface Session {
  name: string;
  user?: string;
  role: Role;
  sites: string[];
}

export interface User {
  name: string;
  role: Role;
  sites: string[];
  has_password: boolean;
  created_at: string;
}

export interface Token {
  id: string;
  name: string;
  user?: string;
  role: Role;
  sites: string[];
  created_by: string;
  expires_at: string | null;
  token?: string;
}

export interface AuditEntry {
  id: string;
  time: string;
  user: string;
  address: string;
  action: string;
  path: string;
  camera?: string;
  status: number;
  detail?: string;
}

/** A position in the frame, with x and y in 0..1. */
export type Point = [x: number, y: number];
export type Zone = Point[];

export interface CameraSpec {
  main_url: string;
  sub_url: string;
  username: string;
  password?: string;
  name: string;
  site: string;
  bitrate_mbps: number;
  priority: Priority;
  detector: string;
  zones: Zone[];
  tls_fingerprint?: string;
}

export interface Camera extends CameraSpec {
  id: string;
  state: 'connecting' | 'recording' | 'spooling' | 'offline' | 'removed';
  cause?: string;
  message?: string;
  owner: string;
  standby?: string;
  recording_lag_ms: number;
  measured_mbps: number;
  analysis_state: 'healthy' | 'unhealthy' | 'disabled';
  analysis_message?: string;
  sampling_fps: number;
  frames_analyzed: number;
  frames_skipped: number;
  disarmed_zones?: { zone: number; until: string }[];
  stages?: Stage[];
}

export interface Stage {
  stage: string;
  queue_depth: number;
  wait_ms: number;
  skips?: Record<string, number>;
}

export interface ProbeResult {
  stream: 'main' | 'sub';
  node: string;
  ok: boolean;
  cause?: string;
  message?: string;
  codec?: string;
  width?: number;
  height?: number;
  fps?: number;
}

export type AlertState = 'open' | 'acknowledged' | 'resolved';
export type AlertAction = 'acknowledge' | 'resolve';

export interface Alert {
  id: string;
  camera: string;
  camera_name: string;
  site: string;
  capture_time: string;
  stale: boolean;
  priority: Priority;
  detector: string;
  zone: number;
  box: [x: number, y: number, width: number, height: number];
  confidence: number;
  snapshot_url?: string;
  state: AlertState;
  updates?: AlertUpdate[];
}

export interface AlertUpdate {
  alert_id: string;
  state: Exclude<AlertState, 'open'>;
  note?: string;
  user: string;
  time: string;
}

export interface Gap {
  start: string;
  end: string | null;
  cause: string;
  message?: string;
}

export interface Hold {
  id: string;
  camera: string;
  start: string;
  end: string;
  reason: string;
  created_by: string;
  created_at: string;
}

export interface Timeline {
  recorded: { start: string; end: string }[];
  gaps: Gap[];
  holds: Hold[];
  alerts: Alert[];
  alerts_truncated: boolean;
}

export interface CameraCounts {
  total: number;
  recording: number;
  analyzable: number;
  analyzed: number;
}

export interface CoverageGroup {
  site: string;
  kind: 'not_recording' | 'not_analyzed';
  cause: string;
  message: string;
  since: string | null;
  cameras: string[];
}

export interface SiteCoverage extends CameraCounts {
  site: string;
  disarmed_cameras?: string[];
}

export interface Coverage {
  cameras: CameraCounts;
  groups: CoverageGroup[];
  sites: SiteCoverage[];
}

export interface Health {
  time: string;
  kind: string;
  node?: string;
  notice: boolean;
  message: string;
}

export interface ClusterNode {
  name: string;
  role: string;
  machine: string;
  state: 'active' | 'draining' | 'decommissioning' | 'removed';
  alive: boolean;
  camera_count: number;
  capture?: { ingest_mbps: number; max_recording_lag_ms: number; max_frame_age_ms: number; spool_bytes: number };
  record?: { used_bytes: number; capacity_bytes: number; sync_latency_ms: number; slow: boolean; alarms?: string[] };
  detect?: { worker_count: number; fps: number; capacity_fps: number; slow: boolean };
}

export interface ClusterStorage {
  used_bytes: number;
  capacity_bytes: number;
  oldest_video: string | null;
  held_bytes: number;
  retention_seconds: number;
  capacity_seconds: number;
  repair: {
    single_copy_bytes: number;
    pending_bytes: number;
    copied_bytes: number;
    bytes_per_second: number;
    remaining_seconds: number;
  };
}

export interface AdmissionResource {
  name: string;
  reserved: number;
  limit: number;
  unlimited: boolean;
}

export interface StatusSample {
  time: string;
  max_recording_lag_ms: number;
  max_frame_age_ms: number;
  ingest_mbps: number;
  detection_fps: number;
}

export interface Status extends StatusSample {
  gateway: string;
  control_leader: string;
  problems: Health[];
  cameras: CameraCounts;
  storage: ClusterStorage;
  sampling_fps: number;
  resources: AdmissionResource[];
  nodes: ClusterNode[];
}
