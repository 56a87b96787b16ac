import { signal } from '@preact/signals';

/** Left, top, right and bottom in 0..1. */
export type Region = [number, number, number, number];

export const WHOLE_PICTURE: Region = [0, 0, 1, 1];

/** The camera whose Search tab is open, and the box that has been drawn on it. */
export const searchedCamera = signal<{ id: string; region: Region } | undefined>(undefined);
