import type { CameraCounts } from '../api/types';
import { formatCount } from '../lib/format';
import { Statistic } from '../ui/indicators';

export function CameraStatistics({ counts }: { counts: CameraCounts }) {
  const { total, recording, analyzable, analyzed, unreachable = 0 } = counts;
  return (
    <>
      <Statistic
        label="Not recording"
        value={formatCount(total - recording - unreachable)}
        severity={recording + unreachable < total ? 'danger' : undefined}
      >
        {formatCount(recording)} of {formatCount(total)} cameras are recording
        {unreachable > 0 && `, ${formatCount(unreachable)} unknown`}
      </Statistic>
      <Statistic
        label="Not analyzed"
        value={formatCount(analyzable - analyzed)}
        severity={analyzed < analyzable ? 'warning' : undefined}
      >
        {formatCount(analyzed)} of {formatCount(analyzable)} substreams are analyzed
      </Statistic>
      <Statistic
        label="Without a substream"
        value={formatCount(total - analyzable)}
        severity={analyzable < total ? 'warning' : undefined}
      >
        Recorded only: these never raise alerts
      </Statistic>
    </>
  );
}
