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
  etag: string;
  created_at: string;
}

export interface Token {
  id: string;
  name: string;
  user?: string;
  role: Role;
  sites: string[];
  current_access?: { role: Role | 'none'; sites: string[] };
  owner?: string;
  created_by: string;
  expires_at: string | null;
  token?: string;
}

export interface Output {
  name: string;
  url: string;
  pending_count: number;
  refused_count: number;
  last_delivered_at: string | null;
  failing_since: string | null;
  last_error?: string;
}

export interface OutputRefusal {
  id: string;
  type: string;
  camera?: string;
  event_time: string;
  error: string;
}

export interface AuditEntry {
  id: string;
  time: string;
  user: string;
  token_id?: string;
  via_link?: boolean;
  address: string;
  action: string;
  path: string;
  object?: string;
  camera?: string;
  status: number;
  detail?: string;
}

/** A position in the frame, with x and y in 0..1. */
export type Point = [x: number, y: number];
export type Zone = Point[];

export const WEEKDAYS = ['mon', 'tue', 'wed', 'thu', 'fri', 'sat', 'sun'];

/** start and end are HH:MM in the site's time zone. An end at or before start is on the next day. */
export interface ArmedPeriod {
  days?: string[];
  start: string;
  end: string;
}

export interface ZoneSettings {
  name?: string;
  schedule?: ArmedPeriod[];
}

export interface Site {
  name: string;
  time_zone: string;
  camera_count: number;
}

export interface Layout {
  name: string;
  cameras: string[];
}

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
  zone_settings?: ZoneSettings[];
  detection?: { min_object_area?: number; max_object_area?: number };
  tls_fingerprint?: string;
}

export interface Camera extends CameraSpec {
  id: string;
  etag: string;
  acknowledged_until: string | null;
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
  unscheduled_zones?: number[];
  blind_cause?: string;
  credentials_pending?: boolean;
  warnings?: string[];
  last_move?: { from: string; reason: string; time: string };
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
export type AlertAction = 'acknowledge' | 'resolve' | 'reopen';

export interface Alert {
  id: string;
  camera: string;
  camera_name: string;
  site: string;
  capture_time: string;
  raised_at: string;
  stale: boolean;
  priority: Priority;
  detector: string;
  zone: number;
  zone_name?: string;
  object?: string;
  position?: Point;
  same_as?: string[];
  box: [x: number, y: number, width: number, height: number];
  confidence: number;
  snapshot_url?: string;
  state: AlertState;
  updates?: AlertUpdate[];
}

export interface AlertUpdate {
  id: string;
  alert_id: string;
  same_as?: string[];
  state: AlertState;
  reopen_count: number;
  note?: string;
  user: string;
  time: string;
}

/** The data of the feed's state event. role and sites are its filter from that event on. */
export interface FeedState {
  complete: boolean;
  role: Role;
  sites: string[];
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
  pending: boolean;
  created_by: string;
  created_at: string;
}

export interface Timeline {
  recorded: { start: string; end: string }[];
  gaps: Gap[];
  holds: Hold[];
  alerts: Alert[];
  alerts_truncated: boolean;
  /** Set when recorded and gaps stop at this time, because there are too many. */
  next_start?: string;
}

export interface UnreachableVideo {
  camera: string;
  intervals: { start: string; end: string }[];
  nodes: string[];
}

export interface CameraCounts {
  total: number;
  recording: number;
  analyzable: number;
  analyzed: number;
}

export interface CoverageGroup {
  site: string;
  /** Only the console makes groups of the last two kinds. */
  kind: 'not_recording' | 'not_analyzed' | 'unwatched' | 'at_risk';
  cause: string;
  message: string;
  since: string | null;
  cameras: string[];
}

export interface SiteCoverage extends CameraCounts {
  site: string;
  /** A gateway of the previous release omits these two. */
  watched?: number;
  cameras_etag?: string;
  disarmed_cameras?: string[];
  unscheduled_cameras?: string[];
  cameras_with_pending_credentials?: string[];
  cameras_without_substream?: string[];
}

export interface Coverage {
  time: string;
  cameras: CameraCounts;
  groups: CoverageGroup[];
  sites: SiteCoverage[];
}

export interface Health {
  time: string;
  kind: string;
  node?: string;
  notice: boolean;
  critical: boolean;
  message: string;
}

export interface ClusterNode {
  name: string;
  role: string;
  machine: string;
  failure_domain?: string;
  state: 'active' | 'draining' | 'decommissioning' | 'removed';
  alive: boolean;
  camera_count: number;
  decommission?: { remaining_bytes: number; waiting_for?: string[]; declared_dead: boolean };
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
    single_domain_bytes: number;
    pending_bytes: number;
    copied_bytes: number;
    bytes_per_second: number;
    remaining_seconds: number;
  };
}

export interface Retention {
  retention_seconds: number;
  requested_seconds: number | null;
  frozen: boolean;
  clock: { time: string; pending_step_seconds: number; unconfirmed_seconds: number; expiring_bytes: number };
}

export interface Loss {
  camera: string;
  start: string;
  end: string;
  cause: string;
  detected_at: string;
  acknowledged_at: string | null;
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

/** The part of the API's OpenAPI document that names its operations. */
export interface ApiDocument {
  paths: Record<string, Record<string, { operationId: string }>>;
}
