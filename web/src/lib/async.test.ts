import { expect, test } from 'vitest';
import { createLimiter, sleep } from './async';

test('a limiter bounds the concurrency and continues after failures', async () => {
  const limit = createLimiter(2);
  const runningCounts: number[] = [];
  let runningCount = 0;
  async function runFailingTask() {
    runningCounts.push(++runningCount);
    await sleep(1, new AbortController().signal);
    runningCount--;
    throw new Error('expected failure');
  }
  await Promise.allSettled(Array.from({ length: 7 }, () => limit(runFailingTask)));
  expect([runningCounts.length, Math.max(...runningCounts)]).toEqual([7, 2]);
});
