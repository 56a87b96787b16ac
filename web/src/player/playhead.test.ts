import { expect, test } from 'vitest';
import { LIVE_DELAY_MS, Playhead } from './playhead';

const getPosition = (playhead: Playhead) => [playhead.time.value, playhead.isLive.value];

test('live follows the clock, and a pause resumes where it stopped', () => {
  let now = 100_000;
  const playhead = new Playhead(() => now);
  now = 200_000;
  playhead.advanceTime(100);
  expect(getPosition(playhead)).toEqual([200_000 - LIVE_DELAY_MS, true]);

  playhead.setPaused(true);
  now = 300_000;
  playhead.advanceTime(100);
  playhead.setPaused(false);
  playhead.advanceTime(100);
  expect(getPosition(playhead)).toEqual([200_100 - LIVE_DELAY_MS, false]);
});

test('fast playback becomes live at normal speed when it reaches the present', () => {
  const playhead = new Playhead(() => 100_000);
  playhead.seekTo(77_000);
  playhead.speed.value = 8;
  playhead.advanceTime(1000);
  expect(getPosition(playhead)).toEqual([85_000, false]);
  playhead.advanceTime(1000);
  expect([...getPosition(playhead), playhead.speed.value]).toEqual([100_000 - LIVE_DELAY_MS, true, 1]);
});
