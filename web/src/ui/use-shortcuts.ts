import { useLayoutEffect } from 'preact/hooks';

/** The key of a handler for every letter, digit and symbol. The character is then typed wherever the focus is. */
export const ANY_CHARACTER = 'any character';

/** True while the focus is where a click left it, and not where the user moved it with Tab. */
let isPointerFocus = false;
addEventListener('pointerdown', () => (isPointerFocus = true));
addEventListener('keydown', ({ key }) => (isPointerFocus &&= key !== 'Tab'));

/**
 * Binds handlers to lower-case KeyboardEvent.key values, except while the user types or a dialog is open. A key such
 * as "alt+a" also works while the user types.
 */
export function useShortcuts(handlers: Record<string, (event: KeyboardEvent) => void>): void {
  useLayoutEffect(() => {
    function handleKey(event: KeyboardEvent) {
      const { altKey, code, key, target } = event;
      if (event.ctrlKey || event.metaKey || document.querySelector('dialog[open]')) return;
      if (!altKey && isHandledNatively(event)) return;
      // With Alt, macOS and non-Latin layouts report another character.
      const letter = /^[a-z]$/i.test(key) ? key : code.replace('Key', '');
      const handler = handlers[(altKey ? `alt+${letter}` : key).toLowerCase()];
      if (handler) {
        event.preventDefault();
        if (isPointerFocus && target instanceof HTMLElement && target.matches('button, select')) target.blur();
        handler(event);
      } else if (!altKey && /^\S$/u.test(key)) {
        handlers[ANY_CHARACTER]?.(event);
      }
    }
    addEventListener('keydown', handleKey);
    return () => removeEventListener('keydown', handleKey);
  });
}

function isHandledNatively({ target, key }: KeyboardEvent): boolean {
  if (!(target instanceof Element)) return false;
  if (target.matches('input, textarea')) return true;
  return !isPointerFocus && target.matches(key === ' ' ? 'select, button' : 'select');
}
