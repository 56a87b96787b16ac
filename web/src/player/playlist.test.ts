import { expect, test } from 'vitest';
import { HOUR, SECOND } from '../lib/time';
import { parsePlaylist, reopenPlaylist } from './playlist';

const START = Date.parse('2030-01-01T00:00:00Z');
const END = START + 61.5 * SECOND;
const PLAYLIST = `#EXTM3U
#EXT-X-PLAYLIST-TYPE:VOD
#EXT-X-MAP:URI="init.mp4"
#EXT-X-PROGRAM-DATE-TIME:2030-01-01T00:00:00.000Z
#EXTINF:2.000000,
first.m4s
#EXT-X-DISCONTINUITY
#EXT-X-PROGRAM-DATE-TIME:2030-01-01T00:01:00.000Z
#EXTINF:1.500000,
second.m4s
#EXT-X-ENDLIST
`;

test('reads the URIs and the interval across a gap', () => {
  expect(parsePlaylist(PLAYLIST)).toEqual({
    initUri: 'init.mp4',
    segmentUris: ['first.m4s', 'second.m4s'],
    start: START,
    end: END,
  });
});

test('leaves a playlist of the past unchanged', () => {
  expect(reopenPlaylist(PLAYLIST, END, END + HOUR)).toEqual({ text: PLAYLIST, hasWithheldSegment: false });
});

test.each([
  { age: SECOND, expectedUris: ['first.m4s'] },
  { age: 6 * SECOND, expectedUris: ['first.m4s', 'second.m4s'] },
])('reopens a playlist whose video is $age ms old with $expectedUris', ({ age, expectedUris }) => {
  const { text, hasWithheldSegment } = reopenPlaylist(PLAYLIST, END + HOUR, END + age);
  expect(text).not.toMatch(/ENDLIST|VOD/);
  expect(parsePlaylist(text).segmentUris).toEqual(expectedUris);
  expect(hasWithheldSegment).toBe(expectedUris.length === 1);
});
