import './camera.css';
import { Cctv } from 'lucide-preact';
import { useEffect, useLayoutEffect, useState } from 'preact/hooks';
import { getCameraIds, route } from '../state/router';
import { Timeline } from '../timeline/Timeline';
import { TimelineFooter } from '../timeline/TimelineFooter';
import { useTracks } from '../timeline/use-tracks';
import { EmptyState } from '../ui/indicators';
import { inspectedCamera } from '../zones/ZoneOverlay';
import { CameraPicker } from './CameraPicker';
import { Inspector } from './Inspector';
import { TransportBar } from './TransportBar';
import { VideoTile } from './VideoTile';
import { MAX_CAMERA_COUNT, Workspace } from './workspace';

export function CameraScreen() {
  const { parameters } = route.value;
  const ids = getCameraIds(route.value).slice(0, MAX_CAMERA_COUNT);
  const [workspace] = useState(() => new Workspace());
  const [requestedFocus, setRequestedFocus] = useState<string>();
  const tracks = useTracks(ids, workspace.viewport);
  const focusedTrack = tracks.find((track) => track.camera === requestedFocus) ?? tracks[0];
  const focusedId = focusedTrack?.camera;
  const isEditingZones = inspectedCamera.value !== undefined && workspace.zoneDraft.value?.camera === focusedId;

  useEffect(() => workspace.startPlayback(), [workspace]);
  useLayoutEffect(
    () => workspace.jumpTo(Date.parse(parameters.get('time') ?? '') || undefined),
    [workspace, parameters],
  );

  return (
    <main class="screen camera-screen">
      <CameraPicker shownIds={ids} onChange={(next) => workspace.showCameras(next)} />
      {focusedTrack ? (
        <>
          <section class="panel" aria-label="Player">
            <div class="video-grid" data-count={ids.length} data-focus-only={isEditingZones}>
              {ids.map((id) => (
                <VideoTile
                  key={id}
                  id={id}
                  workspace={workspace}
                  isFocused={id === focusedId}
                  onFocus={() => setRequestedFocus(id)}
                  onClose={() => workspace.showCameras(ids.filter((other) => other !== id))}
                />
              ))}
            </div>
            <TransportBar workspace={workspace} camera={focusedTrack.camera} />
            <Timeline workspace={workspace} tracks={tracks} />
            <TimelineFooter workspace={workspace} />
          </section>
          <Inspector workspace={workspace} track={focusedTrack} />
        </>
      ) : (
        <section class="panel camera-placeholder">
          <EmptyState icon={Cctv} title="Select a camera">
            Add others with + to play up to four in sync.
          </EmptyState>
        </section>
      )}
    </main>
  );
}
