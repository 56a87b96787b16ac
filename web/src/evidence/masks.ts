import { signal } from '@preact/signals';
import { encodeTime, type Interval } from '../lib/time';
import { createDraftStore } from '../state/drafts';
import type { Region } from '../ui/BoxDrawing';

/** An absent bound is that of the export. */
export interface Mask extends Partial<Interval> {
  region: Region;
}

const drafts = createDraftStore<Mask[]>('masks');

export const getMasks = (camera: string) => drafts.getDraft(camera) ?? [];
export const setMasks = (camera: string, masks: Mask[]) =>
  drafts.setDraft(camera, masks.length > 0 ? masks : undefined);

/** The camera whose Masks tab is open. */
export const maskedCamera = signal<string | undefined>(undefined);

export const getMaskInterval = ({ start = -Infinity, end = Infinity }: Mask): Interval => ({ start, end });

export const encodeMask = ({ region, start, end }: Mask) =>
  `${region.join()}@${[start, end].map((time) => (time === undefined ? '' : encodeTime(time))).join('/')}`;
