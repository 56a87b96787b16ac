import Hls, {
  type ErrorData,
  type HlsConfig,
  type LoaderCallbacks,
  type LoaderConfiguration,
  type LoaderContext,
} from 'hls.js';
import { buildMediaUrl } from '../api/queries';
import { containsTime, type Interval } from '../lib/time';
import { getNow } from '../state/clock';
import { findMediaTime, type TimedFragment } from './media-time';
import { reopenPlaylist } from './playlist';

export interface SourceFailure {
  httpStatus?: number;
  message: string;
}

/** One playlist attached to a video element. After a failure it is replaced, never repaired. */
export class HlsSource {
  failure?: SourceFailure;
  /** True when video after the last fragment exists and will be listed soon. */
  hasWithheldSegment = false;
  private readonly hls: Hls;

  /** Without interval, the source is the live playlist. */
  constructor(
    video: HTMLVideoElement,
    camera: string,
    startTime: number,
    private readonly interval?: Interval,
  ) {
    this.hls = new Hls({
      autoStartLoad: false,
      // The segments are fragmented MP4, so there is nothing to transmux.
      enableWorker: false,
      lowLatencyMode: false,
      backBufferLength: 30,
      maxMaxBufferLength: 30,
      ...(interval && { pLoader: createRewritingLoader((text) => this.rewritePlaylist(text, interval)) }),
    });
    this.hls.on(Hls.Events.ERROR, (_, error) => {
      if (error.fatal || error.response?.code) this.failure ??= describeFailure(error);
    });
    // Of a live playlist's segments, only the first is certain to start with a keyframe.
    this.hls.once(Hls.Events.MANIFEST_PARSED, () =>
      this.hls.startLoad(findMediaTime(this.getFragments() ?? [], startTime) ?? 0),
    );
    this.hls.attachMedia(video);
    this.hls.loadSource(buildMediaUrl(camera, interval ? 'video.m3u8' : 'live.m3u8', interval));
  }

  canPlay(time: number, isLive: boolean): boolean {
    return this.interval ? !isLive && containsTime(this.interval, time) : isLive;
  }

  /** Returns undefined until the playlist is loaded. */
  getFragments(): TimedFragment[] | undefined {
    return this.hls.levels[0]?.details?.fragments;
  }

  close(): void {
    this.hls.destroy();
  }

  private rewritePlaylist(original: string, interval: Interval): string {
    const { text, hasWithheldSegment } = reopenPlaylist(original, interval.end, getNow());
    this.hasWithheldSegment = hasWithheldSegment;
    return text;
  }
}

function createRewritingLoader(rewriteText: (text: string) => string): HlsConfig['pLoader'] {
  return class extends Hls.DefaultConfig.loader {
    override load(context: LoaderContext, config: LoaderConfiguration, callbacks: LoaderCallbacks<LoaderContext>) {
      super.load(context, config, {
        ...callbacks,
        onSuccess: (response, ...rest) =>
          callbacks.onSuccess({ ...response, data: rewriteText(response.data as string) }, ...rest),
      });
    }
  } as HlsConfig['pLoader'];
}

function describeFailure({ response, details, type }: ErrorData): SourceFailure {
  const httpStatus = response?.code;
  if (httpStatus === 503)
    return { httpStatus, message: 'Its record nodes are unreachable, or the gateway is at its stream limit.' };
  if (httpStatus) return { httpStatus, message: `The gateway replied with HTTP status ${httpStatus}.` };
  if (/codec/i.test(details)) return { message: "This browser cannot decode the camera's codec. Use a link for VLC." };
  return {
    message: type === Hls.ErrorTypes.NETWORK_ERROR ? 'The gateway does not respond.' : `Decoding failed (${details}).`,
  };
}
