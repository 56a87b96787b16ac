import { PenLine } from 'lucide-preact';
import { useLayoutEffect } from 'preact/hooks';
import type { Camera } from '../api/types';
import { hasRole } from '../state/session';
import { Button } from '../ui/Button';
import { createDraft } from './draft';
import { ZoneArming } from './ZoneArming';
import { ZoneDraftForm } from './ZoneDraftForm';
import { inspectedCamera, zoneDrafts } from './ZoneOverlay';

export function ZonePanel({ camera }: { camera: Camera }) {
  useLayoutEffect(() => {
    inspectedCamera.value = camera;
    return () => (inspectedCamera.value = undefined);
  }, [camera]);

  const draft = zoneDrafts.getDraft(camera.id);
  if (draft)
    return <ZoneDraftForm camera={camera} draft={draft} onChange={(next) => zoneDrafts.setDraft(camera.id, next)} />;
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
        <Button icon={PenLine} onClick={() => zoneDrafts.setDraft(camera.id, createDraft(camera))}>
          Edit zones
        </Button>
      )}
    </>
  );
}
