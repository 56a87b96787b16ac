import { useState } from 'preact/hooks';
import { buildUrl } from '../api/http';
import { buildCaseUrl, buildMediaUrl } from '../api/queries';
import { hasOverlap } from '../lib/time';
import { Dialog } from '../ui/Dialog';
import { SegmentedControl } from '../ui/fields';
import { CameraChoice, describeCameras, MAX_CASE_CAMERA_COUNT } from './CameraChoice';
import { ClipSummary, useClipContent } from './ClipSummary';
import { startDownload } from './download';
import { IntervalFields, type CaseProps } from './IntervalFields';
import { startMaskedExport } from './MaskedExports';
import { getMaskInterval, getMasks } from './masks';

const FORMAT_LABELS = { masked: 'Masked evidence', 'evidence.zip': 'Signed evidence', 'video.mp4': 'MP4 only' };
type Format = keyof typeof FORMAT_LABELS;

export function ExportDialog({ cameras, selectedCameras, interval: initialInterval }: CaseProps) {
  const [selected, setSelected] = useState(selectedCameras);
  const [interval, changeInterval] = useState(initialInterval);
  const [chosenFormat, setFormat] = useState<Format>();
  const [camera = ''] = selected;
  const isCase = selected.length > 1;
  const content = useClipContent(selected, interval);
  const drawnMasks = selected.flatMap(getMasks);
  const masks = drawnMasks.filter((mask) => hasOverlap(getMaskInterval(mask), interval));
  const formats: [Format, ...Format[]] = isCase ? ['evidence.zip'] : ['evidence.zip', 'video.mp4'];
  if (!isCase && drawnMasks.length > 0) formats.unshift('masked');
  const format = chosenFormat && formats.includes(chosenFormat) ? chosenFormat : formats[0];
  function startExport() {
    if (format === 'masked') return startMaskedExport(camera, interval, masks);
    return startDownload(isCase ? buildCaseUrl(selected, interval) : buildMediaUrl(camera, format, interval));
  }
  return (
    <Dialog
      title={`Export ${describeCameras(selected)}`}
      submitLabel="Download"
      isSubmitDisabled={
        !content.data?.recordedDuration ||
        selected.length > MAX_CASE_CAMERA_COUNT ||
        (format === 'masked' && masks.length === 0)
      }
      pendingNotice="Starting…"
      onSubmit={startExport}
    >
      {!isCase && (
        <SegmentedControl
          label="Format"
          options={formats}
          formatOption={(option) => FORMAT_LABELS[option]}
          value={format}
          onChange={setFormat}
        />
      )}
      <CameraChoice cameras={cameras} selected={selected} onChange={setSelected} />
      <IntervalFields interval={interval} onChange={changeInterval} />
      <ClipSummary {...content} />
      {drawnMasks.length > 0 && (
        <p class="message" data-severity={format === 'masked' && masks.length === drawnMasks.length ? 'ok' : 'warning'}>
          {format === 'masked'
            ? `Masks in this interval: ${masks.length} of ${drawnMasks.length}.`
            : `This export is not masked. ${isCase ? 'Select one camera' : 'Choose Masked evidence'} to apply masks.`}
        </p>
      )}
      {format !== 'video.mp4' ? (
        <p class="muted">
          A ZIP file with a standard MP4 of each camera, and one signed manifest of their hashes and gaps. Check it
          offline with <span class="monospace">faircam verify</span> and the cluster's{' '}
          <a href={buildUrl('/evidence-key.pem', { for_camera: camera })} download="faircam-evidence-key.pem">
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
