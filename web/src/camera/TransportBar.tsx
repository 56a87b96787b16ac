import {
  Download,
  Link,
  Lock,
  Move,
  Pause,
  Play,
  Radio,
  RotateCcw,
  RotateCw,
  StepBack,
  StepForward,
} from 'lucide-preact';
import { ExportDialog } from '../evidence/ExportDialog';
import { HoldDialog } from '../evidence/HoldDialog';
import { formatDay, formatTime } from '../lib/format';
import { encodeTime, SECOND } from '../lib/time';
import { isLiveSocketAvailable } from '../live/live-socket';
import { hasRole } from '../state/session';
import { Button } from '../ui/Button';
import { openDialog } from '../ui/Dialog';
import { Select } from '../ui/fields';
import { useShortcuts } from '../ui/use-shortcuts';
import { GoToTimeDialog } from './GoToTimeDialog';
import { PlaybackLinkDialog } from './PlaybackLinkDialog';
import type { Workspace } from './workspace';

const SPEEDS = [-256, -64, -16, -4, -1, 0.25, 0.5, 1, 2, 4, 8, 16, 64, 256];
const SKIP_MS = 10 * SECOND;

interface TransportBarProps {
  workspace: Workspace;
  /** The focused camera. */
  camera: string;
  cameras: string[];
}

/** The playback controls, and the actions on the focused camera. */
export function TransportBar({ workspace, camera, cameras }: TransportBarProps) {
  const { playhead, players } = workspace;
  const isPaused = playhead.isPaused.value;
  const isLive = playhead.isLive.value;
  const liveLabel = isLiveSocketAvailable.value ? 'Live' : 'Live, delayed';
  const togglePause = () => (playhead.isPaused.value ? playhead.setPaused(false) : players.pauseOn(camera));
  const skipTime = (offset: number) => workspace.jumpTo(playhead.time.value + offset);
  const stepFrame = (direction: 1 | -1) => players.stepFrame(camera, direction);

  useShortcuts({
    ' ': togglePause,
    arrowleft: () => skipTime(-SKIP_MS),
    arrowright: () => skipTime(SKIP_MS),
    ',': () => stepFrame(-1),
    '.': () => stepFrame(1),
    l: () => workspace.jumpTo(),
  });
  const openClipDialog = (ClipDialog: typeof ExportDialog) =>
    openDialog(<ClipDialog cameras={cameras} selectedCameras={[camera]} interval={workspace.getClipInterval()} />);

  return (
    <div class="toolbar transport-bar">
      <div>
        <Button icon={RotateCcw} variant="plain" title="Back 10 s (←)" onClick={() => skipTime(-SKIP_MS)} />
        <Button icon={StepBack} variant="plain" title="Step back (,)" onClick={() => stepFrame(-1)} />
        <Button
          icon={isPaused ? Play : Pause}
          title={isPaused ? 'Play (Space)' : 'Pause (Space)'}
          onClick={togglePause}
        />
        <Button
          icon={StepForward}
          variant="plain"
          title="Step forward (.)"
          disabled={isLive}
          onClick={() => stepFrame(1)}
        />
        <Button
          icon={RotateCw}
          variant="plain"
          title="Forward 10 s (→)"
          disabled={isLive}
          onClick={() => skipTime(SKIP_MS)}
        />
      </div>
      {!isLive && (
        <Select
          label="Speed"
          options={SPEEDS}
          formatOption={(speed) => `${speed < 0 ? 'Reverse ' : ''}${Math.abs(speed)}×`}
          value={playhead.speed.value}
          onChange={(speed) => (playhead.speed.value = speed)}
        />
      )}
      <PlayheadTime workspace={workspace} />
      <Button icon={Radio} title="Live view (L)" isPressed={isLive} onClick={() => workspace.jumpTo()}>
        {isLive ? liveLabel : 'Go live'}
      </Button>
      <span class="grow" />
      {hasRole('ptz_operator') && (
        <Button
          icon={Move}
          title="Pan, tilt and zoom"
          isPressed={workspace.isSteering.value}
          onClick={() => (workspace.isSteering.value = !workspace.isSteering.value)}
        />
      )}
      <Button
        icon={Link}
        title="Link for VLC or ffplay"
        onClick={() => openDialog(<PlaybackLinkDialog camera={camera} interval={workspace.getClipInterval()} />)}
      />
      {hasRole('operator') && (
        <Button icon={Lock} onClick={() => openClipDialog(HoldDialog)}>
          Hold
        </Button>
      )}
      <Button icon={Download} variant="primary" onClick={() => openClipDialog(ExportDialog)}>
        Export
      </Button>
    </div>
  );
}

function PlayheadTime({ workspace }: { workspace: Workspace }) {
  const time = workspace.playhead.time.value;
  return (
    <Button
      variant="plain"
      title="Go to a time"
      onClick={() => openDialog(<GoToTimeDialog initialTime={time} onSubmit={(target) => workspace.jumpTo(target)} />)}
    >
      <time class="playhead-time" dateTime={encodeTime(time)}>
        {formatDay(time)} <strong class="clock-time">{formatTime(time)}</strong>
        {workspace.playhead.isPaused.value && encodeTime(time).slice(-5, -1)}
      </time>
    </Button>
  );
}
