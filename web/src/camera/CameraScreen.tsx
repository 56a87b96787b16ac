import './camera.css';
import { computed } from '@preact/signals';
import { Cctv } from 'lucide-preact';
import { useEffect, useLayoutEffect, useState } from 'preact/hooks';
import { clusterStatus } from '../state/cluster';
import { getCameraIds, route } from '../state/router';
import { Timeline } from '../timeline/Timeline';
import { TimelineFooter } from '../timeline/TimelineFooter';
import { useTracks } from '../timeline/use-tracks';
import { EmptyState } from '../ui/indicators';
import { inspectedCamera, zoneDrafts } from '../zones/ZoneOverlay';
import { CameraPicker } from './CameraPicker';
import { Inspector } from './Inspector';
import { PtzPanel } from './PtzPanel';
import { TransportBar } from './TransportBar';
import { VideoTile } from './VideoTile';
import { MAX_CAMERA_COUNT, Workspace } from './workspace';

/** Browsers limit history.replaceState to about three calls a second. */
const ADDRESS_INTERVAL_MS = 500;

/** The first status sets the cluster's clock, which decides whether a link's time is in the past. */
const isClockKnown = computed(() => clusterStatus.value.data !== undefined);

export function CameraScreen() {
  return isClockKnown.value ? <CameraWorkspace /> : <EmptyState title="Loading…" />;
}

function CameraWorkspace() {
  const { parameters } = route.value;
  const ids = getCameraIds(route.value).slice(0, MAX_CAMERA_COUNT);
  const [workspace] = useState(() => new Workspace());
  const tracks = useTracks(ids, workspace.viewport);
  const focusedTrack = tracks.find((track) => track.camera === workspace.requestedFocus.value) ?? tracks[0];
  const focusedId = focusedTrack?.camera;
  const isEditingZones = inspectedCamera.value !== undefined && zoneDrafts.getDraft(focusedId ?? '') !== undefined;

  useEffect(() => workspace.startPlayback(), [workspace]);
  useLayoutEffect(() => {
    workspace.openLink(parameters);
    // The address follows the playhead, so that a reload, a bookmark or the Back button returns to the position.
    let address = location.hash;
    const timer = setInterval(() => {
      if (location.hash !== address) return; // a navigation whose event has not arrived yet
      history.replaceState(null, '', workspace.buildLink(getCameraIds(route.peek())));
      address = location.hash;
    }, ADDRESS_INTERVAL_MS);
    return () => clearInterval(timer);
  }, [workspace, parameters]);

  return (
    <main class="screen camera-screen">
      <CameraPicker shownIds={ids} maxCount={MAX_CAMERA_COUNT} onChange={(next) => workspace.showCameras(next)} />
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
                  onFocus={() => (workspace.requestedFocus.value = id)}
                  onClose={() => workspace.showCameras(ids.filter((other) => other !== id))}
                />
              ))}
            </div>
            <TransportBar workspace={workspace} camera={focusedTrack.camera} cameras={ids} />
            <Timeline workspace={workspace} tracks={tracks} />
            <TimelineFooter workspace={workspace} />
          </section>
          {workspace.isSteering.value ? (
            <PtzPanel key={focusedId} id={focusedTrack.camera} workspace={workspace} />
          ) : (
            <Inspector workspace={workspace} track={focusedTrack} />
          )}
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
