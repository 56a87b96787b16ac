import './reports.css';
import { useState } from 'preact/hooks';
import { getNow } from '../state/clock';
import { siteNames } from '../state/directory';
import { FilterSelect, SegmentedControl, Select } from '../ui/fields';
import { getMonth } from './availability';
import { AvailabilityReport } from './AvailabilityReport';
import { ResponseReport } from './ResponseReport';

/** 400 days have these months whole. */
const MONTH_AGES = Array.from({ length: 13 }, (_, age) => age);
const REPORTS = { availability: AvailabilityReport, response_times: ResponseReport };
const monthFormat = new Intl.DateTimeFormat('en', { month: 'long', year: 'numeric' });

export function ReportsScreen() {
  const [name, setName] = useState<keyof typeof REPORTS>('availability');
  const [monthAge, setMonthAge] = useState(0);
  const [site, setSite] = useState<string>();
  const month = getMonth(getNow(), monthAge);
  const Report = REPORTS[name];
  return (
    <main class="screen reports-screen">
      <div class="row">
        <SegmentedControl label="Report" options={['availability', 'response_times']} value={name} onChange={setName} />
        <Select
          label="Month"
          options={MONTH_AGES}
          value={monthAge}
          onChange={setMonthAge}
          formatOption={(age) => monthFormat.format(getMonth(getNow(), age).start)}
        />
        <FilterSelect
          label="Site"
          allLabel="All sites"
          options={siteNames.value.filter(Boolean)}
          formatOption={String}
          value={site}
          onChange={setSite}
        />
      </div>
      {/* The key discards the previous month's rows, which would be shown and exported under this one's name. */}
      <Report key={`${month.start} ${site ?? ''}`} month={month} site={site} />
    </main>
  );
}
