import { useState } from 'preact/hooks';
import { describeError } from '../api/http';
import { invalidateQueries } from '../state/polling';

export interface Action {
  isPending: boolean;
  error?: string;
  run: (task: () => Promise<unknown>) => void;
}

/** Tracks a request that the user starts. Afterwards, the visible queries load again. */
export function useAction(): Action {
  const [state, setState] = useState<Omit<Action, 'run'>>({ isPending: false });
  async function runTask(task: () => Promise<unknown>) {
    setState({ isPending: true });
    try {
      await task();
      setState({ isPending: false });
    } catch (error) {
      setState({ isPending: false, error: describeError(error) });
    }
    invalidateQueries();
  }
  return { ...state, run: (task) => void runTask(task) };
}
