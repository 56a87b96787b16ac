import { Download } from 'lucide-preact';
import { useState } from 'preact/hooks';
import { queryAvailability } from '../api/queries';
import type { Availability } from '../api/types';
import { saveFile } from '../evidence/download';
import { formatDuration, formatIdentifier, formatInputTime, formatSite } from '../lib/format';
import { HOUR, SECOND, type Interval } from '../lib/time';
import { getCameraTitle } from '../state/directory';
import { useQuery } from '../state/polling';
import { Button } from '../ui/Button';
import { SegmentedControl } from '../ui/fields';
import { ErrorMessage } from '../ui/indicators';
import { Panel } from '../ui/Panel';
import { Table, type Column } from '../ui/Table';
import {
  computeAvailability,
  encodeCsv,
  formatPercent,
  listCauses,
  listCountedGaps,
  sumBySite,
  sumGapSeconds,
} from './availability';

const CAUSE_COLORS = ['#72abf7', '#e9b14f', '#f5776f', '#b59af2', '#56b68b', '#6fd3e0', '#e48fc7', '#929cad'];

const describeGap = ([cause, seconds]: [string, number]) =>
  `${formatIdentifier(cause)} ${seconds < 1 ? 'under 1 s' : formatDuration(seconds * SECOND)}`;

const getMissingFraction = (row: Availability) => 1 - computeAvailability(row) || 0;

function downloadCsv(text: string, name: string): void {
  const href = URL.createObjectURL(new Blob(['\ufeff', text], { type: 'text/csv' }));
  saveFile(href, name);
  URL.revokeObjectURL(href);
}

export function AvailabilityReport({ month, site }: { month: Interval; site?: string }) {
  const [grouping, setGrouping] = useState<'sites' | 'cameras'>('sites');
  const { data: report, error } = useQuery(queryAvailability(month, site), HOUR);
  const [data, unreachableCells] = [report?.items, report?.unreachableCells.join(', ')];
  const hasCameras = grouping === 'cameras';
  const rows = (data && !hasCameras ? sumBySite(data) : data)?.toSorted(
    (first, second) => getMissingFraction(second) - getMissingFraction(first),
  );
  const causes = listCauses(
    rows?.map((row) => ({ ...row, gap_seconds: Object.fromEntries(listCountedGaps(row)) })) ?? [],
  );
  const getColor = (cause: string) => CAUSE_COLORS[causes.indexOf(cause) % CAUSE_COLORS.length];
  const worstFraction = rows?.[0] ? getMissingFraction(rows[0]) : 0;
  const columns: Column<Availability>[] = [
    { title: 'Camera', width: '1fr', render: (row) => getCameraTitle(row.camera) },
    { title: 'Site', width: '1fr', render: (row) => formatSite(row.site) },
    {
      title: 'Availability',
      width: '100px',
      isRightAligned: true,
      render: (row) => (formatPercent(row) ? `${formatPercent(row)}%` : 'Unknown'),
    },
    {
      title: 'Recorded',
      width: '100px',
      isRightAligned: true,
      render: (row) => formatDuration(row.recorded_seconds * SECOND),
    },
    {
      title: `Missing share, up to ${(100 * worstFraction).toPrecision(2)}%`,
      width: '1.5fr',
      render: (row) => (
        <div class="cause-bar" style={{ width: `${(100 * getMissingFraction(row)) / worstFraction || 0}%` }}>
          {listCountedGaps(row).map((gap) => (
            <span
              key={gap[0]}
              title={describeGap(gap)}
              style={{ flex: gap[1] / sumGapSeconds(row), background: getColor(gap[0]) }}
            />
          ))}
        </div>
      ),
    },
    {
      title: 'Gaps',
      width: '2fr',
      render: (row) =>
        Object.entries(row.gap_seconds)
          .sort((first, second) => second[1] - first[1])
          .map(describeGap)
          .join(', '),
    },
  ];
  const fileName = `availability-${formatInputTime(month.start).slice(0, 7)}-${grouping}${unreachableCells ? '-incomplete' : ''}.csv`;
  return (
    <Panel
      title="Availability"
      toolbar={
        <>
          {causes.map((cause) => (
            <small key={cause} class="cause-legend" style={{ '--color': getColor(cause) }}>
              {formatIdentifier(cause)}
            </small>
          ))}
          <SegmentedControl label="Rows" options={['sites', 'cameras']} value={grouping} onChange={setGrouping} />
          <Button
            icon={Download}
            disabled={!rows}
            onClick={() => downloadCsv(encodeCsv(rows ?? [], hasCameras), fileName)}
          >
            CSV
          </Button>
        </>
      }
    >
      <ErrorMessage
        error={error ?? (unreachableCells && `These stations do not answer, and are missing: ${unreachableCells}.`)}
      />
      <Table
        columns={columns.slice(hasCameras ? 0 : 1)}
        items={rows}
        getKey={(row) => `${row.camera} ${row.site}`}
        emptyTitle="No camera was admitted in this month."
      />
    </Panel>
  );
}
