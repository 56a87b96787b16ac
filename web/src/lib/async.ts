/** Resolves after durationMs, or as soon as signal aborts. */
export function sleep(durationMs: number, signal: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const finish = () => {
      clearTimeout(timer);
      signal.removeEventListener('abort', finish);
      resolve();
    };
    const timer = setTimeout(finish, signal.aborted ? 0 : durationMs);
    signal.addEventListener('abort', finish);
  });
}

/** Starts task and returns the function that cancels it. */
export function startTask(task: (signal: AbortSignal) => Promise<unknown>): () => void {
  const controller = new AbortController();
  void task(controller.signal);
  return () => controller.abort();
}

/** Returns a function that runs at most maxConcurrency tasks at a time, in the order of the calls. */
export function createLimiter(maxConcurrency: number) {
  const waiters: (() => void)[] = [];
  let runningCount = 0;
  return async <Result>(task: () => Promise<Result>): Promise<Result> => {
    if (runningCount < maxConcurrency) runningCount++;
    else await new Promise<void>((resolve) => waiters.push(resolve));
    try {
      return await task();
    } finally {
      const resumeWaiter = waiters.shift();
      if (resumeWaiter) resumeWaiter();
      else runningCount--;
    }
  };
}
