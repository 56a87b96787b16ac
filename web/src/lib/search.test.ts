import { expect, test } from 'vitest';
import { createMatcher } from './search';

test.each([
  ['University Platform 1', 'University Platform 1 cam-009', true],
  ['University Platform 1', 'University Platform 2 cam-010', false],
  ['north-1', 'north-10', false],
  ['north-1', 'North-1', true],
  ['cam-00', 'cam-009', true],
  ['Suarez', 'Suárez', true],
  ['(a.', 'x (a.b)', true],
  ['a.', 'ab', false],
  ['Depot Gate A', 'Depot Gate B cam-002', false],
  ['Depot Gate A', 'Depot Gate Annex a', false],
  ['Depot Gate A', 'Depot Gate A cam-001', true],
  ['Terminal 1 Gate 2', 'Terminal 2 Gate 1', false],
  ['Terminal 1 Gate 2', 'Terminal 1 Gate 1 cam-2', false],
  ['Terminal 1 Gate 2', 'Terminal 1, Gate 2', true],
  ['East Station West Gate', 'West Station East Gate', false],
  ['West', 'Northwest', false],
  ['Central · Platform 1', 'Central Platform 1 cam-001', true],
  ['站台', '中央站台', true],
])('search %j in %j', (search, text, expected) => {
  expect(createMatcher(search)(text)).toBe(expected);
});

test('the camera may come before its site', () => {
  expect(createMatcher('Platform 1 Central')('Central', 'Platform 1', 'cam-001')).toBe(true);
});
