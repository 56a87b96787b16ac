import type { ComponentChildren, TargetedPointerEvent } from 'preact';
import { useState } from 'preact/hooks';
import type { Point } from '../api/types';
import { getFramePoint } from '../lib/frame-point';
import { clamp, toPercent } from '../lib/math';

/** Left, top, right and bottom in 0..1. */
export type Region = [number, number, number, number];

/** A smaller drag is a click. */
const MIN_SIDE = 0.005;

function makeRegion([x0, y0]: Point, [x1, y1]: Point): Region {
  const corners = [Math.min(x0, x1), Math.min(y0, y1), Math.max(x0, x1), Math.max(y0, y1)];
  return corners.map((value) => Number(clamp(value, 0, 1).toFixed(3))) as Region;
}

export const positionRegion = ([left, top, right, bottom]: Region) => ({
  left: toPercent(left),
  top: toPercent(top),
  width: toPercent(right - left),
  height: toPercent(bottom - top),
});

interface BoxDrawingProps {
  className: string;
  onDraw: (region: Region) => void;
  /** Gets the box that is being drawn, if any. */
  renderBoxes: (dragged: Region | undefined) => ComponentChildren;
}

/** A surface over the video on which a drag draws a box. */
export function BoxDrawing({ className, onDraw, renderBoxes }: BoxDrawingProps) {
  const [drag, setDrag] = useState<{ start: Point; end: Point }>();
  function startDrag(event: TargetedPointerEvent<HTMLDivElement>) {
    if (event.button !== 0) return;
    event.currentTarget.setPointerCapture(event.pointerId);
    setDrag({ start: getFramePoint(event), end: getFramePoint(event) });
  }
  function finishDrag(event: TargetedPointerEvent<HTMLDivElement>) {
    const drawn = drag && makeRegion(drag.start, getFramePoint(event));
    if (drawn && Math.min(drawn[2] - drawn[0], drawn[3] - drawn[1]) >= MIN_SIDE) onDraw(drawn);
  }
  return (
    <div
      class={`box-drawing ${className}`}
      onPointerDown={startDrag}
      onPointerMove={(event) => drag && setDrag({ ...drag, end: getFramePoint(event) })}
      onPointerUp={finishDrag}
      onLostPointerCapture={() => setDrag(undefined)}
    >
      {renderBoxes(drag && makeRegion(drag.start, drag.end))}
    </div>
  );
}
