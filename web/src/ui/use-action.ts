import { useState } from 'preact/hooks';
import { describeError } from '../api/http';
import { invalidateQueries } from '../state/polling';
import { reportFailure } from './FailureNotices';
import { useUnmountSignal } from './use-unmount-signal';

export interface Action {
  isPending: boolean;
  error?: string;
  /** description names the action and its object, for a failure that arrives after the component has unmounted. */
  run: (description: string, task: () => Promise<unknown>) => void;
}

/** Tracks a request that the user starts. Afterwards, the visible queries load again. */
export function useAction(): Action {
  const [state, setState] = useState<Omit<Action, 'run'>>({ isPending: false });
  const unmountSignal = useUnmountSignal();
  async function runTask(description: string, task: () => Promise<unknown>) {
    setState({ isPending: true });
    try {
      await task();
      setState({ isPending: false });
    } catch (error) {
      if (unmountSignal.aborted) reportFailure(`Failed: ${description}. ${describeError(error)}`);
      else setState({ isPending: false, error: describeError(error) });
    }
    invalidateQueries();
  }
  return { ...state, run: (description, task) => void runTask(description, task) };
}
