import { useState } from 'preact/hooks';
import { buildUrl } from '../api/http';
import { buildMediaUrl } from '../api/queries';
import { getCameraTitle } from '../state/directory';
import { Dialog } from '../ui/Dialog';
import { SegmentedControl } from '../ui/fields';
import { ClipSummary, useClipContent } from './ClipSummary';
import { IntervalFields, type ClipProps } from './IntervalFields';

const FORMATS = ['evidence.zip', 'video.mp4'] as const;
const FORMAT_LABELS = { 'evidence.zip': 'Signed evidence', 'video.mp4': 'MP4 only' };

/** Uses the browser's download manager, which streams to disk and shows the progress. */
function startDownload(url: string): void {
  Object.assign(document.createElement('a'), { href: url, download: '' }).click();
}

export function ExportDialog({ camera, interval: initialInterval }: ClipProps) {
  const [interval, changeInterval] = useState(initialInterval);
  const [format, setFormat] = useState<(typeof FORMATS)[number]>('evidence.zip');
  const content = useClipContent({ camera, interval });
  return (
    <Dialog
      title={`Export ${getCameraTitle(camera)}`}
      submitLabel="Download"
      isSubmitDisabled={!content.data?.recordedDuration}
      onSubmit={() => startDownload(buildMediaUrl(camera, format, interval))}
    >
      <SegmentedControl
        label="Format"
        options={FORMATS}
        formatOption={(option) => FORMAT_LABELS[option]}
        value={format}
        onChange={setFormat}
      />
      <IntervalFields interval={interval} onChange={changeInterval} />
      <ClipSummary {...content} />
      {format === 'evidence.zip' ? (
        <p class="muted">
          A ZIP file with a standard MP4 and a signed manifest of its hashes and gaps. Check it offline with{' '}
          <span class="monospace">faircam verify</span> and the cluster's{' '}
          <a href={buildUrl('/evidence-key.pem')} download>
            public key
          </a>
          .
        </p>
      ) : (
        <p class="muted">A standard MP4 without a manifest. It cannot be verified later.</p>
      )}
    </Dialog>
  );
}
