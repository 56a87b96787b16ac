import type { CameraCounts } from '../api/types';
import { formatCount } from '../lib/format';
import { Statistic } from '../ui/indicators';

export function CameraStatistics({ counts: { total, recording, analyzable, analyzed } }: { counts: CameraCounts }) {
  return (
    <>
      <Statistic
        label="Not recording"
        value={formatCount(total - recording)}
        severity={recording < total ? 'danger' : undefined}
      >
        {formatCount(recording)} of {formatCount(total)} cameras are recording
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
