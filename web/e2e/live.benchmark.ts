/** Measures live view beside MediaMTX's WebRTC, by the clock that the simulator draws into each picture. */
import { writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import type { Page } from 'playwright-core';
import { afterAll, beforeAll, describe, test } from 'vitest';
import { SECOND } from '../src/lib/time';
import { buildCameraLink, buildWallLink } from '../src/state/router';
import { goToFragment, openPage, waitForPlayback } from './browser';
import { findFreeAddress, TestCluster } from './cluster';

const WALL_IDS = Array.from({ length: 16 }, (_, index) => `wall-${index}`);
const SUBSTREAM = { bitrate_mbps: 1, height: 360 };
const CAMERAS = [
  ...WALL_IDS.map((id) => ({ id })),
  { id: 'gop-1s', main: { bitrate_mbps: 4, height: 1080 } },
  { id: 'gop-10s', main: { bitrate_mbps: 4, height: 1080, gop: '10s' } },
];
const VIEWS = [
  { name: '1080p, 1 s GOP', ids: ['gop-1s'], stream: 'main', gopMs: SECOND },
  { name: '1080p, 10 s GOP', ids: ['gop-10s'], stream: 'main', gopMs: 10 * SECOND },
  { name: '16 × 360p', ids: WALL_IDS, stream: 'sub', gopMs: SECOND },
];
const OPENING_COUNT = 5;
/** An opening that takes longer is recorded with this duration. */
const OPENING_TIMEOUT_MS = 11_000;
const SAMPLING_DURATION_MS = 9000;
/** WebRTC over loopback, without multicast DNS. */
const CHROMIUM_FLAGS = ['--allow-loopback-in-peer-connection', '--disable-features=WebRtcHideLocalIpsWithMdns'];

const mediaMtxAddress = await findFreeAddress();
const results: Record<string, object> = {};
const cluster = new TestCluster();
beforeAll(async () => {
  await cluster.startNodes('--disk-quota=4GB');
  await cluster.startSimulator(CAMERAS, { main: { bitrate_mbps: 0.2 }, sub: SUBSTREAM });
  startMediaMtx();
  await cluster.admitCameras(CAMERAS.map(({ id }) => ({ id })));
});
afterAll(async () => {
  console.table(results);
  await cluster.close();
});

function startMediaMtx(): void {
  const paths = VIEWS.flatMap(({ ids, stream }) =>
    ids.map((id) => [id, { source: cluster.getStreamUrl(id, stream), rtspTransport: 'tcp' }] as const),
  );
  const config = {
    ...Object.fromEntries(['rtsp', 'rtmp', 'hls', 'srt', 'webrtcIPsFromInterfaces'].map((key) => [key, false])),
    webrtcAddress: mediaMtxAddress,
    webrtcLocalUDPAddress: mediaMtxAddress,
    webrtcAdditionalHosts: ['127.0.0.1'],
    paths: Object.fromEntries(paths),
  };
  const configPath = join(cluster.directory, 'mediamtx.yml');
  writeFileSync(configPath, JSON.stringify(config, null, 1));
  cluster.startProcess('mediamtx', configPath);
}

function recordSamples(name: string, samples: number[]): void {
  const sorted = samples.map(Math.round).sort((first, second) => first - second);
  const getQuantile = (share: number) => sorted[Math.ceil(share * sorted.length) - 1];
  results[name] = { count: sorted.length, p50: getQuantile(0.5), p99: getQuantile(0.99), max: sorted.at(-1) };
}

/** Returns the times from the navigation until every canvas has any picture, and until each has a current one. */
function measureOpening(page: Page, fragment: string, count: number): Promise<number[]> {
  return page.evaluate(
    async ([target, expectedCount, timeoutMs]) => {
      const startTime = performance.now();
      location.assign(target);
      const durations: number[] = [];
      for (const maxAgeMs of [Infinity, 500]) {
        const isShown = (canvas: HTMLCanvasElement) => Date.now() - Number(canvas.dataset.captureTime) < maxAgeMs;
        while (
          [...document.querySelectorAll('canvas')].filter(isShown).length < expectedCount &&
          performance.now() - startTime < timeoutMs
        )
          await new Promise(requestAnimationFrame);
        durations.push(performance.now() - startTime);
      }
      return durations;
    },
    [fragment, count, OPENING_TIMEOUT_MS] as const,
  );
}

/**
 * Returns how long after each full second a picture shows that second. It includes the wait for the camera's next
 * frame, up to 40 ms. A delay above one second would alias, so a canvas's own capture time is a lower bound.
 */
function measureLatencies(page: Page): Promise<number[]> {
  return page.evaluate(async (durationMs) => {
    const pictures = [...document.querySelectorAll<HTMLCanvasElement | HTMLVideoElement>('canvas, video')];
    const strip = new OffscreenCanvas(16, 16 * pictures.length).getContext('2d', { willReadFrequently: true });
    const latencies: number[] = [];
    const digits: string[] = [];
    const seconds: number[] = [];
    for (const endTime = Date.now() + durationMs; strip && Date.now() < endTime;) {
      await new Promise((resolve) => requestAnimationFrame(() => setTimeout(resolve)));
      for (const [index, picture] of pictures.entries()) {
        // Reading pixels costs as much as drawing them, so a picture is read only until its digit has changed.
        const captureTime = Number(picture.dataset.captureTime ?? Date.now());
        const second = Math.floor(captureTime / 1000);
        if (second === seconds[index]) continue;
        strip.drawImage(picture, 112, 0, 16, 16, 0, 16 * index, 16, 16);
        const digit = strip
          .getImageData(0, 16 * index, 16, 16)
          .data.map((value) => value >> 7)
          .join('');
        if (digits[index] && digits[index] !== digit && Date.now() > endTime - durationMs + 1000)
          latencies.push(Math.max(Date.now() % 1000, Date.now() - captureTime));
        if (digits[index] !== digit) seconds[index] = second;
        digits[index] = digit;
      }
    }
    return latencies;
  }, SAMPLING_DURATION_MS);
}

/** Calls open at evenly spaced phases of a GOP, each time after close. */
async function openAtEachPhase<Result>(
  gopMs: number,
  close: () => Promise<unknown>,
  open: () => Promise<Result>,
): Promise<Result[]> {
  const phases = Array.from({ length: OPENING_COUNT }, (_, index) => (index * gopMs) / OPENING_COUNT);
  const openings: Result[] = [];
  while (phases.length > 0) {
    await close();
    await sleep(SECOND); // lets the server drop its copy of the stream
    const currentPhase = Date.now() % gopMs;
    const getDelay = (phase = 0) => (phase - currentPhase + gopMs) % gopMs;
    await sleep(getDelay(phases.sort((first, second) => getDelay(first) - getDelay(second)).shift()));
    openings.push(await open());
  }
  return openings;
}

/** Plays MediaMTX's paths over WebRTC with Chromium's defaults, and returns the time until each has a picture. */
function measureWebRtcOpening(page: Page, ids: string[]): Promise<number> {
  return page.evaluate(async (paths) => {
    const startTime = performance.now();
    await Promise.all(
      paths.map(async (path) => {
        const video = document.body.appendChild(document.createElement('video'));
        Object.assign(video, { autoplay: true, muted: true, width: 1400 / Math.sqrt(paths.length) });
        const connection = new RTCPeerConnection();
        video.srcObject = new MediaStream([
          connection.addTransceiver('video', { direction: 'recvonly' }).receiver.track,
        ]);
        const offer = await connection.createOffer();
        await connection.setLocalDescription(offer);
        const response = await fetch(`/${path}/whep`, {
          method: 'POST',
          headers: { 'Content-Type': 'application/sdp' },
          body: offer.sdp,
        });
        await connection.setRemoteDescription({ type: 'answer', sdp: await response.text() });
        await new Promise((resolve) => video.requestVideoFrameCallback(resolve));
      }),
    );
    return performance.now() - startTime;
  }, ids);
}

describe.each(VIEWS)('$name', ({ name, ids, stream, gopMs }) => {
  test('faircam', async () => {
    const page = await openPage(cluster.signInLink, CHROMIUM_FLAGS);
    await page.getByText('Feed live').waitFor();
    const fragment = stream === 'sub' ? buildWallLink(ids) : buildCameraLink(ids);
    const openings = await openAtEachPhase(
      gopMs,
      () => goToFragment(page, '#/holds'),
      () => measureOpening(page, fragment, ids.length),
    );
    recordSamples(
      `${name}: first picture, ms`,
      openings.map(([first = NaN]) => first),
    );
    recordSamples(
      `${name}: current picture, ms`,
      openings.map(([, current = NaN]) => current),
    );
    await waitForPlayback(page, ids.length);
    recordSamples(`${name}: capture to screen, ms`, await measureLatencies(page));
  });

  test('MediaMTX', async () => {
    // Any document of MediaMTX's origin will do; its own player would open a second connection.
    const page = await openPage(`http://${mediaMtxAddress}/${ids[0] ?? ''}/reader.js`, CHROMIUM_FLAGS);
    const openings = await openAtEachPhase(
      gopMs,
      () => page.reload().then(() => page.evaluate(() => document.body.replaceChildren())),
      () => measureWebRtcOpening(page, ids),
    );
    recordSamples(`${name}, MediaMTX: first picture, ms`, openings);
    await sleep(2 * SECOND); // lets the jitter buffer settle
    recordSamples(`${name}, MediaMTX: capture to screen, ms`, await measureLatencies(page));
  });
});
