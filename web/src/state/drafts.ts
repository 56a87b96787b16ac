import { signal } from '@preact/signals';

const STORAGE_PREFIX = 'faircam.draft.';

/** Returns unsaved input by key. It outlives navigation and reloads, until the tab closes or the user signs out. */
export function createDraftStore<Draft>(name: string) {
  const storageKey = STORAGE_PREFIX + name;
  const drafts = signal(new Map(JSON.parse(sessionStorage.getItem(storageKey) ?? '[]') as [string, Draft][]));
  return {
    getDraft: (key: string) => drafts.value.get(key),
    /** Deletes the draft when it is undefined. */
    setDraft: (key: string, draft: Draft | undefined) => {
      const next = new Map(drafts.value);
      if (draft === undefined) next.delete(key);
      else next.set(key, draft);
      drafts.value = next;
      sessionStorage.setItem(storageKey, JSON.stringify([...next]));
    },
  };
}

export function clearDrafts(): void {
  for (const key of Object.keys(sessionStorage)) if (key.startsWith(STORAGE_PREFIX)) sessionStorage.removeItem(key);
}
