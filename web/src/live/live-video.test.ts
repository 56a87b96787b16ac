import { expect, test, vi } from 'vitest';
import { FRAME_AGE_BUDGET_MS } from '../cluster/budgets';
import { MINUTE } from '../lib/time';
import { Picture } from '../player/picture';
import { LiveVideo } from './live-video';

vi.mock('./live-socket', () => ({ subscribeToLiveVideo: () => vi.fn() }));

test.each([-MINUTE, MINUTE])('without new frames, a picture dated %i ms from now is covered', (offset) => {
  vi.useFakeTimers();
  const picture = new Picture({} as HTMLCanvasElement);
  picture.time = Date.now() + offset;
  const video = new LiveVideo(picture, 'north-1', 'sub');
  expect(video.getStatus().state).toBe('still');
  vi.advanceTimersByTime(FRAME_AGE_BUDGET_MS);
  expect(video.getStatus().state).toBe('no_video');
});
