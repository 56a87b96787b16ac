import { probeCamera } from '../api/commands';
import type { Camera, Stage } from '../api/types';
import {
  formatBitrate,
  formatCount,
  formatDateTime,
  formatIdentifier,
  formatLatency,
  formatServerMessage,
} from '../lib/format';
import { PENDING_CREDENTIALS_TEXT } from '../state/cluster';
import { hasRole } from '../state/session';
import { PropertyList } from '../ui/indicators';
import { Probe } from './Probe';
import { SubstreamTuning } from './SubstreamTuning';

function describeStage({ queue_depth, wait_ms, skips = {} }: Stage): string {
  const skipTexts = Object.entries(skips).map(
    ([reason, count]) => `${formatCount(count)} skipped (${reason.replaceAll('_', ' ')})`,
  );
  return [`${queue_depth} queued`, `wait ${formatLatency(wait_ms)}`, ...skipTexts].join(', ');
}

export function CameraDetails({ camera }: { camera: Camera }) {
  const { stages = [], last_move: move } = camera;
  const warnings = [...(camera.warnings ?? []), ...(camera.credentials_pending ? [PENDING_CREDENTIALS_TEXT] : [])];
  return (
    <>
      <PropertyList
        properties={{
          ID: camera.id,
          State: formatIdentifier(camera.state),
          Cause: camera.cause && formatIdentifier(camera.cause),
          Detail: formatServerMessage(camera.message ?? ''),
          Priority: formatIdentifier(camera.priority),
          'Recording lag': formatLatency(camera.recording_lag_ms),
          Bitrate: `${camera.measured_mbps.toFixed(1)} of ${formatBitrate(camera.bitrate_mbps)}`,
          Retention: camera.retention,
          Owner: camera.owner,
          Standby: camera.standby,
          'Last move':
            move && `From ${move.from} at ${formatDateTime(move.time)}: ${formatIdentifier(move.reason).toLowerCase()}`,
        }}
      />
      {warnings.map((warning) => (
        <p key={warning} class="message" data-severity="warning">
          {formatServerMessage(warning)}
        </p>
      ))}
      <h2>Analysis</h2>
      <PropertyList
        properties={{
          State: formatIdentifier(camera.analysis_state),
          Blind: camera.blind_cause && formatIdentifier(camera.blind_cause),
          Detail: formatServerMessage(camera.analysis_message ?? ''),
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
      {hasRole('admin') && camera.onvif_url && camera.sub_url && <SubstreamTuning camera={camera.id} />}
    </>
  );
}
