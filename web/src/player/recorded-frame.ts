import { fetchResponse } from '../api/http';
import { buildMediaUrl } from '../api/queries';
import { SECOND } from '../lib/time';
import { parsePlaylist } from './playlist';

const MAX_IMAGE_WIDTH = 960;
/** Covers the frames that a B-frame at the requested time refers to. */
const REORDER_MARGIN_MS = 200;

/** Decodes the recorded frame at the given capture time in the browser, and returns it as a JPEG. */
export async function decodeRecordedFrame(camera: string, time: number, signal: AbortSignal): Promise<Blob> {
  const response = await fetchResponse(
    buildMediaUrl(camera, 'video.m3u8', { start: time, end: time + REORDER_MARGIN_MS }),
    { signal },
  );
  const playlist = parsePlaylist(await response.text());
  if (playlist.end <= time) throw new Error('the frame is not recorded');
  const parts: Blob[] = [];
  for (const uri of [playlist.initUri, ...playlist.segmentUris]) {
    parts.push(await (await fetchResponse(new URL(uri, response.url), { signal })).blob());
  }
  return decodeFrame(new Blob(parts, { type: 'video/mp4' }), (time - playlist.start) / SECOND, signal);
}

async function decodeFrame(file: Blob, mediaTime: number, signal: AbortSignal): Promise<Blob> {
  const video = document.createElement('video');
  video.preload = 'auto';
  video.src = URL.createObjectURL(file);
  try {
    await waitForEvent(video, 'loadeddata', signal);
    video.currentTime = mediaTime;
    await waitForEvent(video, 'seeked', signal);
    const scale = Math.min(1, MAX_IMAGE_WIDTH / video.videoWidth);
    const canvas = new OffscreenCanvas(video.videoWidth * scale, video.videoHeight * scale);
    canvas.getContext('2d')?.drawImage(video, 0, 0, canvas.width, canvas.height);
    return await canvas.convertToBlob({ type: 'image/jpeg', quality: 0.85 });
  } finally {
    URL.revokeObjectURL(video.src);
    video.removeAttribute('src');
    video.load(); // releases the decoder
  }
}

function waitForEvent(video: HTMLVideoElement, type: string, signal: AbortSignal): Promise<unknown> {
  signal.throwIfAborted();
  return new Promise((resolve, reject) => {
    video.addEventListener(type, resolve);
    video.addEventListener('error', () => reject(new Error('this browser cannot decode the video')));
    signal.addEventListener('abort', () => reject(new Error('decoding timed out')));
  });
}
