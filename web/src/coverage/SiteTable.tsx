import type { SiteCoverage } from '../api/types';
import { formatCount, formatSite } from '../lib/format';
import { Meter, StatusLabel, type Severity } from '../ui/indicators';
import { Table, type Column } from '../ui/Table';

const countNotRecording = (site: SiteCoverage) => site.total - site.recording;
const countUnwatched = (site: SiteCoverage) => site.total - site.watched;

function getSeverity(site: SiteCoverage): Severity {
  if (countNotRecording(site) > 0) return 'danger';
  return countUnwatched(site) > 0 ? 'warning' : 'ok';
}

function renderRatio(value: number, limit: number, severityIfBelow: Severity) {
  return (
    <span class="row">
      <span class="coverage-ratio" data-severity={value < limit ? severityIfBelow : 'neutral'}>
        {formatCount(value)} / {formatCount(limit)}
      </span>
      <Meter value={value} limit={limit} severity={value < limit ? severityIfBelow : 'neutral'} />
    </span>
  );
}

const COLUMNS: Column<SiteCoverage>[] = [
  {
    title: 'Site',
    width: '1fr',
    render: (site) => <StatusLabel severity={getSeverity(site)} title={formatSite(site.site)} />,
  },
  { title: 'Recording', width: '1fr', render: (site) => renderRatio(site.recording, site.total, 'danger') },
  { title: 'Watched', width: '1fr', render: (site) => renderRatio(site.watched, site.total, 'warning') },
];

/** Lists the sites with the most missing cameras first. */
export function SiteTable({ sites }: { sites: SiteCoverage[] }) {
  const sorted = sites.toSorted(
    (first, second) =>
      countNotRecording(second) - countNotRecording(first) || countUnwatched(second) - countUnwatched(first),
  );
  return <Table columns={COLUMNS} items={sorted} getKey={({ site }) => site} emptyTitle="No sites" />;
}
