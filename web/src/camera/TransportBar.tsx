import { Download, Link, Lock, Pause, Play, Radio, RotateCcw, RotateCw, StepBack, StepForward } from 'lucide-preact';
import { ExportDialog } from '../evidence/ExportDialog';
import { HoldDialog } from '../evidence/HoldDialog';
import { formatDay, formatTime } from '../lib/format';
import { encodeTime, SECOND } from '../lib/time';
import { hasRole } from '../state/session';
import { Button } from '../ui/Button';
import { openDialog } from '../ui/Dialog';
import { Select } from '../ui/fields';
import { useShortcuts } from '../ui/use-shortcuts';
import { GoToTimeDialog } from './GoToTimeDialog';
import { PlaybackLinkDialog } from './PlaybackLinkDialog';
import type { Workspace } from './workspace';

const SPEEDS = [0.25, 0.5, 1, 2, 4, 8];
const SKIP_MS = 10 * SECOND;
/** One frame at 25 fps. */
const STEP_MS = 40;

/** The playback controls, and the actions on the focused camera. */
export function TransportBar({ workspace, camera }: { workspace: Workspace; camera: string }) {
  const { playhead } = workspace;
  const isPaused = playhead.isPaused.value;
  const isLive = playhead.isLive.value;
  const togglePause = () => playhead.setPaused(!isPaused);
  const skipTime = (offset: number) => workspace.jumpTo(playhead.time.value + offset);
  function stepFrame(offset: number) {
    playhead.setPaused(true);
    skipTime(offset);
  }
  useShortcuts({
    ' ': togglePause,
    arrowleft: () => skipTime(-SKIP_MS),
    arrowright: () => skipTime(SKIP_MS),
    ',': () => stepFrame(-STEP_MS),
    '.': () => stepFrame(STEP_MS),
    l: () => workspace.jumpTo(),
  });
  const openClipDialog = (ClipDialog: typeof ExportDialog) =>
    openDialog(<ClipDialog camera={camera} interval={workspace.getClipInterval()} />);

  return (
    <div class="toolbar transport-bar">
      <div>
        <Button icon={RotateCcw} variant="plain" title="Back 10 s (←)" onClick={() => skipTime(-SKIP_MS)} />
        <Button icon={StepBack} variant="plain" title="Step back (,)" onClick={() => stepFrame(-STEP_MS)} />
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
          onClick={() => stepFrame(STEP_MS)}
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
          formatOption={(speed) => `${speed}×`}
          value={playhead.speed.value}
          onChange={(speed) => (playhead.speed.value = speed)}
        />
      )}
      <PlayheadTime workspace={workspace} />
      <Button icon={Radio} title="Live view (L)" isPressed={isLive} onClick={() => workspace.jumpTo()}>
        {isLive ? 'Live' : 'Go live'}
      </Button>
      <span class="grow" />
      <Button icon={Link} title="Link for VLC or ffplay" onClick={() => openClipDialog(PlaybackLinkDialog)} />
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
      </time>
    </Button>
  );
}
