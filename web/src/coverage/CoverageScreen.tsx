import './coverage.css';
import { useState } from 'preact/hooks';
import { formatCount, formatQuantity } from '../lib/format';
import { createMatcher } from '../lib/search';
import { coverage } from '../state/cluster';
import { SearchBox } from '../ui/fields';
import { EmptyState, Statistic } from '../ui/indicators';
import { Panel } from '../ui/Panel';
import { CameraStatistics } from './CameraStatistics';
import { ProblemGroups } from './ProblemGroups';
import { SiteTable } from './SiteTable';

export function CoverageScreen() {
  const [search, setSearch] = useState('');
  const { data } = coverage.value;
  if (!data) return <EmptyState title="Loading…" />;
  const matches = createMatcher(search);
  const affectedSiteCount = new Set(data.groups.map((group) => group.site)).size;
  return (
    <main class="screen coverage-screen">
      <div class="columns full-width">
        <CameraStatistics counts={data.cameras} />
        <Statistic label="Sites affected" value={formatCount(affectedSiteCount)}>
          of {formatQuantity(data.sites.length, 'site')}
        </Statistic>
      </div>
      <Panel title="Problems by site and cause">
        <ProblemGroups groups={data.groups} />
      </Panel>
      <Panel title="Sites" toolbar={<SearchBox label="Site" value={search} onChange={setSearch} />}>
        <SiteTable sites={data.sites.filter(({ site }) => matches(site))} />
      </Panel>
    </main>
  );
}
