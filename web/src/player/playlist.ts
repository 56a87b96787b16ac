/** Reads the gateway's video.m3u8 playlists. */
import { parseInterval, type Interval } from '../lib/time';

/** Video from a keyframe, without a gap. The last segment of a playlist can be longer in a later one. */
export interface MediaSegment extends Interval {
  /** Its media time zero is start. */
  url: URL;
  initUrl: URL;
}

export function parsePlaylist(text: string, playlistUrl: string): MediaSegment[] {
  return text
    .split('\n')
    .filter((line) => line && !line.startsWith('#'))
    .map((line) => {
      const url = new URL(line, playlistUrl);
      const bounds = { start: url.searchParams.get('start') ?? '', end: url.searchParams.get('end') ?? '' };
      const interval = parseInterval(bounds);
      url.searchParams.set('origin', `${interval.start}000000`);
      url.searchParams.set('starts_decoding', 'true');
      // The playlist's own initialization section is that of its first segment, which may expire or have another size.
      return { ...interval, url, initUrl: new URL(`init.mp4?${new URLSearchParams(bounds).toString()}`, url) };
    });
}
