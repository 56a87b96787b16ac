import { expect, test, vi } from 'vitest';
import { adjustClock, getNow } from './clock';

test('corrects a wrong workstation clock and ignores slow replies', () => {
  vi.useFakeTimers({ now: 0 });
  adjustClock(60_000, 0, 10);
  expect(getNow()).toBe(59_990);
  adjustClock(61_000, 1000, 31_000);
  expect(getNow()).toBe(59_990);
  adjustClock(62_000, 62_000, 62_010);
  expect(getNow()).toBe(0);
});
