import { signal } from '@preact/signals';
import type { Region } from '../ui/BoxDrawing';

export const WHOLE_PICTURE: Region = [0, 0, 1, 1];

/** The camera whose Search tab is open, and the box that has been drawn on it. */
export const searchedCamera = signal<{ id: string; region: Region } | undefined>(undefined);
