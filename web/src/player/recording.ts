import { describeError, fetchResponse, hasStatus } from '../api/http';
import { buildMediaUrl } from '../api/queries';
import { RECORDING_LAG_BUDGET_MS } from '../cluster/budgets';
import { createLimiter } from '../lib/async';
import { containsTime, hasOverlap, MINUTE, SECOND, type Interval } from '../lib/time';
import { getNow } from '../state/clock';
import { Clip } from './clip';
import type { StartType } from './open-gop-track';
import { addLeadIn, addOverlap, parsePlaylist, type MediaSegment } from './playlist';

/** The playlist's extent around the playhead. */
const PLAYLIST_EXTENT = { before: 30 * SECOND, after: 5 * MINUTE };
/** Used after status 503, which the gateway returns when any part of the interval is unavailable. */
const REDUCED_PLAYLIST_EXTENT = { before: 0, after: 10 * SECOND };
/** Used in turn after status 403, which the gateway returns when the camera left the user's sites and returned. */
const SINGLE_SITE_PLAYLIST_EXTENTS = [REDUCED_PLAYLIST_EXTENT, { before: 0, after: SECOND }, { before: 0, after: 40 }];
/** Checks of an absence are aligned to this duration, so that they share entries in the audit log. */
const ABSENCE_CHECK_MS = 10 * SECOND;
const PLAYLIST_RELOAD_INTERVAL_MS = 500;
export const RETRY_DELAY_MS = 2 * SECOND;
export const LOAD_TIMEOUT_MS = 15 * SECOND;
/** Bounds the difference between a frame's decode time, which playlists have, and its presentation time. */
const MAX_REORDER_MS = 500;

/** In state "pending", the video is being recorded and is not listed yet. */
export type Absence = { state: 'loading' | 'pending' | 'no_video' } | { state: 'failed'; message: string };

/** Returns true if the video is on its way. */
export const isWaiting = ({ state }: { state: string }) => state === 'loading' || state === 'pending';

interface Listing {
  window: Interval;
  segments: MediaSegment[];
  /** A time before this that is in no segment has no video, unless a capture node stores it late. */
  completeUntil: number;
}

interface Download {
  segment: MediaSegment;
  controller: AbortController;
  result: Clip | Absence;
  retryTime: number;
}

const getWindow = (time: number, { before, after } = PLAYLIST_EXTENT) => ({ start: time - before, end: time + after });

export const convertError = (error: unknown): Absence =>
  hasStatus(error, 404, 410) ? { state: 'no_video' } : { state: 'failed', message: describeError(error) };

/** Returns true if a part of interval is in none of segments, which do not overlap. */
const hasHole = (segments: MediaSegment[], { start, end }: Interval) =>
  segments.reduce((until, segment) => (containsTime(segment, until) ? segment.end : until), start) < end;

/** One camera's stored video around the playhead. Each segment loads and fails by itself. */
export class Recording {
  private listing?: Listing;
  private listingFailure?: Absence;
  private nextListingTime = 0;
  private nextHoleReloadTime = 0;
  /** That of the first clip that did not start with an IDR picture. */
  private startType: StartType = 'idr';
  private readonly downloads = new Map<string, Download>();
  private readonly lifetime = new AbortController();
  /** Over HTTP/1.1 a browser has six connections, and four cameras must leave one for an operator's action. */
  private readonly limitRequests = createLimiter(1);

  constructor(private readonly camera: string) {}

  /** Starts loading the video from time to time + lookAheadMs, and discards the rest. */
  loadAround(time: number, lookAheadMs: number): void {
    const needed = { start: time - MAX_REORDER_MS, end: time + lookAheadMs };
    const listing = this.getListing(time);
    const isOutdated =
      !listing ||
      listing.completeUntil < needed.end ||
      (performance.now() >= this.nextHoleReloadTime && hasHole(listing.segments, { start: time, end: needed.end }));
    if (isOutdated && performance.now() >= this.nextListingTime) void this.loadListing(time, needed.end);
    const segments = listing?.segments.filter((segment) => hasOverlap(segment, needed)) ?? [];
    for (const [key, download] of this.downloads) {
      const isListed = segments.some(({ url }) => url.href === key);
      // A clip whose segment has grown plays on while the longer one loads.
      if (isListed || (download.result instanceof Clip && hasOverlap(download.segment, needed))) continue;
      download.controller.abort();
      this.downloads.delete(key);
    }
    for (const segment of segments) {
      const isCovered = [...this.downloads.values()].some(
        (other) =>
          other.segment.start === segment.start && other.segment.end > needed.end && other.result instanceof Clip,
      );
      if (!isCovered && performance.now() >= (this.downloads.get(segment.url.href)?.retryTime ?? 0))
        void this.loadClip(segment);
    }
  }

