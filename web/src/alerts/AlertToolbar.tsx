import { ListChecks } from 'lucide-preact';
import { useEffect } from 'preact/hooks';
import { PRIORITIES } from '../api/types';
import { formatCount, formatIdentifier, formatSite } from '../lib/format';
import { camerasBySite, directoryMode, getCamera, requestSite, siteNames } from '../state/directory';
import { hasRole } from '../state/session';
import { Button } from '../ui/Button';
import { openDialog } from '../ui/Dialog';
import { FilterSelect, SearchBox, SegmentedControl, Select, TimeFilter } from '../ui/fields';
import { ResolveAllDialog } from './ResolveAllDialog';
import { alertFilter, changeFilter, listedAlerts, STATE_FILTERS, stateCounts, type AlertFilter } from './view-state';

const PRIORITY_FILTER_LABELS = { normal: 'All priorities', high: 'High and critical', critical: 'Critical only' };

const updateFilter = (change: Partial<AlertFilter>) => changeFilter({ ...alertFilter.value, ...change });

export function AlertToolbar() {
  const filter = alertFilter.value;
  const unresolved = listedAlerts.value.filter((alert) => alert.state !== 'resolved');
  const siteCameras = filter.site === undefined ? [] : camerasBySite.value.get(filter.site);
  const isSiteMissing = directoryMode.value !== undefined && !siteCameras;
  useEffect(() => {
    if (isSiteMissing) requestSite(filter.site ?? '');
  }, [isSiteMissing, filter.site]);

  return (
    <>
      <header class="toolbar alert-toolbar">
        <SegmentedControl
          label="State"
          options={STATE_FILTERS}
          value={filter.state}
          onChange={(state) => updateFilter({ state })}
          formatOption={(option) => (
            <>
              {formatIdentifier(option)} <small>{formatCount(stateCounts.value[option])}</small>
            </>
          )}
        />
        <SearchBox label="Site or camera" value={filter.search} onChange={(search) => updateFilter({ search })} />
        {hasRole('operator') && (
          <Button
            icon={ListChecks}
            title="Resolve all listed alerts"
            disabled={unresolved.length === 0}
            onClick={() => openDialog(<ResolveAllDialog alerts={unresolved} />)}
          />
        )}
      </header>
      <div class="toolbar filter-bar">
        <Select
          label="Priority"
          options={PRIORITIES}
          value={filter.minimumPriority}
          onChange={(minimumPriority) => updateFilter({ minimumPriority })}
          formatOption={(option) => PRIORITY_FILTER_LABELS[option]}
        />
        <FilterSelect
          label="Site"
          allLabel="All sites"
          options={siteNames.value}
          formatOption={formatSite}
          value={filter.site}
          onChange={(site) => updateFilter({ site, camera: undefined })}
        />
        <FilterSelect
          label="Camera"
          allLabel="All cameras"
          options={siteCameras?.map(({ id }) => id) ?? []}
          formatOption={formatCameraOption}
          value={filter.camera}
          onChange={(camera) => updateFilter({ camera })}
        />
        <TimeFilter label="From" value={filter.start} onChange={(start) => updateFilter({ start })} />
        <TimeFilter label="Before" value={filter.end} onChange={(end) => updateFilter({ end })} />
      </div>
    </>
  );
}

function formatCameraOption(id: string): string {
  const camera = getCamera(id);
  return camera?.name ? `${camera.name} (${id})` : id;
}
