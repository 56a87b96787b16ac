import './masks.css';
import { Trash2 } from 'lucide-preact';
import { useLayoutEffect } from 'preact/hooks';
import type { Workspace } from '../camera/workspace';
import { formatDateTime } from '../lib/format';
import { containsTime } from '../lib/time';
import { BoxDrawing, positionRegion, type Region } from '../ui/BoxDrawing';
import { Button } from '../ui/Button';
import { EmptyState } from '../ui/indicators';
import { getMaskInterval, getMasks, maskedCamera, setMasks, type Mask } from './masks';

interface MaskProps {
  workspace: Workspace;
  camera: string;
}

/** Shows the masks at the playhead as the export will have them, and draws new ones. */
export function MaskOverlay({ workspace, camera }: MaskProps) {
  if (maskedCamera.value !== camera) return null;
  const time = workspace.playhead.time.value;
  const masks = getMasks(camera);
  const renderBoxes = (dragged?: Region) => (
    <>
      {masks.map((mask, index) => (
        <div key={index} data-active={containsTime(getMaskInterval(mask), time)} style={positionRegion(mask.region)}>
          {index + 1}
        </div>
      ))}
      {dragged && <div style={positionRegion(dragged)} />}
    </>
  );
  return (
    <BoxDrawing
      className="mask-overlay"
      onDraw={(region) => setMasks(camera, [...masks, { region, ...workspace.visibleSelection.value }])}
      renderBoxes={renderBoxes}
    />
  );
}

export function MaskPanel({ workspace, camera }: MaskProps) {
  useLayoutEffect(() => {
    maskedCamera.value = camera;
    return () => (maskedCamera.value = undefined);
  }, [camera]);
  const masks = getMasks(camera);
  if (masks.length === 0) {
    return (
      <EmptyState title="No masks">
        Drag a box over what an export must hide. It lasts for the timeline's selection, or else for the whole export.
      </EmptyState>
    );
  }

  /** Both bounds include the frame on the screen. One that passes the other clears it. */
  function setBound(index: number, mask: Mask, bound: 'start' | 'end') {
    const shown = workspace.players.getShownInterval(camera);
    const { start, end } = getMaskInterval({ ...mask, [bound]: shown[bound] });
    setMasks(camera, masks.with(index, { ...(start < end ? mask : { region: mask.region }), [bound]: shown[bound] }));
  }
  return (
    <div class="panel-body stack">
      {masks.map((mask, index) => (
        <div key={index} class="mask-row" role="group" aria-label={`Mask ${index + 1}`}>
          <strong>Mask {index + 1}</strong>
          <Button
            icon={Trash2}
            variant="plain"
            title="Remove"
            onClick={() => setMasks(camera, masks.toSpliced(index, 1))}
          />
          <span>From {mask.start === undefined ? "the export's start" : formatDateTime(mask.start)}</span>
          <Button onClick={() => setBound(index, mask, 'start')}>Start here</Button>
          <span>Until {mask.end === undefined ? "the export's end" : formatDateTime(mask.end)}</span>
          <Button onClick={() => setBound(index, mask, 'end')}>End here</Button>
        </div>
      ))}
    </div>
  );
}
