/** Reads and rewrites the gateway's video.m3u8 playlists. */
import { SECOND } from '../lib/time';

/** Video older than the recording lag budget is either stored or missing. */
const SETTLE_TIME_MS = 5 * SECOND;
const END_TAG = '#EXT-X-ENDLIST\n';

interface ParsedPlaylist {
  initUri: string;
  segmentUris: string[];
  /** The capture time of media time zero. */
  start: number;
  end: number;
}

export function parsePlaylist(text: string): ParsedPlaylist {
  const playlist: ParsedPlaylist = { initUri: '', segmentUris: [], start: 0, end: 0 };
  for (const line of text.split('\n')) {
    const [, tag, value = ''] = /^#([\w-]+):?(.*)$/.exec(line) ?? [];
    if (tag === 'EXT-X-MAP') playlist.initUri = value.split('"')[1] ?? '';
    else if (tag === 'EXTINF') playlist.end += parseFloat(value) * SECOND;
    else if (tag === 'EXT-X-PROGRAM-DATE-TIME') {
      playlist.end = Date.parse(value);
      playlist.start ||= playlist.end;
    } else if (!tag && line) playlist.segmentUris.push(line);
  }
  return playlist;
}

/**
 * The gateway ends every playlist at the newest stored frame. While requestedEnd is not yet recorded,
 * this removes the end tag, so that the player reloads the playlist and continues. It also withholds
 * the last media segment while that still grows, because a listed segment must never change.
 */
export function reopenPlaylist(
  text: string,
  requestedEnd: number,
  now: number,
): { text: string; hasWithheldSegment: boolean } {
  if (requestedEnd < now - SETTLE_TIME_MS) return { text, hasWithheldSegment: false };
  const hasWithheldSegment = parsePlaylist(text).end > now - SETTLE_TIME_MS;
  const length = text.lastIndexOf(hasWithheldSegment ? '#EXTINF' : END_TAG);
  return { text: text.slice(0, length).replace('PLAYLIST-TYPE:VOD', 'PLAYLIST-TYPE:EVENT'), hasWithheldSegment };
}
