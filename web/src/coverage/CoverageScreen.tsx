import './coverage.css';
import { useState } from 'preact/hooks';
import type { CoverageGroup, SiteCoverage } from '../api/types';
import { formatCount, formatQuantity } from '../lib/format';
import { createMatcher } from '../lib/search';
import { coverage, PENDING_CREDENTIALS_TEXT } from '../state/cluster';
import { SearchBox } from '../ui/fields';
import { EmptyState, Statistic } from '../ui/indicators';
import { Panel } from '../ui/Panel';
import { CameraStatistics } from './CameraStatistics';
import { ProblemGroups } from './ProblemGroups';
import { SiteTable } from './SiteTable';

/** Returns the cameras that work, and still raise no alerts or will fail at their next connection. */
function groupUnwatchedCameras(site: SiteCoverage): CoverageGroup[] {
  const createGroup = (
    cause: string,
    message: string,
    cameras?: string[],
    kind: CoverageGroup['kind'] = 'unwatched',
  ) => (cameras ? [{ site: site.site, kind, cause, message, since: null, cameras }] : []);
  return [
    ...createGroup('credentials_pending', PENDING_CREDENTIALS_TEXT, site.cameras_with_pending_credentials, 'at_risk'),
    ...createGroup(
      'zone_disarmed',
      "an operator suspended a zone's alerts: see the camera's Zones tab",
      site.disarmed_cameras,
    ),
    ...createGroup('outside_schedule', "a zone's schedule does not arm it now", site.unscheduled_cameras),
    ...createGroup(
      'no_substream_url',
      'recorded only: an admin can add a substream URL',
      site.cameras_without_substream,
    ),
  ];
}

export function CoverageScreen() {
  const [search, setSearch] = useState('');
  const { data } = coverage.value;
  if (!data) return <EmptyState title="Loading…" />;
  const matches = createMatcher(search);
  const groups = [...data.groups, ...data.sites.flatMap(groupUnwatchedCameras)];
  const disarmedCount = data.sites.reduce((sum, site) => sum + (site.disarmed_cameras?.length ?? 0), 0);
  const affectedSiteCount = new Set(groups.map((group) => group.site)).size;
  return (
    <main class="screen coverage-screen">
      <div class="columns full-width">
        <CameraStatistics counts={data.cameras} />
        <Statistic
          label="Disarmed"
          value={formatCount(disarmedCount)}
          severity={disarmedCount > 0 ? 'warning' : undefined}
        >
          Cameras with a disarmed zone
        </Statistic>
        <Statistic label="Sites affected" value={formatCount(affectedSiteCount)}>
          of {formatQuantity(data.sites.length, 'site')}
        </Statistic>
      </div>
      <Panel title="Problems by site and cause">
        <ProblemGroups groups={groups} />
      </Panel>
      <Panel title="Sites" toolbar={<SearchBox label="Site" value={search} onChange={setSearch} />}>
        <SiteTable sites={data.sites.filter(({ site }) => matches(site))} />
      </Panel>
    </main>
  );
}
