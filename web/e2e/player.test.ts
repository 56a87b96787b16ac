import type { Page as BrowserPage } from 'playwright-core';
import { afterAll, beforeAll, expect, test, vi } from 'vitest';
import type { Camera, Gap, Page } from '../src/api/types';
import { DAY, parseInterval, SECOND } from '../src/lib/time';
import { buildCameraLink } from '../src/state/router';
import {
  getButton,
  goToFragment,
  measurePictureOffsets,
  openPage,
  readPictureTimes,
  readPlayheadTime,
  stepFrame,
  submitDialog,
  waitForPlayback,
} from './browser';
import { TestCluster } from './cluster';
import { expectStoredSteps, isSameSequence } from './stored-frames';

/** The simulator draws the time into a picture of this height or more. */
const STREAM = { bitrate_mbps: 0.5, height: 360 };
const CAMERAS = [
  { id: 'fps-10', main: { ...STREAM, fps: 10 } },
  { id: 'fps-50', main: { ...STREAM, fps: 50, height: 720, bitrate_mbps: 2 } },
  { id: 'b-frames', main: { ...STREAM, b_frames: true } },
  { id: 'long-gop', main: { ...STREAM, gop: '10s' } },
];
const IDS = CAMERAS.map(({ id }) => id);
/** The drawn time changes at a P-frame, and a frame shows for up to 100 ms. */
const CLOCK_TOLERANCE_MS = 300;

const cluster = new TestCluster();
let startTime = 0;
beforeAll(async () => {
  await cluster.startNodes('--disk-quota=2GB', '--control=1');
  await cluster.startSimulator(CAMERAS, { sub: { bitrate_mbps: 0.1 } });
  await cluster.admitCameras(IDS.map((id) => ({ id })));
  startTime = Date.now();
  await waitForVideo('long-gop', startTime + 2 * SECOND);
});
afterAll(() => cluster.close());

async function waitForVideo(id: string, time: number): Promise<void> {
  const readEnd = async () =>
    Date.parse((await cluster.requestJson<Camera>('GET', `/cameras/${id}`)).acknowledged_until ?? '');
  await vi.waitUntil(async () => (await readEnd()) > time, { timeout: 60 * SECOND, interval: 200 });
}

async function openPlayer(ids: string[], time?: number, isPaused = false): Promise<BrowserPage> {
  const page = await openPage(cluster.signInLink);
  await page.getByText('Feed live').waitFor();
  await goToFragment(page, buildCameraLink(ids, time, isPaused));
  await expect.poll(() => readPictureTimes(page)).toHaveLength(ids.length);
  return page;
}

async function expectPicturesAtPlayhead(page: BrowserPage): Promise<void> {
  for (const offset of await measurePictureOffsets(page)) {
    expect(offset).toBeGreaterThan(-CLOCK_TOLERANCE_MS);
    expect(offset).toBeLessThan(SECOND + CLOCK_TOLERANCE_MS);
  }
}

test.each([
  ['fps-10', 100],
  ['fps-50', 20],
  ['b-frames', 40],
])('a step on %s is one frame of %i ms', async (id, frameDuration) => {
  await waitForVideo(id, startTime + 4 * SECOND);
  const page = await openPlayer([id], startTime, true);
  // The steps of 2.5 s cross a boundary between media segments, wherever they start.
  const count = (2.5 * SECOND) / frameDuration;
  const [forward, backward]: [number[], number[]] = [[], []];
  for (let index = 0; index < count; index++) forward.push(await stepFrame(page, '.'));
  for (let index = 0; index < count; index++) backward.unshift(-(await stepFrame(page, ',')));
  await expectStoredSteps(cluster, id, startTime, SECOND / frameDuration, forward);
  expect(isSameSequence(forward, backward), JSON.stringify({ forward, backward })).toBe(true);
  await expectPicturesAtPlayhead(page);
});