  /** Returns the clip that has the frame at time, or the reason why there is none. */
  findClip(time: number): Clip | Absence {
    const listing = this.getListing(time);
    if (!listing) return this.listingFailure ?? { state: 'loading' };
    const index = listing.segments.findLastIndex(({ start }) => start <= time);
    const [previous, segment] = [listing.segments[index - 1], listing.segments[index]];
    const unlisted: Absence = this.listingFailure ?? { state: time < listing.completeUntil ? 'no_video' : 'pending' };
    // Past completeUntil, a clip can lack B-frames that show before its last frame.
    if (!segment || time >= Math.min(segment.end + MAX_REORDER_MS, listing.completeUntil)) return unlisted;
    const result = this.findSegmentClip(segment, time);
    // With B-frames, a segment's last frames show after the next segment's start, which is a decode time.
    if (previous?.end === segment.start && time < segment.start + MAX_REORDER_MS) {
      const earlier = this.findSegmentClip(previous, time);
      const changeTime = result instanceof Clip ? result.firstFrameTime : earlier instanceof Clip ? earlier.end : 0;
      if (time < changeTime && (earlier instanceof Clip || isWaiting(earlier))) return earlier;
    }
    if (!(result instanceof Clip)) return result;
    return time < Math.max(result.end, Math.min(segment.end, result.end + MAX_REORDER_MS)) ? result : unlisted;
  }

  /**
   * Returns a time at which the frame after (1) or before (-1) the one at time shows. It returns an Absence if there is
   * no frame at time, or if the next frame is on its way.
   */
  findAdjacentTime(time: number, direction: 1 | -1): number | Absence {
    const clip = this.findClip(time);
    if (!(clip instanceof Clip)) return clip;
    const index = clip.findFrameIndex(time);
    const segments = this.listing?.segments ?? [];
    if (direction < 0) {
      const hasPredecessor = segments.some(({ end }) => end === clip.start);
      return clip.frames[index - 1]?.time ?? (hasPredecessor ? clip.firstFrameTime : clip.start) - 1;
    }
    const nextTime = clip.frames[index + 1]?.time;
    const end = segments.find(({ start }) => start === clip.start)?.end;
    const successor = nextTime === undefined ? segments.find(({ start }) => start === end) : undefined;
    const target = nextTime ?? Math.ceil(clip.end);
    const next = successor ? this.findSegmentClip(successor, target) : this.findClip(target);
    if (!(next instanceof Clip)) return isWaiting(next) ? next : target;
    const shownTime = clip.frames[index]?.time ?? time;
    return next.frames.find((frame) => frame.time > shownTime)?.time ?? target;
  }

  close(): void {
    this.lifetime.abort();
  }

  /** Prefers a shorter clip that was listed earlier, as long as it has every frame up to time. */
  private findSegmentClip(segment: MediaSegment, time: number): Clip | Absence {
    for (const { segment: loaded, result } of this.downloads.values()) {
      if (loaded.start === segment.start && result instanceof Clip && time < loaded.end) return result;
    }
    return this.downloads.get(segment.url.href)?.result ?? { state: 'loading' };
  }

  private getListing(time: number): Listing | undefined {
    return this.listing && containsTime(this.listing.window, time) ? this.listing : undefined;
  }

  private async loadListing(time: number, neededUntil: number): Promise<void> {
    this.nextListingTime = Infinity;
    const current = this.getListing(time);
    // Reloads of one window share one entry in the audit log.
    const isReload = current && (current.completeUntil < current.window.end || neededUntil <= current.window.end);
    try {
      const listing = await this.fetchReducibleListing(isReload ? current.window : getWindow(time), time);
      this.listingFailure = await this.checkAbsence(listing, time);
      this.listing = listing;
    } catch (error) {
      this.listingFailure = convertError(error);
    }
    this.nextListingTime = performance.now() + (this.listingFailure ? RETRY_DELAY_MS : PLAYLIST_RELOAD_INTERVAL_MS);
    this.nextHoleReloadTime = performance.now() + RETRY_DELAY_MS;
  }

