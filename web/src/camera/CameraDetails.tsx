import { probeCamera } from '../api/commands';
import type { Camera, Stage } from '../api/types';
import { formatBitrate, formatCount, formatIdentifier, formatLatency } from '../lib/format';
import { hasRole } from '../state/session';
import { PropertyList } from '../ui/indicators';
import { Probe } from './Probe';

function describeStage({ queue_depth, wait_ms, skips = {} }: Stage): string {
  const skipTexts = Object.entries(skips).map(
    ([reason, count]) => `${formatCount(count)} skipped (${reason.replaceAll('_', ' ')})`,
  );
  return [`${queue_depth} queued`, `wait ${formatLatency(wait_ms)}`, ...skipTexts].join(', ');
}

export function CameraDetails({ camera }: { camera: Camera }) {
  const stages = camera.stages ?? [];
  return (
    <>
      <PropertyList
        properties={{
          ID: camera.id,
          State: formatIdentifier(camera.state),
          Cause: camera.cause && formatIdentifier(camera.cause),
          Detail: camera.message,
          Priority: formatIdentifier(camera.priority),
          'Recording lag': formatLatency(camera.recording_lag_ms),
          Bitrate: `${camera.measured_mbps.toFixed(1)} of ${formatBitrate(camera.bitrate_mbps)}`,
          Owner: camera.owner,
          Standby: camera.standby,
        }}
      />
      <h2>Analysis</h2>
      <PropertyList
        properties={{
          State: formatIdentifier(camera.analysis_state),
          Detail: camera.analysis_message,
          Detector: formatIdentifier(camera.detector),
          'Sampling rate': `${camera.sampling_fps.toFixed(1)} fps`,
          Frames: `${formatCount(camera.frames_analyzed)} analyzed, ${formatCount(camera.frames_skipped)} skipped`,
        }}
      />
      {stages.length > 0 && <h2>Queues</h2>}
      <PropertyList
        properties={Object.fromEntries(stages.map((stage) => [formatIdentifier(stage.stage), describeStage(stage)]))}
      />
      {hasRole('operator') && <Probe sendProbe={() => probeCamera(camera.id)} />}
    </>
  );
}