test('a step into a segment that is still loading is one frame', async () => {
  await waitForVideo('b-frames', startTime + 5 * SECOND);
  const page = await openPage(cluster.signInLink);
  await page.route('**/hls/segment.m4s*', async (route) => {
    await new Promise((resolve) => setTimeout(resolve, 2 * SECOND));
    await route.continue();
  });
  await page.getByText('Feed live').waitFor();
  await goToFragment(page, buildCameraLink(['b-frames'], startTime + SECOND, true));
  await expect.poll(() => readPictureTimes(page)).toHaveLength(1);
  const steps: number[] = [];
  for (let index = 0; index < 63; index++) {
    steps.push(await stepFrame(page, '.'));
    await expectPicturesAtPlayhead(page);
  }
  await expectStoredSteps(cluster, 'b-frames', startTime + SECOND, 25, steps);
});

test('playing into a gap leaves the last frame before it', async () => {
  await cluster.injectCameraFault('disconnect', ['b-frames'], 2);
  const findGap = async () =>
    (await cluster.requestJson<Page<Gap>>('GET', '/cameras/b-frames/gaps')).items.find(
      (gap) => gap.end && Date.parse(gap.start) > startTime,
    );
  const waitForGap = async () => parseInterval(await vi.waitUntil(findGap, { timeout: 30 * SECOND, interval: 200 }));
  await waitForVideo('b-frames', (await waitForGap()).end + SECOND);
  // A gap's start is final once the video after it is acknowledged.
  const gap = await waitForGap();
  const page = await openPlayer(['b-frames'], gap.start - 300, true);
  // The page reads the time itself, because the gap can end before a slow test gets a reply.
  const recorder = await page.locator('.video-tile').evaluateHandle((tile: HTMLElement) => ({
    timeInGap: new Promise<number>((resolve) =>
      new MutationObserver(() => {
        if (tile.dataset.state === 'no_video') resolve(Number(tile.querySelector('canvas')?.dataset.captureTime));
      }).observe(tile, { attributeFilter: ['data-state'] }),
    ),
  }));
  await page.keyboard.press(' ');
  const shownTime = await recorder.evaluate(({ timeInGap }) => timeInGap);
  expect(Math.abs(shownTime - gap.start)).toBeLessThan(CLOCK_TOLERANCE_MS);
  await goToFragment(page, buildCameraLink(['b-frames'], gap.start - 1, true));
  await expect.poll(() => readPictureTimes(page)).toEqual([expect.closeTo(gap.start, -3)]);
  await expectPicturesAtPlayhead(page);
});

test('a missing segment ahead of the playhead costs no earlier frame', async () => {
  const page = await openPage(cluster.signInLink);
  const expiryTime = startTime + 2 * SECOND;
  let missingTime = Infinity;
  await page.route('**/hls/*', (route) => {
    const start = Date.parse(new URL(route.request().url()).searchParams.get('start') ?? '');
    if (start < expiryTime) return route.continue();
    missingTime = Math.min(missingTime, start);
    return route.fulfill({ status: 404, json: {} });
  });
  await page.getByText('Feed live').waitFor();
  await goToFragment(page, buildCameraLink(['fps-50'], startTime));
  await page.locator('.video-tile[data-state=no_video]').waitFor();
  expect(missingTime - Number(await page.locator('canvas').getAttribute('data-capture-time'))).toBeLessThan(
    CLOCK_TOLERANCE_MS,
  );
});

test('a pause in live view keeps the picture at a long GOP, and playback continues from it', async () => {
  const page = await openPlayer(['long-gop']);
  await waitForPlayback(page, 1);
  await page.keyboard.press(' ');
  const pauseTime = await readPlayheadTime(page);
  for (let count = 0; count < 20; count++) {
    await page.waitForTimeout(100);
    expect(await readPictureTimes(page)).toEqual([expect.closeTo(pauseTime, -2)]);
    await expectPicturesAtPlayhead(page);
  }
  await page.keyboard.press(' ');
  await waitForPlayback(page, 1);
});