  /** Lists window or, if the gateway refuses that, a smaller one from time. */
  private async fetchReducibleListing(window: Interval, time: number): Promise<Listing> {
    let reply = this.fetchListing(window);
    for (const extent of SINGLE_SITE_PLAYLIST_EXTENTS) {
      reply = reply.catch((error: unknown) => {
        if (!hasStatus(error, 403) && !(hasStatus(error, 503) && extent === REDUCED_PLAYLIST_EXTENT)) throw error;
        return this.fetchListing(getWindow(time, extent));
      });
    }
    return reply;
  }

  /**
   * Returns a failure if listing lacks the video at time because that is not stored yet. The gateway omits such video
   * from a window that ends in the future, and returns status 503 for one that ends in the past.
   */
  private async checkAbsence(listing: Listing, time: number): Promise<Absence | undefined> {
    const { window, segments, completeUntil } = listing;
    if (completeUntil === window.end || time >= completeUntil || segments.some((item) => containsTime(item, time)))
      return undefined;
    const end = Math.floor(Math.min(time + ABSENCE_CHECK_MS, completeUntil) / ABSENCE_CHECK_MS) * ABSENCE_CHECK_MS;
    return this.fetchListing({ start: end - ABSENCE_CHECK_MS, end }).then(
      () => undefined,
      (error: unknown) => (hasStatus(error, 403) ? undefined : convertError(error)),
    );
  }

  private async fetchListing(window: Interval): Promise<Listing> {
    const settledUntil = getNow() - RECORDING_LAG_BUDGET_MS;
    const url = new URL(buildMediaUrl(this.camera, 'video.m3u8', window), location.href);
    const text = await this.limitRequests(() => this.fetchBlob(url)).then(
      (body) => body.text(),
      (error: unknown) => {
        if (!hasStatus(error, 404, 410)) throw error;
        return '';
      },
    );
    const segments = this.extendSegments(parsePlaylist(text, url.href));
    return { window, segments, completeUntil: Math.min(window.end, Math.max(settledUntil, segments.at(-1)?.end ?? 0)) };
  }

  /** During a retry the failure stays, so a broken camera neither flickers nor blocks the others. */
  private async loadClip(segment: MediaSegment): Promise<void> {
    const result = this.downloads.get(segment.url.href)?.result ?? { state: 'loading' };
    const download: Download = { segment, controller: new AbortController(), result, retryTime: Infinity };
    this.downloads.set(segment.url.href, download);
    const { signal } = download.controller;
    try {
      const parts = await this.limitRequests(async () => [
        await this.fetchBlob(segment.initUrl, signal),
        await this.fetchBlob(segment.url, signal),
      ]);
      const clip = await Clip.parseFile(await new Blob(parts).arrayBuffer(), segment);
      if (clip.startType !== 'idr' && this.startType === 'idr') this.reloadClips(clip.startType);
      else download.result = clip;
    } catch (error) {
      download.result = convertError(error);
      download.retryTime = performance.now() + RETRY_DELAY_MS;
    }
  }

  /** Adds the video of its neighbors that each segment needs. */
  private extendSegments(segments: MediaSegment[]): MediaSegment[] {
    if (this.startType === 'idr') return segments;
    return this.startType === 'refresh' ? addLeadIn(segments) : addOverlap(segments, MAX_REORDER_MS);
  }

  private reloadClips(startType: StartType): void {
    this.startType = startType;
    if (this.listing) this.listing = { ...this.listing, segments: this.extendSegments(this.listing.segments) };
    for (const { controller } of this.downloads.values()) controller.abort();
    this.downloads.clear();
  }

  private async fetchBlob(url: URL, ...cancellations: AbortSignal[]): Promise<Blob> {
    const signal = AbortSignal.any([this.lifetime.signal, AbortSignal.timeout(LOAD_TIMEOUT_MS), ...cancellations]);
    return (await fetchResponse(url, { signal })).blob();
  }
}
