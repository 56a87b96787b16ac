/** The HTTP API's JSON types. `make web-types` generates schema.d.ts from internal/api. Times are RFC 3339. */

import type * as schema from './schema';

export type {
  Activity,
  AlertUpdate,
  ArmedPeriod,
  AuditEntry,
  Authorization,
  AuthorizationCode,
  Availability,
  CameraCounts,
  Cell,
  CellError,
  Escalation,
  Health,
  Hold,
  IdentityProvider,
  ImportRequest,
  ImportResult,
  Layout,
  Loss,
  Node as ClusterNode,
  Output,
  OutputRefusal,
  ProbeResult,
  PtzCommand,
  PtzState,
  Resource as AdmissionResource,
  ResponseGroup,
  ResponseSummary,
  Retention,
  Site,
  SiteCoverage,
  Stage,
  Status,
  StatusSample,
  SubstreamSettings,
  Storage as ClusterStorage,
  UnreachableVideo,
  ZoneSettings,
} from './schema';

export const ROLES = ['viewer', 'operator', 'ptz_operator', 'admin'] as const;
export type Role = (typeof ROLES)[number];
export const PRIORITIES = ['normal', 'high', 'critical'] as const;
export type Priority = (typeof PRIORITIES)[number];
export const DETECTORS = ['motion', 'inference', 'none', 'synthetic'] as const;

export interface Page<Item> {
  items: Item[];
  next_cursor?: string;
  unreachable_cells?: string[];
}

/** A position in the frame, with x and y in 0..1. */
export type Point = [x: number, y: number];
export type Zone = Point[];

export const WEEKDAYS = ['mon', 'tue', 'wed', 'thu', 'fri', 'sat', 'sun'];

export type AlertState = 'open' | 'acknowledged' | 'resolved';
export type AlertAction = 'acknowledge' | 'resolve' | 'reopen' | 'annotate';

/** Base with narrower types for some of its fields. */
type Narrow<Base, Fields extends Partial<Base>> = Omit<Base, keyof Fields> & Fields;

/** The fields that a request may omit, and that every reply has. */
type CameraDefaults = Required<
  Pick<schema.CameraSpec, 'sub_url' | 'username' | 'name' | 'site' | 'bitrate_mbps' | 'detector'>
> & { priority: Priority; zones: Zone[] };

export type CameraSpec = Narrow<schema.CameraSpec, CameraDefaults>;
export type Camera = Narrow<
  schema.Camera,
  CameraDefaults & {
    state: 'connecting' | 'recording' | 'spooling' | 'offline' | 'removed' | 'unknown';
    analysis_state: 'healthy' | 'unhealthy' | 'disabled';
  }
>;
export type Alert = Narrow<
  schema.Alert,
  { priority: Priority; position?: Point; box: [x: number, y: number, width: number, height: number] }
>;
export type Timeline = Omit<schema.Timeline, 'alerts'> & { alerts: Alert[] };
export type Session = Narrow<schema.Session, { role: Role }>;
export type User = Narrow<schema.User, { role: Role }>;
export type Group = Narrow<schema.Group, { role: Role }>;
export type Gap = Omit<schema.Gap, 'camera'>;
export type FeedState = Narrow<schema.FeedState, { role: Role }>;
export type Token = Narrow<schema.Token, { role: Role; current_access?: { role: Role | 'none'; sites: string[] } }>;

/** Only the console makes groups of the added kinds. */
export type CoverageGroup = Omit<schema.CoverageGroup, 'kind'> & {
  kind: schema.CoverageGroup['kind'] | 'unwatched' | 'at_risk';
};
export type Coverage = Omit<schema.Coverage, 'groups'> & { groups: CoverageGroup[] };

/** The part of the API's OpenAPI document that names its operations. */
export interface ApiDocument {
  paths: Record<string, Record<string, { operationId: string }>>;
}
