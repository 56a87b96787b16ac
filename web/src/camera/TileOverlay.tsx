import { SkipForward, TriangleAlert, VideoOff } from 'lucide-preact';
import { queryTimeline } from '../api/queries';
import { formatDateTime, formatLatency } from '../lib/format';
import { containsTime, getDuration, MINUTE, SECOND } from '../lib/time';
import { NoLiveVideo, StillNotice } from '../live/LivePicture';
import type { CameraPlayer } from '../player/camera-player';
import { useQuery } from '../state/polling';
import { convertGap } from '../timeline/entries';
import { Button } from '../ui/Button';
import { EmptyState } from '../ui/indicators';
import type { Workspace } from './workspace';

/** The playhead and the API's times are rounded to milliseconds independently. */
const ROUNDING_MS = 1;

interface OverlayProps {
  id: string;
  workspace: Workspace;
}

/** Covers the picture whenever it is not the one at the playhead, so that a frozen frame never passes for video. */
export function TileOverlay({ player, ...props }: OverlayProps & { player: CameraPlayer }) {
  const state = player.state.value;
  if (state === 'ready') return null;
  if (state === 'still') return <StillNotice />;
  return (
    <div class="tile-overlay">
      {(state === 'loading' || state === 'pending') && <EmptyState title="Loading…" />}
      {state === 'no_video' &&
        (props.workspace.playhead.isLive.value ? <NoLiveVideo camera={props.id} /> : <GapNotice {...props} />)}
      {state === 'failed' && (
        <EmptyState icon={TriangleAlert} title="The video cannot be played">
          {player.failureMessage.value}
        </EmptyState>
      )}
    </div>
  );
}

function GapNotice({ id, workspace }: OverlayProps) {
  const time = workspace.playhead.time.value + ROUNDING_MS;
  const start = Math.floor(time / MINUTE) * MINUTE;
  const { data, error } = useQuery(queryTimeline(id, { start, end: start + MINUTE }), SECOND);
  const gap = data?.gaps.map(convertGap).find((candidate) => containsTime(candidate, time));
  if (!gap)
    return (
      <EmptyState icon={VideoOff} title="No video at this time">
        {error}
      </EmptyState>
    );
  const isOpen = gap.end === Infinity;
  return (
    <EmptyState icon={VideoOff} title={gap.title}>
      <span>
        {isOpen ? 'Since' : `${formatLatency(getDuration(gap))} from`} {formatDateTime(gap.start)}
      </span>
      <small>{gap.detail}</small>
      {!isOpen && (
        <Button icon={SkipForward} onClick={() => workspace.jumpTo(gap.end)}>
          Skip gap
        </Button>
      )}
    </EmptyState>
  );
}
