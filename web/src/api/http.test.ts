import { expect, test } from 'vitest';
import { buildUrl, encodePath } from './http';

test("a user's text cannot change the structure of a URL", () => {
  const url = buildUrl(encodePath`/users/${'a/../b?c#d'}`, { site: 'A&B=C', cursor: undefined, user: '', limit: 0 });
  expect(url).toBe('/api/v1/users/a%2F..%2Fb%3Fc%23d?site=A%26B%3DC&limit=0');
});
