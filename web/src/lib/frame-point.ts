import type { Point } from '../api/types';

/** Returns the pointer's position as shares of the element that handles the event. */
export function getFramePoint(event: { clientX: number; clientY: number; currentTarget: Element }): Point {
  const bounds = event.currentTarget.getBoundingClientRect();
  return [(event.clientX - bounds.left) / bounds.width, (event.clientY - bounds.top) / bounds.height];
}
