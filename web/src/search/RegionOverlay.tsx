import './search.css';
import type { TargetedPointerEvent } from 'preact';
import { useState } from 'preact/hooks';
import type { Point } from '../api/types';
import { getFramePoint } from '../lib/frame-point';
import { clamp, toPercent } from '../lib/math';
import { searchedCamera, WHOLE_PICTURE, type Region } from './region';

/** A smaller drag is a click. */
const MIN_SIDE = 0.005;

function makeRegion([x0, y0]: Point, [x1, y1]: Point): Region {
  const corners = [Math.min(x0, x1), Math.min(y0, y1), Math.max(x0, x1), Math.max(y0, y1)];
  return corners.map((value) => Number(clamp(value, 0, 1).toFixed(3))) as Region;
}

/** The surface over the video on which the searched box is drawn. */
export function RegionOverlay({ camera }: { camera: string }) {
  const [drag, setDrag] = useState<{ start: Point; end: Point }>();
  if (searchedCamera.value?.id !== camera) return null;
  const region = drag ? makeRegion(drag.start, drag.end) : searchedCamera.value.region;
  const [left, top, right, bottom] = region;

  function startDrag(event: TargetedPointerEvent<HTMLDivElement>) {
    if (event.button !== 0) return;
    event.currentTarget.setPointerCapture(event.pointerId);
    setDrag({ start: getFramePoint(event), end: getFramePoint(event) });
  }
  function finishDrag(event: TargetedPointerEvent<HTMLDivElement>) {
    const drawn = drag && makeRegion(drag.start, getFramePoint(event));
    if (drawn && Math.min(drawn[2] - drawn[0], drawn[3] - drawn[1]) >= MIN_SIDE)
      searchedCamera.value = { id: camera, region: drawn };
  }
  return (
    <div
      class="region-overlay"
      onPointerDown={startDrag}
      onPointerMove={(event) => drag && setDrag({ ...drag, end: getFramePoint(event) })}
      onPointerUp={finishDrag}
      onLostPointerCapture={() => setDrag(undefined)}
    >
      {region !== WHOLE_PICTURE && (
        <div
          style={{
            left: toPercent(left),
            top: toPercent(top),
            width: toPercent(right - left),
            height: toPercent(bottom - top),
          }}
        />
      )}
    </div>
  );
}
