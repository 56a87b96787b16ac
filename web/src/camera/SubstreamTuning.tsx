import { Gauge } from 'lucide-preact';
import { useState } from 'preact/hooks';
import { tuneSubstream } from '../api/commands';
import type { SubstreamSettings } from '../api/types';
import { Button } from '../ui/Button';
import { ErrorMessage } from '../ui/indicators';
import { useAction } from '../ui/use-action';

/** A button that lowers the frame rate of an ONVIF camera's substream, and what the device then reports. */
export function SubstreamTuning({ camera }: { camera: string }) {
  const [settings, setSettings] = useState<SubstreamSettings>();
  const { run, isPending, error } = useAction();
  return (
    <>
      <Button
        icon={Gauge}
        title="Analysis then decodes less. Some cameras restart both streams."
        disabled={isPending}
        onClick={() => run('Set the substream', async () => setSettings(await tuneSubstream(camera)))}
      >
        Set substream to 5 fps
      </Button>
      <ErrorMessage error={error} />
      {settings && (
        <p class="message" data-severity="ok">
          The substream has {settings.fps} fps and a keyframe every {settings.gop_frames} frames.
        </p>
      )}
    </>
  );
}
