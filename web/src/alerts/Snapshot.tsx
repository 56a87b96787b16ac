import { ImageOff } from 'lucide-preact';
import { useEffect, useState } from 'preact/hooks';
import { describeError } from '../api/http';
import { startTask } from '../lib/async';
import { toPercent } from '../lib/math';
import type { TrackedAlert } from './alert-set';
import { getCachedSnapshot, loadSnapshot } from './snapshot-cache';

/** The frame that raised an alert, with the detected object's bounding box. */
export function Snapshot({ alert }: { alert: TrackedAlert }) {
  const { id, time, snapshot_url } = alert;
  const [image, setImage] = useState<{ url?: string; error?: string }>({ url: getCachedSnapshot(id) });
  useEffect(
    () =>
      startTask(async (signal) => {
        const showError = (error: unknown) => setImage({ error: `No snapshot: ${describeError(error)}` });
        const url = await loadSnapshot({ id, time, snapshot_url }, showError, signal);
        if (url) setImage({ url });
      }),
    [id, time, snapshot_url],
  );

  const [left, top, width, height] = alert.box.map(toPercent);
  return (
    <div class="snapshot" title={image.error}>
      {image.error && <ImageOff size={18} />}
      {image.url && (
        <div class="snapshot-frame">
          <img src={image.url} alt="Snapshot" />
          <span class="snapshot-box" style={{ left, top, width, height }} />
        </div>
      )}
    </div>
  );
}
