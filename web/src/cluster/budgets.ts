import { SECOND } from '../lib/time';

/** What faircam promises for every healthy camera. */
export const RECORDING_LAG_BUDGET_MS = 5 * SECOND;
export const FRAME_AGE_BUDGET_MS = 3 * SECOND;
export const FULL_SAMPLING_FPS = 5;
