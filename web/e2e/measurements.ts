/** What the benchmarks share. */
import type { Page } from 'playwright-core';

export const results: Record<string, number[]> = {};
export const recordResult = (name: string, value: number) => (results[name] ??= []).push(Math.round(value));

/** Records the intervals between animation frames for durationMs, optionally while scrolling the first list. */
export async function measureFrames(page: Page, name: string, durationMs: number, scrollStepPx = 0): Promise<void> {
  const intervals = await page.evaluate(
    async ([duration, step]) => {
      const samples: number[] = [];
      const start = await new Promise(requestAnimationFrame);
      for (let previous = start; previous < start + duration;) {
        if (step > 0) document.querySelector('.virtual-list')?.scrollBy(0, step);
        const time = await new Promise(requestAnimationFrame);
        samples.push(time - previous);
        previous = time;
      }
      return samples;
    },
    [durationMs, scrollStepPx] as const,
  );
  recordResult(`${name}: frames/s`, (intervals.length * 1000) / durationMs);
  recordResult(`${name}: longest frame, ms`, Math.max(...intervals));
}
