import { expect, test } from 'vitest';
import { Playhead } from './playhead';

const getPosition = (playhead: Playhead) => [playhead.time.value, playhead.isLive.value];

test('live follows the clock, and a pause resumes where it stopped', () => {
  let now = 100_000;
  const playhead = new Playhead(() => now);
  now = 200_000;
  playhead.advanceTo(playhead.computeNextTime(100));
  expect(getPosition(playhead)).toEqual([200_000, true]);

  playhead.setPaused(true);
  now = 300_000;
  playhead.advanceTo(playhead.computeNextTime(100));
  playhead.setPaused(false);
  playhead.advanceTo(playhead.computeNextTime(100));
  expect(getPosition(playhead)).toEqual([200_100, false]);
});

test('fast playback becomes live at normal speed when it reaches the present', () => {
  const playhead = new Playhead(() => 100_000);
  playhead.seekTo(77_000);
  playhead.speed.value = 8;
  playhead.advanceTo(playhead.computeNextTime(1000));
  expect(getPosition(playhead)).toEqual([85_000, false]);
  playhead.advanceTo(playhead.computeNextTime(1000));
  expect([...getPosition(playhead), playhead.speed.value]).toEqual([100_000, true, 1]);
});
