import type { TargetedPointerEvent, TargetedWheelEvent } from 'preact';
import { useRef, useState } from 'preact/hooks';
import type { Workspace } from '../camera/workspace';
import { getDuration, type Interval } from '../lib/time';
import { getNow } from '../state/clock';
import { panViewport, zoomViewport } from './viewport';

const DRAG_THRESHOLD_PX = 4;
const ZOOM_PER_WHEEL_PX = 1.003;

type TrackPointerEvent = TargetedPointerEvent<HTMLDivElement>;

export interface HoverPosition {
  /** From 0 at the left edge to 1 at the right edge. */
  fraction: number;
  camera?: string;
}

interface Drag {
  startX: number;
  startTime: number;
  viewport: Interval;
  isSelecting: boolean;
  hasMoved: boolean;
}

function getPointerFraction(event: { clientX: number; currentTarget: Element }): number {
  const bounds = event.currentTarget.getBoundingClientRect();
  return (event.clientX - bounds.left) / bounds.width;
}

/** Looks under the selection and the playhead, which cover the tracks. */
function getPointerCamera({ clientX, clientY }: PointerEvent): string | undefined {
  const track = document.elementsFromPoint(clientX, clientY).find((element) => element.matches('[data-camera]'));
  return track?.getAttribute('data-camera') ?? undefined;
}

export const getTimeAt = (viewport: Interval, fraction: number) => viewport.start + fraction * getDuration(viewport);

/** A click seeks, a drag pans, a drag with Shift selects, and the wheel zooms. */
export function useGestures({ viewport, selection, playhead, requestedFocus }: Workspace) {
  const [hover, setHover] = useState<HoverPosition>();
  const dragRef = useRef<Drag>(null);

  function onPointerDown(event: TrackPointerEvent) {
    if (event.button !== 0) return;
    requestedFocus.value = getPointerCamera(event) ?? requestedFocus.value;
    event.currentTarget.setPointerCapture(event.pointerId);
    const startTime = getTimeAt(viewport.value, getPointerFraction(event));
    dragRef.current = {
      startX: event.clientX,
      startTime,
      viewport: viewport.value,
      isSelecting: event.shiftKey,
      hasMoved: false,
    };
  }

  function onPointerMove(event: TrackPointerEvent) {
    const fraction = getPointerFraction(event);
    setHover({ fraction, camera: getPointerCamera(event) });
    const drag = dragRef.current;
    if (!drag) return;
    drag.hasMoved ||= Math.abs(event.clientX - drag.startX) > DRAG_THRESHOLD_PX;
    if (!drag.hasMoved) return;
    const time = getTimeAt(drag.viewport, fraction);
    if (drag.isSelecting)
      selection.value = { start: Math.min(time, drag.startTime), end: Math.max(time, drag.startTime) };
    else viewport.value = panViewport(drag.viewport, drag.startTime - time, getNow());
  }

  function onPointerUp() {
    if (dragRef.current?.hasMoved === false) playhead.seekTo(dragRef.current.startTime);
  }

  function onWheel(event: TargetedWheelEvent<HTMLDivElement>) {
    event.preventDefault();
    const span = getDuration(viewport.value);
    const zoomed = zoomViewport(
      viewport.value,
      span * ZOOM_PER_WHEEL_PX ** event.deltaY,
      getTimeAt(viewport.value, getPointerFraction(event)),
      getNow(),
    );
    viewport.value = panViewport(zoomed, (span * event.deltaX) / event.currentTarget.clientWidth, getNow());
  }

  const onLostPointerCapture = () => (dragRef.current = null);
  const onPointerLeave = () => setHover(undefined);
  return {
    hover,
    handlers: { onPointerDown, onPointerMove, onPointerUp, onLostPointerCapture, onPointerLeave, onWheel },
  };
}
