import './masks.css';
import { signal, type Signal } from '@preact/signals';
import { useEffect } from 'preact/hooks';
import { describeError, fetchResponse } from '../api/http';
import { buildMediaUrl } from '../api/queries';
import { MINUTE, type Interval } from '../lib/time';
import { getCameraTitle } from '../state/directory';
import { Button } from '../ui/Button';
import { reportFailure } from '../ui/FailureNotices';
import { Meter } from '../ui/indicators';
import { saveFile } from './download';
import { encodeMask, type Mask } from './masks';

interface RunningExport {
  id: number;
  camera: string;
  progress: Signal<number>;
  controller: AbortController;
}

const runningExports = signal<RunningExport[]>([]);
let startedCount = 0;

/** Returns the zip file. A browser moves large blobs to its disk. */
async function receiveArchive({ body }: Response, progress: Signal<number>): Promise<Blob> {
  const blobs: Blob[] = [];
  const reader = body?.pipeThrough(new TextDecoderStream()).getReader();
  let remainder = '';
  for (let chunk = await reader?.read(); chunk?.value; chunk = await reader?.read()) {
    const lines = (remainder + chunk.value).split('\n');
    remainder = lines.pop() ?? '';
    const parts = lines.map((line) => JSON.parse(line) as { progress: number; data: string });
    blobs.push(new Blob(parts.map(({ data }) => Uint8Array.from(atob(data), (byte) => byte.charCodeAt(0)))));
    progress.value = parts.at(-1)?.progress ?? progress.value;
  }
  return new Blob(blobs);
}

async function finishExport(running: RunningExport, response: Response): Promise<void> {
  try {
    const url = URL.createObjectURL(await receiveArchive(response, running.progress));
    saveFile(url, /filename="(.*)"/.exec(response.headers.get('Content-Disposition') ?? '')?.[1]);
    setTimeout(() => URL.revokeObjectURL(url), MINUTE);
  } catch (error) {
    if (!running.controller.signal.aborted)
      reportFailure(`Failed: the masked export of ${getCameraTitle(running.camera)}. ${describeError(error)}`);
  }
  runningExports.value = runningExports.value.filter((other) => other !== running);
}

/** Resolves when the gateway has begun. The export then continues on every screen. */
export async function startMaskedExport(camera: string, interval: Interval, masks: Mask[]): Promise<void> {
  const running = { id: ++startedCount, camera, progress: signal(0), controller: new AbortController() };
  const query = new URLSearchParams(masks.map((mask) => ['mask', encodeMask(mask)]));
  const response = await fetchResponse(`${buildMediaUrl(camera, 'masked-evidence', interval)}&${query.toString()}`, {
    signal: running.controller.signal,
    cache: 'no-store',
  });
  runningExports.value = [...runningExports.value, running];
  void finishExport(running, response);
}

export function MaskedExports() {
  return runningExports.value.map((running) => <ExportProgress key={running.id} {...running} />);
}

function ExportProgress({ camera, progress, controller }: RunningExport) {
  useEffect(() => {
    addEventListener('beforeunload', (event) => event.preventDefault(), { signal: controller.signal });
    return () => controller.abort();
  }, [controller]);
  return (
    <div class="message row export-progress" data-severity="info" role="status">
      <span class="grow">
        Masking {getCameraTitle(camera)}: {Math.floor(100 * progress.value)}%
      </span>
      <Meter value={progress.value} limit={1} />
      <Button onClick={() => controller.abort()}>Cancel</Button>
    </div>
  );
}
