import { execSync } from 'node:child_process';
import { chromium, type Locator, type Page } from 'playwright-core';
import { expect, onTestFinished } from 'vitest';
import { DAY, SECOND } from '../src/lib/time';
import { PASSWORD } from './cluster';

/**
 * Opens url in a new Chromium from PATH, whose time zone differs from the cluster's. The test fails on
 * an uncaught exception, a Content-Security-Policy violation or a request to another origin than allowedOrigin.
 */
export async function openPage(url: string, args: string[] = [], allowedOrigin = ''): Promise<Page> {
  const browser = await chromium.launch({ executablePath: execSync('command -v chromium').toString().trim(), args });
  const context = await browser.newContext({
    viewport: { width: 1600, height: 900 },
    timezoneId: 'Asia/Kolkata',
    ignoreHTTPSErrors: true,
  });
  const page = await context.newPage();
  const violations: string[] = [];
  page.on('pageerror', (error) => violations.push(error.stack ?? error.message));
  page.on('console', (message) => {
    if (message.text().includes('Content Security Policy')) violations.push(message.text());
  });
  page.on('request', (request) => {
    const { protocol, origin } = new URL(request.url());
    // Chromium's own form controls load data: URLs.
    if (protocol !== 'data:' && ![new URL(url).origin, allowedOrigin].includes(origin)) violations.push(request.url());
  });
  onTestFinished(async ({ task }) => {
    if (task.result?.state === 'fail') console.log(await page.locator('body').ariaSnapshot());
    await browser.close();
    expect(violations).toEqual([]);
  });
  await page.goto(url);
  return page;
}

export async function signInWithPassword(url: string, username: string): Promise<Page> {
  const page = await openPage(url);
  await page.getByLabel('Username').fill(username);
  await page.getByLabel('Password').fill(PASSWORD);
  await getButton(page, 'Sign in').click();
  await page
    .getByRole('banner')
    .getByText(/Feed live|No detection/)
    .waitFor();
  return page;
}

export const goToFragment = (page: Page, fragment: string) =>
  page.evaluate((target) => location.assign(target), fragment);
export const getButton = (scope: Page | Locator, name: string) => scope.getByRole('button', { name, exact: true });
export const getAlertRows = (page: Page, text = '') => page.getByRole('article').filter({ hasText: text });
export const openScreen = (page: Page, name: string) => page.getByRole('banner').getByRole('link', { name }).click();

export async function submitDialog(page: Page, buttonName: string): Promise<void> {
  await getButton(page.getByRole('dialog'), buttonName).click();
  await page.getByRole('dialog').waitFor({ state: 'detached' });
}

export async function readPlayheadTime(page: Page): Promise<number> {
  return Date.parse((await page.locator('.playhead-time').getAttribute('datetime')) ?? '');
}

/** Returns the capture time of each picture that is not covered. */
export function readPictureTimes(page: Page): Promise<number[]> {
  return page
    .locator('[data-state=ready] canvas')
    .evaluateAll((canvases) => canvases.map((canvas) => Number(canvas.dataset.captureTime)));
}

/** Presses key, and returns by how much the picture's time changes. */
export async function stepFrame(page: Page, key: string): Promise<number> {
  const [before = NaN] = await readPictureTimes(page);
  await page.keyboard.press(key);
  let after = before;
  await expect
    .poll(async () => (after = (await readPictureTimes(page))[0] ?? before), { interval: 10 })
    .not.toBe(before);
  return after - before;
}

/** Waits until each of expectedCount pictures has advanced by another second. */
export async function waitForPlayback(page: Page, expectedCount: number): Promise<void> {
  let initialTimes: number[] = [];
  await expect.poll(async () => (initialTimes = await readPictureTimes(page))).toHaveLength(expectedCount);
  await expect
    .poll(async () =>
      (await readPictureTimes(page)).filter((time, index) => time > (initialTimes[index] ?? 0) + SECOND),
    )
    .toHaveLength(expectedCount);
}

/**
 * Returns, for each picture, the playhead's time minus the start of the second that the simulator has drawn into the
 * picture's top left corner. It is independent of what the player believes that it shows.
 */
export function measurePictureOffsets(page: Page): Promise<number[]> {
  return page.evaluate(
    ([day, second]) => {
      // The rows of each 5x7 digit. A dot is 2x2 pixels, and a character is 16 pixels wide.
      const digits = [
        '14 17 17 17 17 17 14',
        '4 12 4 4 4 4 14',
        '14 17 1 2 4 8 31',
        '14 17 1 6 1 17 14',
        '2 6 10 18 31 2 2',
        '31 16 30 1 1 17 14',
        '6 8 16 30 17 17 14',
        '31 1 2 4 8 8 8',
        '14 17 17 14 17 17 14',
        '14 17 17 15 1 2 12',
      ];
      const dots = Array.from({ length: 35 }, (_, index) => ({ row: Math.floor(index / 5), column: index % 5 }));
      const glyphs = digits.map((rows) =>
        dots.map(({ row, column }) => (Number(rows.split(' ')[row]) >> (4 - column)) & 1),
      );
      const playheadTime = Date.parse(document.querySelector('.playhead-time')?.getAttribute('datetime') ?? '');
      return [...document.querySelectorAll('canvas')].map((canvas) => {
        const pixels = canvas.getContext('2d')?.getImageData(0, 0, 128, 16).data ?? [];
        const readLevels = (index: number) =>
          dots.map(({ row, column }) =>
            Math.round((pixels[4 * (128 * (1 + 2 * row) + 16 * index + 3 + 2 * column)] ?? 0) / 127.5),
          );
        // A B-frame at the change of a second is the mean of two pictures, and reads as the earlier.
        const readDigit = (index: number) => {
          const levels = readLevels(index).join();
          const digit = glyphs.findIndex((glyph, value) =>
            [glyph, glyphs[value + 1], glyphs[0]].some(
              (next) => glyph.map((bit, dot) => bit + (next?.[dot] ?? NaN)).join() === levels,
            ),
          );
          return digit < 0 ? NaN : digit;
        };
        const seconds = [0, 3, 6].reduce((sum, index) => 60 * sum + 10 * readDigit(index) + readDigit(index + 1), 0);
        return ((playheadTime - seconds * second + day / 2) % day) - day / 2;
      });
    },
    [DAY, SECOND] as const,
  );
}
