import { SkipForward, TriangleAlert, VideoOff } from 'lucide-preact';
import { queryTimeline } from '../api/queries';
import { formatDateTime, formatLatency } from '../lib/format';
import { containsTime, getDuration, HOUR, MINUTE, SECOND } from '../lib/time';
import { NoLiveVideo, StillNotice } from '../live/LivePicture';
import type { CameraPlayer } from '../player/camera-player';
import { getCamera } from '../state/directory';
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
  const isLive = props.workspace.playhead.isLive.value;
  if (state === 'ready') return null;
  if (state === 'still') return <StillNotice />;
  const failureMessage = state === 'failed' ? player.failureMessage.value : undefined;
  return (
    <div class="tile-overlay">
      {state === 'loading' || state === 'pending' ? (
        <EmptyState title="Loading…" />
      ) : isLive ? (
        <NoLiveVideo camera={props.id} detail={failureMessage}>
          {player.liveStream.value === 'main' && getCamera(props.id)?.sub_url && (
            <Button onClick={() => player.selectLiveStream('sub')}>Show the substream</Button>
          )}
        </NoLiveVideo>
      ) : state === 'no_video' ? (
        <GapNotice {...props} />
      ) : (
        <EmptyState icon={TriangleAlert} title="The video cannot be played">
          {failureMessage}
        </EmptyState>
      )}
    </div>
  );
}

function GapNotice({ id, workspace }: OverlayProps) {
  const time = workspace.playhead.time.value + ROUNDING_MS;
  // A scan passes several minutes a second.
  const span = workspace.playhead.isScanning.value ? HOUR : MINUTE;
  const start = Math.floor(time / span) * span;
  const { data, error } = useQuery(queryTimeline(id, { start, end: start + span }), SECOND);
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
