import { Maximize, X } from 'lucide-preact';
import { useEffect, useRef, useState } from 'preact/hooks';
import type { CameraPlayer } from '../player/camera-player';
import { getCameraTitle } from '../state/directory';
import { Button } from '../ui/Button';
import { ZoneOverlay } from '../zones/ZoneOverlay';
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
      </div>
      {player && <TileOverlay id={id} player={player} workspace={workspace} />}
      <header class="row">
        <strong class="truncate">{getCameraTitle(id)}</strong>
        <span class="grow" />
        <Button icon={Maximize} title="Full screen" onClick={toggleFullscreen} />
        <Button icon={X} title="Close" onClick={onClose} />
      </header>
    </div>
  );
}
