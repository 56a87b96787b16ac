import type { TargetedPointerEvent } from 'preact';
import { useRef } from 'preact/hooks';
import { getFramePoint } from '../lib/frame-point';
import {
  closePath,
  extendPath,
  getMeanPoint,
  insertVertex,
  MAX_VERTEX_COUNT,
  moveVertex,
  removeVertex,
  type VertexIndex,
  type ZoneDraft,
} from './draft';
import { positionPoint, ZoneShapes } from './ZoneShapes';

type EditorPointerEvent = TargetedPointerEvent<HTMLDivElement>;

/** The drawing surface over the video. */
export function ZoneEditor({ draft, onChange }: { draft: ZoneDraft; onChange: (draft: ZoneDraft) => void }) {
  const surfaceRef = useRef<HTMLDivElement>(null);
  const draggedVertex = useRef<VertexIndex>(null);

  function startDrag(event: PointerEvent, index: VertexIndex, nextDraft: ZoneDraft) {
    if (event.button !== 0) return;
    surfaceRef.current?.setPointerCapture(event.pointerId);
    draggedVertex.current = index;
    onChange(nextDraft);
  }
  function addPathVertex(event: EditorPointerEvent) {
    if (event.button === 0 && event.target === event.currentTarget) onChange(extendPath(draft, getFramePoint(event)));
  }
  function dragVertex(event: EditorPointerEvent) {
    if (draggedVertex.current) onChange(moveVertex(draft, draggedVertex.current, getFramePoint(event)));
  }

  const handles = draft.zones.flatMap((points, zone) =>
    points.flatMap((point, vertex) => {
      const index = { zone, vertex };
      const midpoint = getMeanPoint([points.at(vertex - 1) ?? point, point]);
      return [
        <span
          key={`vertex ${zone} ${vertex}`}
          class="zone-handle"
          style={positionPoint(point)}
          onPointerDown={(event) => startDrag(event, index, draft)}
          onContextMenu={() => onChange(removeVertex(draft, index))}
        />,
        points.length < MAX_VERTEX_COUNT && (
          <span
            key={`edge ${zone} ${vertex}`}
            class="zone-handle midpoint"
            style={positionPoint(midpoint)}
            onPointerDown={(event) => startDrag(event, index, insertVertex(draft, index, midpoint))}
          />
        ),
      ];
    }),
  );

  return (
    <div
      ref={surfaceRef}
      class="zone-overlay zone-editor"
      onPointerDown={addPathVertex}
      onPointerMove={dragVertex}
      onLostPointerCapture={() => (draggedVertex.current = null)}
      onContextMenu={(event) => event.preventDefault()}
    >
      <ZoneShapes zones={draft.zones} settings={draft.settings} openPath={draft.openPath} />
      {handles}
      {draft.openPath.map((point, index) => (
        <span
          key={index}
          class="zone-handle"
          title="Close the zone"
          style={positionPoint(point)}
          onPointerDown={() => onChange(closePath(draft))}
        />
      ))}
    </div>
  );
}
