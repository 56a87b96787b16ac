import type { Point, Zone } from '../api/types';
import { toPercent } from '../lib/math';
import { getMeanPoint } from './draft';

export const positionPoint = ([x, y]: Point) => ({ left: toPercent(x), top: toPercent(y) });

/** Draws numbered polygons over the frame. */
export function ZoneShapes({ zones, openPath = [] }: { zones: Zone[]; openPath?: Point[] }) {
  return (
    <>
      <svg viewBox="0 0 1 1" preserveAspectRatio="none">
        {zones.map((zone, index) => (
          <polygon key={index} points={zone.join(' ')} />
        ))}
        <polyline points={openPath.join(' ')} />
      </svg>
      {zones.map((zone, index) => (
        <span key={index} class="zone-label" style={positionPoint(getMeanPoint(zone))}>
          Zone {index + 1}
        </span>
      ))}
    </>
  );
}
