import { VideoOff } from 'lucide-preact';
import type { ComponentChildren } from 'preact';
import { useLayoutEffect, useRef, useState } from 'preact/hooks';
import { formatIdentifier } from '../lib/format';
import { Picture } from '../player/picture';
import { cameraProblems } from '../state/cluster';
import { isPageVisible } from '../state/visibility';
import { EmptyState } from '../ui/indicators';
import { isLiveSocketAvailable } from './live-socket';
import { LiveVideo } from './live-video';

const STATUS_INTERVAL_MS = 100;

/** A camera's substream. It is covered or labeled unless it is current, so that a frozen frame never passes for video. */
export function LivePicture({ camera }: { camera: string }) {
  const canvasRef = useRef<HTMLCanvasElement>(null);
  const [state, setState] = useState('loading');
  const [failureMessage, setFailureMessage] = useState<string>();
  const isVisible = isPageVisible.value;

  useLayoutEffect(() => {
    if (!canvasRef.current || !isVisible) return;
    const video = new LiveVideo(new Picture(canvasRef.current), camera, 'sub');
    const timer = setInterval(() => {
      const status = video.getStatus();
      setState(status.state);
      setFailureMessage(status.state === 'failed' ? status.message : undefined);
    }, STATUS_INTERVAL_MS);
    return () => {
      clearInterval(timer);
      video.close();
      setState('loading');
    };
  }, [camera, isVisible]);

  return (
    <div class="live-picture" data-camera={camera} data-state={state}>
      <canvas ref={canvasRef} />
      {state === 'still' && <StillNotice />}
      {state !== 'ready' && state !== 'still' && (
        <div class="tile-overlay">
          {state === 'loading' ? (
            <EmptyState title="Loading…" />
          ) : (
            <NoLiveVideo camera={camera} detail={failureMessage} />
          )}
        </div>
      )}
    </div>
  );
}

export function StillNotice() {
  return <strong class="still-notice">Earlier picture: waiting for live video</strong>;
}

interface NoLiveVideoProps {
  camera: string;
  detail?: string;
  /** Remedies for a camera that is recording. */
  children?: ComponentChildren;
}

export function NoLiveVideo({ camera, detail, children }: NoLiveVideoProps) {
  const problem = cameraProblems.value.get(camera);
  const cause = problem?.kind === 'not_recording' || !detail ? problem?.cause : undefined;
  return (
    <EmptyState icon={VideoOff} title="No live video">
      {!isLiveSocketAvailable.value
        ? 'The gateway is unreachable, or a proxy does not pass WebSockets.'
        : cause
          ? formatIdentifier(cause)
          : (detail ?? 'No current frame has arrived. The link to the gateway may be too slow.')}
      {problem?.kind !== 'not_recording' && children}
    </EmptyState>
  );
}
