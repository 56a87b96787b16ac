import { useState } from 'preact/hooks';
import { buildUrl } from '../api/http';
import { buildCaseUrl, buildMediaUrl } from '../api/queries';
import { Dialog } from '../ui/Dialog';
import { SegmentedControl } from '../ui/fields';
import { CameraChoice, describeCameras, MAX_CASE_CAMERA_COUNT } from './CameraChoice';
import { ClipSummary, useClipContent } from './ClipSummary';
import { IntervalFields, type CaseProps } from './IntervalFields';

const FORMATS = ['evidence.zip', 'video.mp4'] as const;
const FORMAT_LABELS = { 'evidence.zip': 'Signed evidence', 'video.mp4': 'MP4 only' };

/** Uses the browser's download manager, which streams to disk and shows the progress. */
function startDownload(url: string): void {
  Object.assign(document.createElement('a'), { href: url, download: '' }).click();
}

export function ExportDialog({ cameras, selectedCameras, interval: initialInterval }: CaseProps) {
  const [selected, setSelected] = useState(selectedCameras);
  const [interval, changeInterval] = useState(initialInterval);
  const [format, setFormat] = useState<(typeof FORMATS)[number]>('evidence.zip');
  const isCase = selected.length > 1;
  const content = useClipContent(selected, interval);
  return (
    <Dialog
      title={`Export ${describeCameras(selected)}`}
      submitLabel="Download"
      isSubmitDisabled={!content.data?.recordedDuration || selected.length > MAX_CASE_CAMERA_COUNT}
      onSubmit={() =>
        startDownload(isCase ? buildCaseUrl(selected, interval) : buildMediaUrl(selected[0] ?? '', format, interval))
      }
    >
      {!isCase && (
        <SegmentedControl
          label="Format"
          options={FORMATS}
          formatOption={(option) => FORMAT_LABELS[option]}
          value={format}
          onChange={setFormat}
        />
      )}
      <CameraChoice cameras={cameras} selected={selected} onChange={setSelected} />
      <IntervalFields interval={interval} onChange={changeInterval} />
      <ClipSummary {...content} />
      {isCase || format === 'evidence.zip' ? (
        <p class="muted">
          A ZIP file with a standard MP4 of each camera, and one signed manifest of their hashes and gaps. Check it
          offline with <span class="monospace">faircam verify</span> and the cluster's{' '}
          <a href={buildUrl('/evidence-key.pem', { for_camera: selected[0] })} download="faircam-evidence-key.pem">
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