test('live view that opens late in a long GOP shows its keyframe as an earlier picture', async () => {
  const page = await openPage(cluster.signInLink);
  await page.getByText('Feed live').waitFor();
  await page.routeWebSocket('**/live', (socket) =>
    socket.connectToServer().onMessage((message) => {
      // A frame has a u32 ID, a keyframe flag and its capture time in microseconds. Only keyframes pass, 5 s older.
      if (typeof message !== 'string') {
        if (!message[4]) return;
        message.writeBigInt64BE(message.readBigInt64BE(5) - 5_000_000n, 5);
      }
      socket.send(message);
    }),
  );
  await goToFragment(page, buildCameraLink(['long-gop']));
  await page.reload();
  // One query tests both, because a stall between two would show the overlay of a lost connection.
  await page.locator('body:not(:has(.tile-overlay))').getByText('Earlier picture').waitFor();
});

test('Space pauses after a click on another control, and a reload keeps the position', async () => {
  const page = await openPlayer(['fps-10'], startTime + 11 * SECOND);
  await getButton(page, 'Back 10 s (←)').click();
  await page.keyboard.press(' ');
  await getButton(page, 'Play (Space)').waitFor();
  await page.getByLabel('Speed').dispatchEvent('pointerdown');
  await page.getByLabel('Speed').press(' ');
  await getButton(page, 'Pause (Space)').click();
  const time = await readPlayheadTime(page);
  expect(time).toBeGreaterThan(startTime);
  await expect.poll(() => page.url()).toContain(buildCameraLink(['fps-10'], time, true));
  await page.reload();
  await getButton(page, 'Play (Space)').waitFor();
  expect(await readPlayheadTime(page)).toBe(time);
});

test("a selection on the second camera's row exports that camera, and a failed timeline is not empty", async () => {
  const page = await openPlayer(['fps-10', 'fps-50'], startTime, true);
  await page.locator('.timeline-track[data-camera=fps-50]').hover();
  await page.keyboard.down('Shift');
  await page.mouse.down();
  await page.locator('.timeline-track[data-camera=fps-50]').hover({ position: { x: 20, y: 10 }, force: true });
  await page.mouse.up();
  await page.keyboard.up('Shift');
  await getButton(page, 'Export').click();
  await page.getByRole('dialog', { name: 'Export fps-50' }).waitFor();
  await page.route('**/timeline?*', (route) => route.abort());
  await page.getByText('The events cannot be loaded').waitFor();
});

test('at 8× on a slow CPU, four pictures match the time', async () => {
  await waitForVideo('long-gop', startTime + 22 * SECOND);
  const ids = ['fps-50', 'fps-10', 'long-gop', 'b-frames'];
  const page = await openPlayer(ids, startTime, true);
  await (await page.context().newCDPSession(page)).send('Emulation.setCPUThrottlingRate', { rate: 3 });
  await page.getByLabel('Speed').selectOption('8×');
  await getButton(page, 'Play (Space)').click();
  while ((await readPlayheadTime(page)) < startTime + 10 * SECOND) {
    // The last camera has a gap, in which its picture is covered.
    for (const offset of (await measurePictureOffsets(page)).slice(0, 3))
      expect(Math.abs(offset - SECOND / 2)).toBeLessThan(SECOND / 2 + CLOCK_TOLERANCE_MS);
  }
});

