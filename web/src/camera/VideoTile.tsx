import { Maximize, X } from 'lucide-preact';
import { useEffect, useRef, useState } from 'preact/hooks';
import { MaskOverlay } from '../evidence/MaskPanel';
import { formatDateTime } from '../lib/format';
import { isLiveSocketAvailable } from '../live/live-socket';
import type { CameraPlayer } from '../player/camera-player';
import type { Playhead } from '../player/playhead';
import { RegionOverlay } from '../search/RegionOverlay';
import { Button } from '../ui/Button';
import { ZoneOverlay } from '../zones/ZoneOverlay';
import { CameraTitle } from './CameraTitle';
import { TileOverlay } from './TileOverlay';
import type { Workspace } from './workspace';

interface VideoTileProps {
  id: string;
  workspace: Workspace;
  isFocused: boolean;
  onFocus: () => void;
  onClose: () => void;
}

export function VideoTile({ id, workspace, isFocused, onFocus, onClose }: VideoTileProps) {
  const tileRef = useRef<HTMLDivElement>(null);
  const canvasRef = useRef<HTMLCanvasElement>(null);
  const [player, setPlayer] = useState<CameraPlayer>();

  useEffect(() => {
    if (!canvasRef.current) return;
    const created = workspace.players.addPlayer(canvasRef.current, id);
    setPlayer(created);
    return () => workspace.players.removePlayer(created);
  }, [workspace, id]);

  const toggleFullscreen = () =>
    void (document.fullscreenElement ? document.exitFullscreen() : tileRef.current?.requestFullscreen());

  return (
    <div
      ref={tileRef}
      class="video-tile"
      aria-current={isFocused}
      data-camera={id}
      data-state={player?.state.value}
      onPointerDown={onFocus}
      onFocusIn={onFocus}
    >
      <div class="video-frame">
        <canvas ref={canvasRef} />
        <ZoneOverlay camera={id} />
        <RegionOverlay camera={id} />
        <MaskOverlay workspace={workspace} camera={id} />
      </div>
      {player && <TileOverlay id={id} player={player} workspace={workspace} />}
      <PlaybackLabel playhead={workspace.playhead} />
      <header class="row">
        <CameraTitle id={id} />
        <span class="grow" />
        {player?.liveStream.value === 'sub' && workspace.playhead.isLive.value && (
          <Button title="Return to the main stream" isPressed onClick={() => player.selectLiveStream('main')}>
            Substream
          </Button>
        )}
        <Button icon={Maximize} title="Full screen" onClick={toggleFullscreen} />
        <Button icon={X} title="Close" onClick={onClose} />
      </header>
    </div>
  );
}

/** Marks a picture that is not live. In full screen, nothing outside the tile is visible. */
function PlaybackLabel({ playhead: { isLive, isPaused, time } }: { playhead: Playhead }) {
  if (isLive.value && isLiveSocketAvailable.value) return null;
  return (
    <time>
      {isPaused.value ? 'Paused' : 'Recorded'} {formatDateTime(time.value)}
    </time>
  );
}
