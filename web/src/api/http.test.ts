import { expect, onTestFinished, test, vi } from 'vitest';
import { buildUrl, encodePath, keepSessionDuring, requestJson } from './http';

test("a user's text cannot change the structure of a URL", () => {
  const url = buildUrl(encodePath`/users/${'a/../b?c#d'}`, { site: 'A&B=C', cursor: undefined, user: '', limit: 0 });
  expect(url).toBe('/api/v1/users/a%2F..%2Fb%3Fc%23d?site=A%26B%3DC&limit=0');
});

test('only a read that overlaps a change of the password is repeated after status 401', async () => {
  let cookie = 'old';
  vi.stubGlobal('fetch', () => Promise.resolve(new Response('1', { status: cookie === 'new' ? 200 : 401 })));
  onTestFinished(() => void vi.unstubAllGlobals());
  await expect(requestJson('GET', '/status')).rejects.toMatchObject({ status: 401 });

  const earlierRead = requestJson('GET', '/status');
  const change = keepSessionDuring(async () => {
    await new Promise((resolve) => setTimeout(resolve));
    cookie = 'new';
  });
  expect(await Promise.all([earlierRead, requestJson('GET', '/status'), change])).toEqual([1, 1, undefined]);
});
