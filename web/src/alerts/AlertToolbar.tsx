import { ListChecks } from 'lucide-preact';
import { PRIORITIES } from '../api/types';
import { formatCount, formatIdentifier, formatQuantity } from '../lib/format';
import { hasRole } from '../state/session';
import { Button } from '../ui/Button';
import { openDialog } from '../ui/Dialog';
import { SearchBox, SegmentedControl, Select } from '../ui/fields';
import { ResolveAllDialog } from './ResolveAllDialog';
import { openAlerts } from './store';
import { listedAlerts, minimumPriority, searchText, STATE_FILTERS, stateCounts, stateFilter } from './view-state';

const PRIORITY_FILTER_LABELS = { normal: 'All priorities', high: 'High and critical', critical: 'Critical only' };

function clearFilters(): void {
  searchText.value = '';
  minimumPriority.value = 'normal';
}

export function AlertToolbar() {
  const counts = stateCounts.value;
  const hiddenCount = openAlerts.value.length - counts.open;
  return (
    <>
      <header class="toolbar alert-toolbar">
        <SegmentedControl
          label="State"
          options={STATE_FILTERS}
          value={stateFilter.value}
          onChange={(value) => (stateFilter.value = value)}
          formatOption={(option) => (
            <>
              {formatIdentifier(option)} <small>{formatCount(counts[option])}</small>
            </>
          )}
        />
        <Select
          label="Priority"
          options={PRIORITIES}
          value={minimumPriority.value}
          onChange={(value) => (minimumPriority.value = value)}
          formatOption={(option) => PRIORITY_FILTER_LABELS[option]}
        />
        <SearchBox label="Site or camera" value={searchText.value} onChange={(value) => (searchText.value = value)} />
        {hasRole('operator') && (
          <Button
            icon={ListChecks}
            title="Resolve all listed alerts"
            disabled={stateFilter.value === 'resolved' || listedAlerts.value.length === 0}
            onClick={() => openDialog(<ResolveAllDialog alerts={listedAlerts.value} />)}
          />
        )}
      </header>
      {hiddenCount > 0 && (
        <button class="message" data-severity="warning" onClick={clearFilters}>
          The filters hide {formatQuantity(hiddenCount, 'open alert')}. <strong>Clear filters</strong>
        </button>
      )}
    </>
  );
}
