import type { ClusterStorage, Status } from '../api/types';
import { formatBitrate, formatBytes, formatCount, formatDuration } from '../lib/format';
import { SECOND } from '../lib/time';
import { isClusterAdmin } from '../state/session';
import { openDialog } from '../ui/Dialog';
import { Age, Meter, Statistic } from '../ui/indicators';
import { FULL_SAMPLING_FPS } from './budgets';
import { RetentionDialog } from './RetentionDialog';

export function ClusterStatistics({ status }: { status: Status }) {
  const { cameras } = status;
  return (
    <div class="columns full-width">
      <Statistic
        label="Recording"
        value={`${formatCount(cameras.recording)} / ${formatCount(cameras.total)}`}
        severity={cameras.recording < cameras.total ? 'danger' : undefined}
      >
        cameras{status.control_leader && `, ${formatBitrate(status.ingest_mbps)}`}
      </Statistic>
      {status.control_leader ? (
        <LeaderStatistics status={status} />
      ) : (
        ['Detection', 'Storage', 'Retention that the disks hold', 'Single-copy video'].map((label) => (
          <Statistic key={label} label={label} value="Unknown" severity="warning">
            No control leader
          </Statistic>
        ))
      )}
    </div>
  );
}

/** The figures that only the control leader knows. */
function LeaderStatistics({ status }: { status: Status }) {
  const { storage } = status;
  return (
    <>
      <Statistic
        label="Detection"
        value={`${formatCount(status.detection_fps)} frames/s`}
        severity={status.sampling_fps < FULL_SAMPLING_FPS ? 'warning' : undefined}
      >
        Sampling at {status.sampling_fps.toFixed(1)} of {FULL_SAMPLING_FPS} fps
      </Statistic>
      <Statistic label="Storage" value={formatBytes(storage.used_bytes)}>
        <Meter value={storage.used_bytes} limit={storage.capacity_bytes} />
        of {formatBytes(storage.capacity_bytes)}
        {storage.held_bytes > 0 && `, ${formatBytes(storage.held_bytes)} held past retention`}
      </Statistic>
      <RetentionStatistic storage={storage} />
      <RepairStatistic repair={storage.repair} />
    </>
  );
}

function RetentionStatistic({
  storage: { capacity_seconds, retention_seconds, oldest_video, protected_since },
}: {
  storage: ClusterStorage;
}) {
  const isKnown = capacity_seconds > 0;
  return (
    <Statistic
      label="Retention that the disks hold"
      value={isKnown ? formatDuration(capacity_seconds * SECOND) : '–'}
      severity={isKnown && capacity_seconds < retention_seconds ? 'danger' : undefined}
    >
      <div>
        {retention_seconds > 0
          ? `Configured: ${formatDuration(retention_seconds * SECOND)}`
          : 'Limited by disk space only'}{' '}
        {isClusterAdmin.value && (
          <button class="link" title="Change the retention" onClick={() => openDialog(<RetentionDialog />)}>
            Change
          </button>
        )}
      </div>
      {protected_since && (
        <div>
          Repaired only back to <Age since={protected_since} />. Older video may have one copy.
        </div>
      )}
      {oldest_video && (
        <div>
          Oldest video: <Age since={oldest_video} />
        </div>
      )}
    </Statistic>
  );
}

function RepairStatistic({ repair }: { repair: ClusterStorage['repair'] }) {
  const hasSingleCopy = repair.single_copy_bytes > 0;
  const totalBytes = repair.copied_bytes + repair.pending_bytes;
  const progress = (
    <>
      <Meter value={repair.copied_bytes} limit={totalBytes} />
      {repair.bytes_per_second > 0
        ? `Repairing at ${formatBytes(repair.bytes_per_second)}/s, ${formatDuration(repair.remaining_seconds * SECOND)} left`
        : `${formatBytes(repair.pending_bytes)} waits for repair`}
    </>
  );
  return (
    <Statistic
      label="Single-copy video"
      value={formatBytes(repair.single_copy_bytes)}
      severity={hasSingleCopy ? 'warning' : undefined}
    >
      {hasSingleCopy || repair.pending_bytes > 0 ? progress : 'Nothing to repair'}
      {repair.single_domain_bytes > 0 && <div>{formatBytes(repair.single_domain_bytes)} is in one failure domain</div>}
    </Statistic>
  );
}
