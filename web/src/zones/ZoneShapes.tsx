import type { Point, Zone, ZoneSettings } from '../api/types';
import { formatZone } from '../lib/format';
import { toPercent } from '../lib/math';
import { getMeanPoint } from './draft';

export const positionPoint = ([x, y]: Point) => ({ left: toPercent(x), top: toPercent(y) });

interface ZoneShapesProps {
  zones: Zone[];
  settings?: ZoneSettings[];
  openPath?: Point[];
}

/** Draws named polygons over the frame. */
export function ZoneShapes({ zones, settings, openPath = [] }: ZoneShapesProps) {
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
          {formatZone(index, settings?.[index]?.name)}
        </span>
      ))}
    </>
  );
}
