import { useLayoutEffect, useState } from 'preact/hooks';

/** Returns a signal that aborts when the component unmounts. */
export function useUnmountSignal(): AbortSignal {
  const [controller] = useState(() => new AbortController());
  useLayoutEffect(() => () => controller.abort(), [controller]);
  return controller.signal;
}
