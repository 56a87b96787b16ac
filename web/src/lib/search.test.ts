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
])('search %j in %j', (search, text, expected) => {
  expect(createMatcher(search)(text)).toBe(expected);
});
