/** The cluster's clock. Ages and the live position must not depend on the workstation's clock. */
import { signal } from '@preact/signals';
import { clamp } from '../lib/math';
import { SECOND } from '../lib/time';

let offset = 0;

export const getNow = () => Date.now() + offset;

/** The cluster time, updated once a second. */
export const currentTime = signal(getNow());

/**
 * Applies the smallest correction that puts serverTime between the local times of its request and
 * reply. A slow reply therefore never moves an accurate clock.
 */
export function adjustClock(serverTime: number, requestTime: number, replyTime: number): void {
  offset = clamp(offset, serverTime - replyTime, serverTime - requestTime);
}

export function startClock(): void {
  setInterval(() => (currentTime.value = getNow()), SECOND);
}
