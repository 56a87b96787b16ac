import { useState } from 'preact/hooks';
import { createPlaybackLink } from '../api/commands';
import { IntervalFields, type ClipProps } from '../evidence/IntervalFields';
import { formatDateTime } from '../lib/format';
import { getCameraTitle } from '../state/directory';
import { Dialog, openDialog } from '../ui/Dialog';
import { CopyField, SegmentedControl } from '../ui/fields';

const MODES = ['live', 'recording'] as const;

export function PlaybackLinkDialog({ camera, interval: initialInterval }: ClipProps) {
  const [mode, setMode] = useState<(typeof MODES)[number]>('live');
  const [interval, changeInterval] = useState(initialInterval);
  const title = `Link to ${getCameraTitle(camera)}`;

  async function createLink() {
    const link = await createPlaybackLink(camera, mode === 'live' ? undefined : interval);
    openDialog(
      <Dialog title={title}>
        <CopyField
          label="URL for VLC or ffplay"
          value={new URL(link.hls_url, location.origin).href}
          hint={`Anyone who has it can watch until ${formatDateTime(link.expires_at)}.`}
        />
        {link.rtsp_url && <CopyField label="RTSP URL for a video wall" value={link.rtsp_url} />}
      </Dialog>,
    );
  }

  return (
    <Dialog title={title} submitLabel="Create link" onSubmit={createLink}>
      <SegmentedControl label="Content" options={MODES} value={mode} onChange={setMode} />
      {mode === 'recording' && <IntervalFields interval={interval} onChange={changeInterval} />}
    </Dialog>
  );
}
