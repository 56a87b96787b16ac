import { execSync } from 'node:child_process';
import { chromium, type Locator, type Page } from 'playwright-core';
import { expect, onTestFinished } from 'vitest';

/**
 * Opens url in a new Chromium from PATH, whose time zone differs from the cluster's. The test fails on
 * an uncaught exception, a Content-Security-Policy violation or a request to another origin.
 */
export async function openPage(url: string): Promise<Page> {
  const browser = await chromium.launch({ executablePath: execSync('command -v chromium').toString().trim() });
  const page = await browser.newPage({ viewport: { width: 1600, height: 900 }, timezoneId: 'Asia/Kolkata' });
  const violations: string[] = [];
  page.on('pageerror', (error) => violations.push(error.stack ?? error.message));
  page.on('console', (message) => {
    if (message.text().includes('Content Security Policy')) violations.push(message.text());
  });
  page.on('request', (request) => {
    const { protocol, origin } = new URL(request.url());
    // Chromium's own form controls load data: URLs.
    if (protocol !== 'data:' && origin !== new URL(url).origin) violations.push(request.url());
  });
  onTestFinished(async () => {
    await browser.close();
    expect(violations).toEqual([]);
  });
  await page.goto(url);
  return page;
}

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

/** Waits until each of expectedCount videos has decoded another second of frames. */
export async function waitForPlayback(page: Page, expectedCount: number): Promise<void> {
  const countFrames = () =>
    page
      .locator('.video-tile[data-state=ready] video')
      .evaluateAll((videos: HTMLVideoElement[]) =>
        videos.map((video) => video.getVideoPlaybackQuality().totalVideoFrames),
      );
  let initialCounts: number[] = [];
  await expect.poll(async () => (initialCounts = await countFrames())).toHaveLength(expectedCount);
  await expect
    .poll(async () => (await countFrames()).filter((count, index) => count > (initialCounts[index] ?? 0) + 25))
    .toHaveLength(expectedCount);
}
