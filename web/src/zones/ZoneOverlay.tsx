import './zones.css';
import { signal } from '@preact/signals';
import type { Camera } from '../api/types';
import { createDraftStore } from '../state/drafts';
import type { ZoneDraft } from './draft';
import { ZoneEditor } from './ZoneEditor';
import { ZoneShapes } from './ZoneShapes';

/** The camera whose Zones tab is open. Other cameras' pictures stay unobstructed. */
export const inspectedCamera = signal<Camera | undefined>(undefined);
/** By camera ID. */
export const zoneDrafts = createDraftStore<ZoneDraft>('zones');

export function ZoneOverlay({ camera }: { camera: string }) {
  if (inspectedCamera.value?.id !== camera) return null;
  const draft = zoneDrafts.getDraft(camera);
  if (draft) return <ZoneEditor draft={draft} onChange={(next) => zoneDrafts.setDraft(camera, next)} />;
  return (
    <div class="zone-overlay">
      <ZoneShapes zones={inspectedCamera.value.zones} settings={inspectedCamera.value.zone_settings} />
    </div>
  );
}
