/** Reads the gateway's video.m3u8 playlists. */
import { parseInterval, type Interval } from '../lib/time';

/** Video from a keyframe, without a gap. The last segment of a playlist can be longer in a later one. */
export interface MediaSegment extends Interval {
  /** Its media time zero is start. */
  url: URL;
  initUrl: URL;
  /** Is set if url has video of the next segment, which starts at this time. */
  overlapStart?: number;
  /** Is set if url begins with the previous segment, which starts at this time. That is then its media time zero. */
  leadInStart?: number;
}

/**
 * Adds the first overlapMs of its successor to the URL of each segment. The leading frames of an open GOP follow its
 * keyframe in decode order, and only a decoder that has the previous GOP can show them.
 */
export function addOverlap(segments: MediaSegment[], overlapMs: number): MediaSegment[] {
  return segments.map((segment, index) => {
    const successor = segments[index + 1];
    if (successor?.start !== segment.end) return segment;
    const url = new URL(segment.url);
    url.searchParams.set('end', new Date(Math.min(segment.end + overlapMs, successor.end)).toISOString());
    return { ...segment, url, overlapStart: segment.end };
  });
}

/** Adds its predecessor to the URL of each segment. With intra refresh, pictures are complete only after a whole cycle. */
export function addLeadIn(segments: MediaSegment[]): MediaSegment[] {
  return segments.map((segment, index) => {
    const predecessor = segments[index - 1];
    if (predecessor?.end !== segment.start) return segment;
    const url = new URL(predecessor.url);
    url.searchParams.set('end', segment.url.searchParams.get('end') ?? '');
    return { ...segment, url, initUrl: predecessor.initUrl, leadInStart: predecessor.start };
  });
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
