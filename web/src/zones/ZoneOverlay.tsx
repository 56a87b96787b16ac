import './zones.css';
import { signal, type Signal } from '@preact/signals';
import type { Camera } from '../api/types';
import type { ZoneDraft } from './draft';
import { ZoneEditor } from './ZoneEditor';
import { ZoneShapes } from './ZoneShapes';

/** The camera whose Zones tab is open. Other cameras' pictures stay unobstructed. */
export const inspectedCamera = signal<Camera | undefined>(undefined);

export function ZoneOverlay({ camera, draft }: { camera: string; draft: Signal<ZoneDraft | undefined> }) {
  if (inspectedCamera.value?.id !== camera) return null;
  if (draft.value?.camera === camera)
    return <ZoneEditor draft={draft.value} onChange={(next) => (draft.value = next)} />;
  return (
    <div class="zone-overlay">
      <ZoneShapes zones={inspectedCamera.value.zones} />
    </div>
  );
}
