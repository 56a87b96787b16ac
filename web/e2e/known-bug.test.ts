import { expect, test } from 'vitest';
import { expectFailure } from './known-bug';

const NAME = 'example';

test('expectFailure accepts only a failed assertion', async () => {
  await expectFailure(NAME, () => expect(1).toBe(2));
  await expect(expectFailure(NAME, () => expect(1).toBe(1))).rejects.toThrow('passed');
  await expect(expectFailure(NAME, () => Promise.reject(new Error('setup')))).rejects.toThrow('setup');
});
