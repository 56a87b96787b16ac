import { queryResponseSummary } from '../api/queries';
import type { ResponseGroup } from '../api/types';
import { formatCount, formatDuration, formatSite } from '../lib/format';
import { HOUR, SECOND, type Interval } from '../lib/time';
import { getCameraTitle } from '../state/directory';
import { useQuery } from '../state/polling';
import { ErrorMessage } from '../ui/indicators';
import { Panel } from '../ui/Panel';
import { Table, type Column } from '../ui/Table';

const makeColumn = (title: string, render: Column<ResponseGroup>['render']): Column<ResponseGroup> => ({
  title,
  render,
  width: '76px',
  isRightAligned: true,
});
const formatSeconds = (seconds?: number) => (seconds === undefined ? '' : formatDuration(seconds * SECOND));

const ALERTS = makeColumn('Alerts', (group) => formatCount(group.alert_count));
const UNHANDLED = makeColumn('Unhandled', (group) => formatCount(group.unhandled_count));
const FALSE_ALARMS = makeColumn('False', (group) => formatCount(group.false_alarm_count));
const RESPONSES = [
  makeColumn('Escalated', (group) => formatCount(group.escalated_count)),
  makeColumn('Median', (group) => formatSeconds(group.median_seconds)),
  makeColumn('95%', (group) => formatSeconds(group.p95_seconds)),
  makeColumn('Longest', (group) => formatSeconds(group.max_seconds)),
];

export function ResponseReport({ month, site }: { month: Interval; site?: string }) {
  const { data, error } = useQuery(queryResponseSummary(month, site), HOUR);
  const renderTable = (
    groups: ResponseGroup[] | undefined,
    title: string,
    formatName: (name: string) => string,
    columns: Column<ResponseGroup>[],
  ) => (
    <Table
      columns={[{ title, width: '1fr', render: (group) => formatName(group.name) }, ...columns]}
      items={groups}
      getKey={(group) => group.name}
      emptyTitle="None in this month."
    />
  );
  const incompleteCells = data?.incomplete_cells?.join(', ');
  return (
    <div class="response-report">
      <Panel title="Response times by site">
        <ErrorMessage
          error={error ?? (incompleteCells && `Alerts of these stations may be missing: ${incompleteCells}.`)}
        />
        {renderTable(data?.sites, 'Site', formatSite, [ALERTS, UNHANDLED, ...RESPONSES])}
      </Panel>
      <Panel title="Response times by operator">
        {renderTable(data?.users, 'Acted first', String, [ALERTS, ...RESPONSES])}
      </Panel>
      <Panel title="Most false alarms">
        {renderTable(data?.cameras, 'Camera', getCameraTitle, [FALSE_ALARMS, ALERTS])}
      </Panel>
    </div>
  );
}
