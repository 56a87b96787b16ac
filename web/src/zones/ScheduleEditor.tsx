import { Plus, X } from 'lucide-preact';
import { querySites } from '../api/queries';
import { WEEKDAYS, type ArmedPeriod } from '../api/types';
import { formatIdentifier } from '../lib/format';
import { useQuery } from '../state/polling';
import { Button } from '../ui/Button';

const DEFAULT_PERIOD: ArmedPeriod = { start: '05:00', end: '01:00' };

const listDays = (period: ArmedPeriod) => (period.days?.length ? period.days : WEEKDAYS);

export function describePeriod(period: ArmedPeriod): string {
  const days = listDays(period);
  return `${days.length === WEEKDAYS.length ? 'Daily' : days.map(formatIdentifier).join(', ')} ${period.start}–${period.end}`;
}

interface ScheduleEditorProps {
  site: string;
  schedule: ArmedPeriod[];
  onChange: (schedule: ArmedPeriod[]) => void;
}

export function ScheduleEditor({ site, schedule, onChange }: ScheduleEditorProps) {
  return (
    <>
      {schedule.length > 0 && <TimeZoneNote site={site} />}
      {schedule.map((period, index) => (
        <PeriodFields
          key={index}
          period={period}
          onChange={(next) => onChange(next ? schedule.with(index, next) : schedule.toSpliced(index, 1))}
        />
      ))}
      <Button icon={Plus} variant="plain" onClick={() => onChange([...schedule, DEFAULT_PERIOD])}>
        {schedule.length > 0 ? 'Add a period' : 'Arm on a schedule'}
      </Button>
    </>
  );
}

function TimeZoneNote({ site }: { site: string }) {
  const { data } = useQuery(querySites());
  if (!data) return null;
  const timeZone = data.find(({ name }) => name === site)?.time_zone;
  return (
    <small>{timeZone ? `Armed only at these times in ${timeZone}:` : "First set the site's time zone in Admin."}</small>
  );
}

/** onChange gets undefined when the period is deleted. */
function PeriodFields({ period, onChange }: { period: ArmedPeriod; onChange: (period?: ArmedPeriod) => void }) {
  const days = listDays(period);

  function toggleDay(day: string) {
    const next = WEEKDAYS.filter((other) => days.includes(other) !== (other === day));
    if (next.length > 0) onChange({ ...period, days: next });
  }

  const renderTime = (bound: 'start' | 'end') => (
    <input
      class="grow"
      type="time"
      aria-label={formatIdentifier(bound)}
      value={period[bound].replace('24:', '00:')}
      onChange={(event) => onChange({ ...period, [bound]: event.currentTarget.value })}
    />
  );
  return (
    <>
      <div class="segmented-control" role="group" aria-label="Days">
        {WEEKDAYS.map((day) => (
          <button key={day} type="button" aria-pressed={days.includes(day)} onClick={() => toggleDay(day)}>
            {formatIdentifier(day).slice(0, 2)}
          </button>
        ))}
      </div>
      <div class="row">
        {renderTime('start')}
        {renderTime('end')}
        <Button icon={X} variant="plain" title="Delete the period" onClick={() => onChange()} />
      </div>
    </>
  );
}
