import { useState } from 'preact/hooks';
import { queryStatusHistory } from '../api/queries';
import type { Status } from '../api/types';
import { formatDuration } from '../lib/format';
import { HOUR, MINUTE, SECOND } from '../lib/time';
import { getNow } from '../state/clock';
import { useQuery } from '../state/polling';
import { SegmentedControl } from '../ui/fields';
import { ErrorMessage } from '../ui/indicators';
import { Panel } from '../ui/Panel';
import { BudgetPlot } from './BudgetPlot';
import { FRAME_AGE_BUDGET_MS, RECORDING_LAG_BUDGET_MS } from './budgets';

const SPANS = [5 * MINUTE, HOUR, 6 * HOUR];
const POINT_COUNT = 300;
const PLOTS = [
  { title: 'Recording lag', field: 'max_recording_lag_ms', budget: RECORDING_LAG_BUDGET_MS },
  { title: 'Frame age', field: 'max_frame_age_ms', budget: FRAME_AGE_BUDGET_MS },
] as const;

export function LatencyPanel({ status }: { status: Status }) {
  const [span, setSpan] = useState(5 * MINUTE);
  const load = (signal?: AbortSignal) => queryStatusHistory(getNow() - span, POINT_COUNT).load(signal);
  const { data, error } = useQuery({ key: `history ${span}`, load }, 2 * SECOND);
  const end = Date.parse(status.time);
  return (
    <Panel
      title="Worst camera against its budget"
      toolbar={
        <SegmentedControl
          label="History"
          options={SPANS}
          formatOption={formatDuration}
          value={span}
          onChange={setSpan}
        />
      }
    >
      <ErrorMessage error={error} />
      <div class="columns plot-row">
        {PLOTS.map(({ title, field, budget }) => (
          <BudgetPlot
            key={field}
            title={title}
            budget={budget}
            currentValue={status.control_leader ? status[field] : undefined}
            interval={{ start: end - span, end }}
            samples={data?.items.map((sample) => ({ time: Date.parse(sample.time), value: sample[field] })) ?? []}
          />
        ))}
      </div>
    </Panel>
  );
}
