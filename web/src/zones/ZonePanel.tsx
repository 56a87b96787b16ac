import type { Signal } from '@preact/signals';
import { PenLine } from 'lucide-preact';
import { useLayoutEffect } from 'preact/hooks';
import type { Camera } from '../api/types';
import { hasRole } from '../state/session';
import { Button } from '../ui/Button';
import type { ZoneDraft } from './draft';
import { ZoneArming } from './ZoneArming';
import { ZoneDraftForm } from './ZoneDraftForm';
import { inspectedCamera } from './ZoneOverlay';

export function ZonePanel({ camera, draft }: { camera: Camera; draft: Signal<ZoneDraft | undefined> }) {
  useLayoutEffect(() => {
    inspectedCamera.value = camera;
    return () => (inspectedCamera.value = undefined);
  }, [camera]);

  if (draft.value?.camera === camera.id)
    return <ZoneDraftForm draft={draft.value} onChange={(next) => (draft.value = next)} />;
  return (
    <>
      {camera.analysis_state === 'disabled' && (
        <p class="message" data-severity="warning">
          This camera is not analyzed, so it raises no alerts.
        </p>
      )}
      {Array.from({ length: Math.max(camera.zones.length, 1) }, (_, zone) => (
        <ZoneArming key={zone} camera={camera} zone={zone} />
      ))}
      {hasRole('admin') && camera.state !== 'removed' && (
        <Button icon={PenLine} onClick={() => (draft.value = { camera: camera.id, zones: camera.zones, openPath: [] })}>
          Edit zones
        </Button>
      )}
    </>
  );
}
