import { buildUrl, encodePath } from '../api/http';
import { fetchClip } from './keyframes';

const MAX_IMAGE_WIDTH = 960;

/** Decodes the recorded frame of an alert at the given capture time in the browser, and returns it as a JPEG. */
export async function decodeRecordedFrame(alertId: string, time: number, signal: AbortSignal): Promise<Blob> {
  const clip = await fetchClip(buildUrl(encodePath`/alerts/${alertId}/frame.mp4`), signal);
  if (clip.end <= time) throw new Error('The frame is not recorded.');
  const sample = await clip.decodeFrame(clip.findFrameIndex(time)).finally(() => clip.releaseDecoder());
  const scale = Math.min(1, MAX_IMAGE_WIDTH / sample.displayWidth);
  const canvas = new OffscreenCanvas(sample.displayWidth * scale, sample.displayHeight * scale);
  canvas.getContext('2d')?.drawImage(sample.toCanvasImageSource(), 0, 0, canvas.width, canvas.height);
  sample.close();
  return canvas.convertToBlob({ type: 'image/jpeg', quality: 0.85 });
}
