import { signal } from '@preact/signals';
import { session } from './session';

/** The next shift can sign in on the same tab. */
const addUserName = (key: string) => JSON.stringify([session.value?.name, key]);

/** Returns the user's unsaved input by key. It outlives navigation and reloads, until the tab closes. */
export function createDraftStore<Draft>(name: string) {
  const storageKey = `faircam.drafts.${name}`;
  const drafts = signal(new Map(JSON.parse(sessionStorage.getItem(storageKey) ?? '[]') as [string, Draft][]));
  return {
    getDraft: (key: string) => drafts.value.get(addUserName(key)),
    /** Deletes the draft when it is undefined. */
    setDraft: (key: string, draft: Draft | undefined) => {
      const next = new Map(drafts.value);
      if (draft === undefined) next.delete(addUserName(key));
      else next.set(addUserName(key), draft);
      drafts.value = next;
      sessionStorage.setItem(storageKey, JSON.stringify([...next]));
    },
  };
}
