import { Trash2 } from 'lucide-preact';
import { putCamera } from '../api/commands';
import { queryCamera } from '../api/queries';
import { formatQuantity } from '../lib/format';
import { Button } from '../ui/Button';
import { ErrorMessage } from '../ui/indicators';
import { useAction } from '../ui/use-action';
import { useShortcuts } from '../ui/use-shortcuts';
import { closePath, MAX_ZONE_COUNT, MIN_VERTEX_COUNT, removeZone, type ZoneDraft } from './draft';

interface ZoneDraftFormProps {
  draft: ZoneDraft;
  /** Called with undefined when the editing ends. */
  onChange: (draft: ZoneDraft | undefined) => void;
}

export function ZoneDraftForm({ draft, onChange }: ZoneDraftFormProps) {
  const { run, isPending, error } = useAction();
  useShortcuts({ escape: () => onChange({ ...draft, openPath: [] }) });

  async function saveZones() {
    const { zones, openPath } = closePath(draft);
    if (openPath.length > 0) {
      throw new Error(
        `The new zone has ${formatQuantity(openPath.length, 'point')}: draw at least ${MIN_VERTEX_COUNT}, or press Esc to discard it.`,
      );
    }
    // PUT replaces every field, so the others are read just before.
    await putCamera(draft.camera, { ...(await queryCamera(draft.camera).load()), zones });
    onChange(undefined);
  }

  return (
    <>
      <p class="muted">
        Click in the picture to draw a zone, and click its first point to close it. Drag a point to move it, drag the
        middle of an edge to add one, and right-click to delete one. Saving a change arms every zone.
      </p>
      {draft.zones.map((zone, index) => (
        <div key={index} class="row">
          <span class="grow">
            <strong>Zone {index + 1}</strong> <small>{formatQuantity(zone.length, 'point')}</small>
          </span>
          <Button
            icon={Trash2}
            variant="plain"
            title={`Delete zone ${index + 1}`}
            onClick={() => onChange(removeZone(draft, index))}
          />
        </div>
      ))}
      {draft.zones.length === 0 && <p>Without zones, the whole frame is watched.</p>}
      {draft.zones.length >= MAX_ZONE_COUNT && <p>A camera has at most {MAX_ZONE_COUNT} zones.</p>}
      <div class="columns">
        <Button onClick={() => onChange(undefined)}>Cancel</Button>
        <Button variant="primary" disabled={isPending} onClick={() => run(saveZones)}>
          Save zones
        </Button>
      </div>
      <ErrorMessage error={error} />
    </>
  );
}
