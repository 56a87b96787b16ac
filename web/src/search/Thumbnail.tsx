import './search.css';
import { ImageOff } from 'lucide-preact';
import { useEffect, useState } from 'preact/hooks';
import { buildThumbnailUrl } from '../api/queries';

/** Times that are shown for less, as under a moving pointer, send no request. */
const DEBOUNCE_MS = 80;

/** A small picture from within 5 s of time. */
export function Thumbnail({ camera, time }: { camera: string; time: number }) {
  const url = buildThumbnailUrl(camera, time);
  const [requestedUrl, setRequestedUrl] = useState<string>();
  const [missingUrl, setMissingUrl] = useState<string>();
  useEffect(() => {
    const timer = setTimeout(() => setRequestedUrl(url), DEBOUNCE_MS);
    return () => clearTimeout(timer);
  }, [url]);
  const isMissing = missingUrl !== undefined && missingUrl === requestedUrl;
  return (
    <div
      class="thumbnail"
      data-state={isMissing ? 'missing' : undefined}
      title={isMissing ? 'No thumbnail' : undefined}
    >
      {isMissing && <ImageOff size={18} />}
      {!isMissing && requestedUrl === url && <img key={url} src={url} alt="" onError={() => setMissingUrl(url)} />}
    </div>
  );
}
