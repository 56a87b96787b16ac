/** Edits of a camera's zones. Each function returns a new draft. */
import type { Camera, Point, Zone, ZoneSettings } from '../api/types';
import { clamp } from '../lib/math';

export const MAX_ZONE_COUNT = 16;
export const MIN_VERTEX_COUNT = 3;
export const MAX_VERTEX_COUNT = 64;

export interface ZoneDraft {
  /** The result of describeZones when the editing began. */
  base: string;
  zones: Zone[];
  /** By zone index. Without zones, index 0 is the whole frame. */
  settings: ZoneSettings[];
  /** The vertices of the polygon that is being drawn. */
  openPath: Point[];
}

export interface VertexIndex {
  zone: number;
  vertex: number;
}

/** Returns the same text for a draft and for the camera that the gateway stores from it, which omits defaults. */
export function describeZones({ zones, zone_settings }: Pick<Camera, 'zones' | 'zone_settings'>): string {
  const settings = Array.from({ length: Math.max(zones.length, 1) }, (_, index) => {
    const { name = '', schedule = [] } = zone_settings?.[index] ?? {};
    return [name.trim(), schedule.map(({ days = [], start, end }) => [days, start, end])];
  });
  return JSON.stringify([zones, settings]);
}

export function createDraft(camera: Camera): ZoneDraft {
  return { base: describeZones(camera), zones: camera.zones, settings: camera.zone_settings ?? [], openPath: [] };
}

export function updateSettings(draft: ZoneDraft, index: number, change: ZoneSettings): ZoneDraft {
  const settings = Array.from({ length: Math.max(draft.zones.length, 1) }, (_, other) => draft.settings[other] ?? {});
  return { ...draft, settings: settings.with(index, { ...settings[index], ...change }) };
}

const normalizeCoordinate = (value: number) => Math.round(clamp(value, 0, 1) * 10_000) / 10_000;
const normalizePoint = ([x, y]: Point): Point => [normalizeCoordinate(x), normalizeCoordinate(y)];

function updateZone(draft: ZoneDraft, index: number, update: (zone: Zone) => Zone): ZoneDraft {
  return { ...draft, zones: draft.zones.map((zone, other) => (other === index ? update(zone) : zone)) };
}

export function extendPath(draft: ZoneDraft, point: Point): ZoneDraft {
  if (draft.zones.length >= MAX_ZONE_COUNT || draft.openPath.length >= MAX_VERTEX_COUNT) return draft;
  return { ...draft, openPath: [...draft.openPath, normalizePoint(point)] };
}

/** Turns the open path into a zone if it has enough vertices. */
export function closePath(draft: ZoneDraft): ZoneDraft {
  return draft.openPath.length < MIN_VERTEX_COUNT
    ? draft
    : { ...draft, zones: [...draft.zones, draft.openPath], openPath: [] };
}

export function moveVertex(draft: ZoneDraft, index: VertexIndex, point: Point): ZoneDraft {
  return updateZone(draft, index.zone, (zone) => zone.with(index.vertex, normalizePoint(point)));
}

export function insertVertex(draft: ZoneDraft, index: VertexIndex, point: Point): ZoneDraft {
  return updateZone(draft, index.zone, (zone) =>
    zone.length < MAX_VERTEX_COUNT ? zone.toSpliced(index.vertex, 0, normalizePoint(point)) : zone,
  );
}

export function removeVertex(draft: ZoneDraft, index: VertexIndex): ZoneDraft {
  return updateZone(draft, index.zone, (zone) =>
    zone.length > MIN_VERTEX_COUNT ? zone.toSpliced(index.vertex, 1) : zone,
  );
}

export function removeZone(draft: ZoneDraft, index: number): ZoneDraft {
  return { ...draft, zones: draft.zones.toSpliced(index, 1), settings: draft.settings.toSpliced(index, 1) };
}

export function getMeanPoint(points: Point[]): Point {
  const getMean = (axis: 0 | 1) => points.reduce((sum, point) => sum + point[axis], 0) / points.length;
  return [getMean(0), getMean(1)];
}
