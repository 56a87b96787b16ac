import { expect, test } from 'vitest';
import { parsePlaylist } from './playlist';

test('each segment has its own interval, time origin and initialization section', () => {
  const query = 'start=2030-01-01T00:01:00.0005Z&end=2030-01-01T00:01:01.5Z';
  const text = `#EXTM3U\n#EXT-X-MAP:URI="hls/init.mp4"\n#EXTINF:1.5,\nhls/segment.m4s?${query}&origin=1\n#EXT-X-ENDLIST\n`;
  const start = Date.parse('2030-01-01T00:01:00Z');
  const [segment, ...others] = parsePlaylist(text, 'https://gateway/a/video.m3u8');
  expect([segment?.start, segment?.end, others]).toEqual([start, start + 1500, []]);
  expect(segment?.url.searchParams.get('origin')).toBe(`${start}000000`);
  expect(decodeURIComponent(segment?.initUrl.href ?? '')).toBe(`https://gateway/a/hls/init.mp4?${query}`);
});
