/** Covering a region in the console and with the command, checked in the pixels of the export. */
import { execFileSync } from 'node:child_process';
import { join } from 'node:path';
import { afterAll, beforeAll, expect, test } from 'vitest';
import { encodeTime, SECOND } from '../src/lib/time';
import { getButton, goToFragment, readPictureTimes, signInWithPassword, submitDialog } from './browser';
import { EXECUTABLE, TestCluster } from './cluster';

interface Manifest {
  masks: { region: number[]; start: string; end: string }[];
  video: { file: string; first_frame_time: string };
  original: { sha256: string };
}

const cluster = new TestCluster();
/** The 10 s from it are recorded. */
let start: number;

beforeAll(async () => {
  await cluster.startNodes('--disk-quota=1GB', '--control=1');
  const stream = { bitrate_mbps: 0.2, fps: 10, height: 360 };
  await cluster.startSimulator([{ id: 'platform' }], { main: stream, sub: stream });
  await cluster.admitCameras([{ id: 'platform', site: 'Central' }]);
  await cluster.putUser('mei', 'viewer');
  start = await cluster.waitForVideo('platform', 10 * SECOND);
});
afterAll(() => cluster.close());

function runCommand(...flags: string[]): string {
  const { api_url, admin_token } = cluster.readClusterFile();
  const env = { FAIRCAM_URL: api_url, FAIRCAM_TOKEN: admin_token };
  return execFileSync(EXECUTABLE, flags, { env, encoding: 'utf8', cwd: cluster.directory, stdio: 'pipe' });
}

/** Verifies a zip file, and returns for each frame its capture time and whether the middle of its picture is black. */
function readExport(path: string) {
  const { manifest } = JSON.parse(runCommand('verify', path, '--json')) as { manifest: Manifest };
  // The video is stored uncompressed, after a header of 30 bytes, its name and a time of 9 bytes.
  const input = ['-loglevel', 'error', '-skip_initial_bytes', `${39 + manifest.video.file.length}`, '-f', 'mp4'];
  const filter = 'crop=iw/4:ih/4,signalstats,metadata=print:key=lavfi.signalstats.YMAX:file=-';
  const output = execFileSync('ffmpeg', [...input, '-copyts', '-i', path, '-vf', filter, '-f', 'null', '-']);
  const frames = [...output.toString().matchAll(/pts_time:(\S+)\n.*=(\d+)/g)].map(([, seconds, level]) => ({
    time: Date.parse(manifest.video.first_frame_time) + Number(seconds) * SECOND,
    isBlack: Number(level) < 20,
  }));
  return { manifest, frames };
}

test('an operator masks a region between two frames, follows the progress and gets an export that verifies', async () => {
  const page = await signInWithPassword(cluster.readClusterFile().api_url, 'mei');
  async function showFrame(time: number): Promise<number> {
    await goToFragment(page, `#/cameras?ids=platform&time=${encodeTime(time)}&paused`);
    await expect.poll(async () => Math.abs(((await readPictureTimes(page))[0] ?? 0) - time)).toBeLessThan(200);
    return (await readPictureTimes(page))[0] ?? NaN;
  }
  const firstTime = await showFrame(start + 3 * SECOND);
  await getButton(page, 'Masks').click();
  const { x = 0, y = 0, width = 0, height = 0 } = (await page.locator('.mask-overlay').boundingBox()) ?? {};
  await page.mouse.move(x + 0.25 * width, y + 0.25 * height);
  await page.mouse.down();
  await page.mouse.move(x + 0.75 * width, y + 0.75 * height);
  await page.mouse.up();
  await getButton(page, 'Start here').click();
  const lastTime = await showFrame(start + 5 * SECOND);
  await getButton(page, 'End here').click();
  await page.locator('.mask-overlay [data-active=true]').waitFor();
  await showFrame(start + 6 * SECOND);
  await page.locator('.mask-overlay [data-active=false]').waitFor();

  await getButton(page, 'Export').click();
  await getButton(page, 'Signed evidence').click();
  await page.getByText('This export is not masked.').waitFor();
  await getButton(page, 'Masked evidence').click();
  await page.evaluate(() => {
    const observer = new MutationObserver(() => {
      if (document.querySelector('.export-progress')) document.body.dataset.hasShownProgress = 'true';
    });
    observer.observe(document.body, { childList: true, subtree: true });
  });
  const [download] = await Promise.all([page.waitForEvent('download'), submitDialog(page, 'Download')]);
  expect(await page.locator('body').getAttribute('data-has-shown-progress')).toBe('true');
  expect(download.suggestedFilename()).toMatch(/^platform_\w+_masked\.zip$/);
  const path = join(cluster.directory, 'console.zip');
  await download.saveAs(path);
  const { manifest, frames } = readExport(path);
  for (const [index, corner] of [0.25, 0.25, 0.75, 0.75].entries())
    expect(manifest.masks[0]?.region[index]).toBeCloseTo(corner);
  const findFrame = (shownTime: number) => frames.findIndex(({ time }) => Math.abs(time - shownTime) < 3);
  const [first, last] = [findFrame(firstTime), findFrame(lastTime)];
  // The console rounds the bounds outward to milliseconds, which can reach the adjacent frames.
  for (const [index, { isBlack }] of frames.entries())
    if (index !== first - 1 && index !== last + 1)
      expect(isBlack, `frame ${index}`).toBe(first <= index && index <= last);
  expect(new Set(frames.map((frame) => frame.isBlack)).size).toBe(2);

  await page.route(/masked-evidence/, (route) => route.fulfill({ body: '{"progress":0.1,"data":"!"}\n' }));
  await getButton(page, 'Export').click();
  await submitDialog(page, 'Download');
  await page.getByText('Failed: the masked export of Central').waitFor();
});

test('the command names the hash of the unmasked export', () => {
  const interval = [`--start=${encodeTime(start + 1500)}`, '--duration=4s'];
  expect(runCommand('export', 'platform', ...interval, '--mask=0.2,0.2,0.8,0.8', '-o', 'masked')).toMatch(
    /Masked +0.2,0.2,0.8,0.8 from/,
  );
  const { manifest, frames } = readExport(join(cluster.directory, 'masked.zip'));
  expect(frames.map((frame) => frame.isBlack)).toEqual(Array<boolean>(40).fill(true));
  expect(runCommand('export', 'platform', ...interval, '-o', 'original.mp4')).toContain(manifest.original.sha256);
  expect(() => runCommand('export', 'platform', ...interval, '--mask=0,0,1,1@2h/1h')).toThrow(/outside the export/);
  expect(() => runCommand('export', 'platform,other', ...interval, '--mask=0,0,1,1')).toThrow(/each camera separately/);
});
