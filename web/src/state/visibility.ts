import { signal } from '@preact/signals';

/** False in a background tab or a minimized window. */
export const isPageVisible = signal(!document.hidden);
document.addEventListener('visibilitychange', () => (isPageVisible.value = !document.hidden));
