import { Trash2 } from 'lucide-preact';
import { putCamera } from '../api/commands';
import { queryCamera } from '../api/queries';
import type { Camera } from '../api/types';
import { formatQuantity, formatZone } from '../lib/format';
import { Button } from '../ui/Button';
import { ErrorMessage } from '../ui/indicators';
import { useAction } from '../ui/use-action';
import { useShortcuts } from '../ui/use-shortcuts';
import {
  closePath,
  describeZones,
  MAX_ZONE_COUNT,
  MIN_VERTEX_COUNT,
  removeZone,
  updateSettings,
  type ZoneDraft,
} from './draft';
import { ScheduleEditor } from './ScheduleEditor';

interface ZoneDraftFormProps {
  camera: Camera;
  draft: ZoneDraft;
  /** Called with undefined when the editing ends. */
  onChange: (draft: ZoneDraft | undefined) => void;
}

export function ZoneDraftForm({ camera, draft, onChange }: ZoneDraftFormProps) {
  const { run, isPending, error } = useAction();
  const hasChangedShapes = JSON.stringify(closePath(draft).zones) !== JSON.stringify(camera.zones);
  useShortcuts({ escape: () => onChange({ ...draft, openPath: [] }) });

  async function saveZones() {
    const { zones, settings, openPath } = closePath(draft);
    if (openPath.length > 0) {
      throw new Error(
        `The new zone has ${formatQuantity(openPath.length, 'point')}: draw at least ${MIN_VERTEX_COUNT}, or press Esc to discard it.`,
      );
    }
    // Another admin's change to any other field is kept.
    const current = await queryCamera(camera.id).load();
    if (current.state === 'removed') throw new Error('The camera was removed, so its zones are not saved.');
    // After a lost reply, the camera already has the draft's zones.
    if (![draft.base, describeZones({ zones, zone_settings: settings })].includes(describeZones(current)))
      throw new Error('Someone else changed these zones while you edited them. Cancel to see their change.');
    await putCamera(camera.id, { ...current, zones, zone_settings: settings }, current.etag);
    onChange(undefined);
  }

  return (
    <>
      <p class="muted">
        Click in the picture to draw a zone, and click its first point to close it. Drag a point to move it, drag the
        middle of an edge to add one, and right-click to delete one.
      </p>
      {camera.disarmed_zones?.map(({ zone }) => (
        <p key={zone} class="message" data-severity="warning">
          {formatZone(zone, camera.zone_settings?.[zone]?.name)} is disarmed.{' '}
          {hasChangedShapes ? 'Saving changed shapes ends that.' : 'It stays disarmed after saving.'}
        </p>
      ))}
      {Array.from({ length: Math.max(draft.zones.length, 1) }, (_, index) => (
        <fieldset key={index} class="zone-fields" aria-label={formatZone(index)}>
          <div class="row">
            <input
              class="grow"
              aria-label="Name"
              placeholder={formatZone(index)}
              value={draft.settings[index]?.name ?? ''}
              onInput={(event) => onChange(updateSettings(draft, index, { name: event.currentTarget.value }))}
            />
            {draft.zones[index] && (
              <Button
                icon={Trash2}
                variant="plain"
                title={`Delete zone ${index + 1}`}
                onClick={() => onChange(removeZone(draft, index))}
              />
            )}
          </div>
          <ScheduleEditor
            site={camera.site}
            schedule={draft.settings[index]?.schedule ?? []}
            onChange={(schedule) => onChange(updateSettings(draft, index, { schedule }))}
          />
        </fieldset>
      ))}
      {draft.zones.length === 0 && <p>Without zones, the whole frame is watched.</p>}
      {draft.zones.length >= MAX_ZONE_COUNT && <p>A camera has at most {MAX_ZONE_COUNT} zones.</p>}
      <div class="columns">
        <Button onClick={() => onChange(undefined)}>Cancel</Button>
        <Button variant="primary" disabled={isPending} onClick={() => run(`Save the zones of ${camera.id}`, saveZones)}>
          Save zones
        </Button>
      </div>
      <ErrorMessage error={error} />
    </>
  );
}
