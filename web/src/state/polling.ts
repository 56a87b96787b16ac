import { signal } from '@preact/signals';
import { useEffect, useRef, useState } from 'preact/hooks';
import { describeError } from '../api/http';
import type { Query } from '../api/queries';
import { sleep, startTask } from '../lib/async';
import { MINUTE, SECOND } from '../lib/time';

const RETRY_DELAY_MS = 3 * SECOND;

/** After a failure, data is the last successful result. */
export interface QueryState<Data> {
  data?: Data;
  error?: string;
}

const queryGeneration = signal(0);

/** Makes every mounted useQuery load again. */
export function invalidateQueries(): void {
  queryGeneration.value++;
}

/** Calls load until signal aborts, with intervalMs between a reply and the next call. onChange gets the changed fields. */
export async function pollQuery<Data>(
  load: Query<Data>['load'],
  intervalMs: number,
  onChange: (change: QueryState<Data>) => void,
  signal: AbortSignal,
): Promise<void> {
  for (;;) {
    const change = await load(signal).then(
      (data) => ({ data, error: undefined }),
      (error: unknown) => ({ error: describeError(error) }),
    );
    if (signal.aborted) return;
    onChange(change);
    await sleep(change.error ? Math.min(intervalMs, RETRY_DELAY_MS) : intervalMs, signal);
  }
}

/** Polls query while the component is mounted. When query.key changes, the previous data stays until the next reply. */
export function useQuery<Data>(query: Query<Data>, intervalMs = MINUTE): QueryState<Data> {
  const [state, setState] = useState<QueryState<Data>>({});
  const latestQuery = useRef(query);
  latestQuery.current = query;
  const generation = queryGeneration.value;
  useEffect(() => {
    const applyChange = (change: QueryState<Data>) => setState((previous) => ({ ...previous, ...change }));
    return startTask((signal) => pollQuery(latestQuery.current.load, intervalMs, applyChange, signal));
  }, [query.key, intervalMs, generation]);
  return state;
}
