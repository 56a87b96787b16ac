import { writeFileSync } from 'node:fs';
import { join } from 'node:path';
import type { Page } from 'playwright-core';
import { afterAll, beforeAll, expect, test, vi } from 'vitest';
import type { Camera } from '../src/api/types';
import { SECOND } from '../src/lib/time';
import { buildCameraLink } from '../src/state/router';
import { goToFragment, openPage, readPictureTimes, stepFrame } from './browser';
import { findFreeAddress, TestCluster } from './cluster';
import { expectStoredSteps, isSameSequence } from './stored-frames';

/** With open-gop=1, only the stream's first keyframe is an IDR picture. With keyint=26, the others have a leading frame. */
const ENCODER_SETTINGS: Record<string, string> = {
  'closed-gop': 'keyint=25:open-gop=0',
  'open-gop': 'keyint=25:open-gop=1',
  'leading-frames': 'keyint=26:open-gop=1',
  'intra-refresh': 'keyint=25:intra-refresh=1:bframes=0:ref=1',
};
const IDS = Object.keys(ENCODER_SETTINGS);

/** The filter keeps the blue-difference channel at 64 or below, so no pixel of the source is gray. */
const buildEncoderCommand = (id: string, address: string) =>
  'ffmpeg -v error -re -f lavfi -i testsrc2=size=320x180:rate=25 -vf lutyuv=u=val/4 -c:v libx264 -threads 1 ' +
  `-x264-params scenecut=0:b-adapt=0:rc-lookahead=5:${ENCODER_SETTINGS[id] ?? ''} ` +
  `-f rtsp -rtsp_transport tcp rtsp://${address}/${id}`;

const cluster = new TestCluster();
beforeAll(async () => {
  await cluster.startNodes('--disk-quota=2GB', '--control=1');
  const [address, configPath] = [await findFreeAddress(), join(cluster.directory, 'mediamtx.yml')];
  const paths = Object.fromEntries(
    IDS.map((id) => [id, { runOnInit: buildEncoderCommand(id, address), runOnInitRestart: true }]),
  );
  const protocols = { rtspTransports: ['tcp'], rtmp: false, hls: false, webrtc: false, srt: false };
  writeFileSync(configPath, JSON.stringify({ rtspAddress: address, ...protocols, paths }));
  cluster.startProcess('mediamtx', configPath);
  await cluster.startSimulator(
    IDS.map((id) => ({ id })),
    { sub: { bitrate_mbps: 0.1 } },
  );
  await cluster.admitCameras(IDS.map((id) => ({ id, main_url: `rtsp://${address}/${id}` })));
});
afterAll(() => cluster.close());

/** Opens a player that is paused at time, once durationMs of video follow that. */
async function openPausedPlayer(id: string, time: number, durationMs: number) {
  const readEnd = async () =>
    Date.parse((await cluster.requestJson<Camera>('GET', `/cameras/${id}`)).acknowledged_until ?? '');
  await vi.waitUntil(async () => (await readEnd()) > time + durationMs, { timeout: 60 * SECOND, interval: 200 });
  const page = await openPage(cluster.signInLink);
  await page.getByText('Feed live').waitFor();
  await goToFragment(page, buildCameraLink([id], time, true));
  return page;
}

/** Returns the state of a player that is paused at time, after its decoder has finished. */
async function readDecodeResult(id: string, time: number): Promise<string | undefined> {
  const page = await openPausedPlayer(id, time, SECOND);
  const tile = page
    .locator('.video-tile[data-state=ready]')
    .or(page.locator('.video-tile', { hasText: 'The browser cannot decode this part.' }));
  return (await tile.getAttribute('data-state')) ?? undefined;
}

test('the player shows H.264 that follows a keyframe of an open GOP', async () => {
  const time = Date.now() + 4 * SECOND; // after the media segment that can have the IDR picture
  expect(await readDecodeResult('closed-gop', time)).toBe('ready');
  // Whether Chromium needs the conversion depends on a keyframe's frame_num, so three media segments are read.
  const states: (string | undefined)[] = [];
  for (const offset of [0, 2, 4]) states.push(await readDecodeResult('open-gop', time + offset * SECOND));
  expect(states).toEqual(['ready', 'ready', 'ready']);
});

/** The part of a picture that a decoder's first refresh cycle has not reached is gray. */
const measureGrayShare = (page: Page) =>
  page
    .locator('.video-tile canvas')
    .first()
    .evaluate((canvas: HTMLCanvasElement) => {
      const context = new OffscreenCanvas(canvas.width, canvas.height).getContext('2d');
      context?.drawImage(canvas, 0, 0);
      const bytes = context?.getImageData(0, 0, canvas.width, canvas.height).data ?? new Uint8ClampedArray();
      const isGray = (offset: number) => bytes.subarray(offset, offset + 3).every((value) => Math.abs(value - 130) < 6);
      return bytes.filter((_, offset) => offset % 4 === 0 && isGray(offset)).length / (bytes.length / 4);
    });

test.each(['leading-frames', 'intra-refresh'])(
  'a step through %s is one complete frame, also between media segments',
  async (id) => {
    const [frameDuration, stepCount] = [40, 110];
    const start = Date.now() + 4 * SECOND;
    const page = await openPausedPlayer(id, start, 8 * SECOND);
    await expect.poll(() => readPictureTimes(page)).toHaveLength(1);
    const takeSteps = async (key: string) => {
      const steps: number[] = [];
      for (let index = 0; index < stepCount; index++) {
        steps.push(await stepFrame(page, key));
        expect(await measureGrayShare(page)).toBe(0);
      }
      return steps;
    };
    const forward = await takeSteps('.');
    const backward = (await takeSteps(',')).map((step) => -step).reverse();
    await expectStoredSteps(cluster, id, start, id === 'leading-frames' ? 26 : 25, forward);
    expect(isSameSequence(forward, backward), JSON.stringify({ forward, backward })).toBe(true);
    expect(Math.min(...forward)).toBeGreaterThanOrEqual(id === 'intra-refresh' ? frameDuration / 2 - 1 : 2);
  },
);

test.each(['open-gop', 'intra-refresh'])('live view shows H.264 with %s', async (id) => {
  const page = await openPage(cluster.signInLink);
  await page.getByText('Feed live').waitFor();
  await goToFragment(page, buildCameraLink([id]));
  await page.locator('.video-tile[data-state=ready]').waitFor();
  const times = new Set<number | undefined>();
  await expect
    .poll(async () => times.add((await readPictureTimes(page))[0]).size, { interval: 20 })
    .toBeGreaterThan(50);
});
