import { expect, test } from 'vitest';
import type { Zone } from '../api/types';
import {
  closePath,
  extendPath,
  insertVertex,
  MAX_VERTEX_COUNT,
  MAX_ZONE_COUNT,
  moveVertex,
  removeVertex,
  type ZoneDraft,
} from './draft';

const TRIANGLE: Zone = [
  [0, 0],
  [1, 0],
  [0, 1],
];
const createDraft = (zones: Zone[]): ZoneDraft => ({ base: '', settings: [], zones, openPath: [] });

test('a path becomes a zone only with three vertices', () => {
  expect(closePath(TRIANGLE.slice(0, 2).reduce(extendPath, createDraft([]))).zones).toEqual([]);
  expect(closePath(TRIANGLE.reduce(extendPath, createDraft([])))).toEqual(createDraft([TRIANGLE]));
});

test('a vertex that is dragged outside the frame stays on its edge', () => {
  const { zones } = moveVertex(createDraft([TRIANGLE, TRIANGLE]), { zone: 1, vertex: 0 }, [-0.2, 0.123456]);
  expect(zones).toEqual([TRIANGLE, TRIANGLE.with(0, [0, 0.1235])]);
});

test("edits stay within the API's limits", () => {
  const index = { zone: 0, vertex: 1 };
  let draft = createDraft([TRIANGLE]);
  for (let count = 0; count < 100; count++) {
    draft = closePath(TRIANGLE.reduce(extendPath, insertVertex(draft, index, [0.5, 0.5])));
  }
  expect([draft.zones.length, draft.zones[0]?.length]).toEqual([MAX_ZONE_COUNT, MAX_VERTEX_COUNT]);
  for (let count = 0; count < 100; count++) draft = removeVertex(draft, index);
  expect(draft.zones[0]).toEqual(TRIANGLE);
});
