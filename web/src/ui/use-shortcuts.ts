import { useLayoutEffect } from 'preact/hooks';

/** Binds handlers to lower-case KeyboardEvent.key values, except while the user types or a dialog is open. */
export function useShortcuts(handlers: Record<string, (event: KeyboardEvent) => void>): void {
  useLayoutEffect(() => {
    function handleKey(event: KeyboardEvent) {
      const handler = handlers[event.key.toLowerCase()];
      if (!handler || event.ctrlKey || event.metaKey || event.altKey || isHandledNatively(event)) return;
      event.preventDefault();
      handler(event);
    }
    addEventListener('keydown', handleKey);
    return () => removeEventListener('keydown', handleKey);
  });
}

function isHandledNatively({ target, key }: KeyboardEvent): boolean {
  if (document.querySelector('dialog[open]')) return true;
  const selector = key === ' ' || key === 'Enter' ? 'input, textarea, select, button' : 'input, textarea, select';
  return target instanceof Element && target.matches(selector);
}