test('reverse and fast playback show keyframes in their order, and a pause keeps the picture', async () => {
  await waitForVideo('fps-10', startTime + 22 * SECOND);
  const page = await openPlayer(['fps-10'], startTime + 20 * SECOND, true);
  const recorder = await page.locator('canvas').evaluateHandle((canvas: HTMLElement) => {
    const times: number[] = [];
    new MutationObserver(() => times.push(Number(canvas.dataset.captureTime))).observe(canvas, {
      attributeFilter: ['data-capture-time'],
    });
    return times;
  });
  const takeTimes = () => recorder.evaluate((times) => times.splice(0));
  await page.getByLabel('Speed').selectOption('Reverse 4×');
  await getButton(page, 'Play (Space)').click();
  await expect.poll(() => recorder.evaluate((times) => new Set(times).size)).toBeGreaterThan(3);
  await page.keyboard.press(' ');
  const reverseTimes = await takeTimes();
  expect(reverseTimes).toEqual(reverseTimes.toSorted((first, second) => second - first));

  await goToFragment(page, buildCameraLink(['fps-10'], startTime + 15 * SECOND, true));
  await page.getByLabel('Speed').selectOption('Reverse 1×');
  await Promise.all([page.waitForResponse('**/keyframe.mp4*'), page.keyboard.press(' ')]);
  await expect.poll(async () => (await readPictureTimes(page))[0]).toBeLessThan(startTime + 14 * SECOND);
  await page.keyboard.press(' ');
  await expect.poll(async () => (await readPictureTimes(page))[0] === (await readPlayheadTime(page))).toBe(true);
  await expectPicturesAtPlayhead(page);

  await goToFragment(page, buildCameraLink(['fps-10'], startTime + SECOND, true));
  await page.getByLabel('Speed').selectOption('16×');
  await Promise.all([page.waitForResponse('**/keyframe.mp4*'), page.keyboard.press(' ')]);
  await page.locator('[title="Live view (L)"][aria-pressed=true]').waitFor();
  await waitForPlayback(page, 1);
});

test('a link that is too slow for the main stream is named, and carries the substream', async () => {
  const page = await openPage(cluster.signInLink);
  await page.getByText('Feed live').waitFor();
  await page.routeWebSocket('**/live', (socket) => {
    const server = socket.connectToServer();
    socket.onMessage((message) => {
      if (!String(message).includes('"main"')) server.send(message);
    });
  });
  await goToFragment(page, buildCameraLink(['fps-10']));
  await page.reload();
  await page.getByText('The link to the gateway may be too slow').waitFor();
  await getButton(page, 'Show the substream').click();
  await waitForPlayback(page, 1);
  await getButton(page, 'Substream').click();
  await getButton(page, 'Show the substream').waitFor();
});

test('a selection that is panned out of view is not exported, and the timeline spans 90 days', async () => {
  const page = await openPlayer(['fps-10'], startTime + 5 * SECOND, true);
  const { x = 0, y = 0, width = 0 } = (await page.locator('.timeline-track').boundingBox()) ?? {};
  async function dragBetween(from: number, to: number) {
    await page.mouse.move(x + from * width, y + 10);
    await page.mouse.down();
    await page.mouse.move(x + to * width, y + 10, { steps: 3 });
    await page.mouse.up();
  }
  async function readExportStart() {
    await getButton(page, 'Export').click();
    const start = await page.getByRole('dialog').getByLabel('Start').inputValue();
    await submitDialog(page, 'Cancel');
    return start;
  }
  const defaultStart = await readExportStart();
  await page.keyboard.down('Shift');
  await dragBetween(0.5, 0.6);
  await page.keyboard.up('Shift');
  expect(await readExportStart()).not.toBe(defaultStart);
  await dragBetween(0.1, 0.9);
  expect(await readExportStart()).toBe(defaultStart);
  await Promise.all([
    page.waitForResponse((reply) => {
      const start = Date.parse(new URL(reply.url()).searchParams.get('start') ?? '');
      return reply.url().includes('/timeline?') && reply.ok() && start < startTime - 80 * DAY;
    }),
    getButton(page, '90 d').click(),
  ]);
});

test("a dead camera's cause stays when the gateway reports that no frame arrives", async () => {
  const page = await openPlayer(['fps-50']);
  const notice = page
    .waitForEvent('websocket')
    .then((socket) => socket.waitForEvent('framereceived', ({ payload }) => String(payload).includes('"error"')));
  await page.reload();
  await cluster.injectCameraFault('disconnect', ['fps-50'], 600);
  await notice;
  await page
    .locator('.tile-overlay')
    .getByText(/^No live video\s*Camera (unreachable|disconnected)$/)
    .waitFor();
});
