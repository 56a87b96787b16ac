import { useState } from 'preact/hooks';
import { formatInputTime, formatTimeZone, parseInputTime } from '../lib/format';
import type { Interval } from '../lib/time';
import { TextField } from '../ui/fields';
import { ErrorMessage } from '../ui/indicators';

/** The properties of a dialog that acts on an interval of one camera. */
export interface ClipProps {
  camera: string;
  interval: Interval;
}

/** The properties of a dialog that acts on an interval of some of the cameras on the screen. */
export interface CaseProps {
  cameras: string[];
  selectedCameras: string[];
  interval: Interval;
}

export function IntervalFields({ interval, onChange }: { interval: Interval; onChange: (interval: Interval) => void }) {
  // An incomplete input has an empty value, which is kept here and blocks the form's submission.
  const [texts, setTexts] = useState({ start: formatInputTime(interval.start), end: formatInputTime(interval.end) });
  const [initialInterval] = useState(interval);
  const renderField = (label: string, bound: keyof Interval) => (
    <TextField
      label={`${label} (${formatTimeZone(interval[bound])})`}
      type="datetime-local"
      required
      value={texts[bound]}
      onChange={(text) => {
        setTexts({ ...texts, [bound]: text });
        const time = parseInputTime(text, initialInterval[bound]);
        if (!Number.isNaN(time)) onChange({ ...interval, [bound]: time });
      }}
    />
  );
  return (
    <>
      <div class="columns">
        {renderField('Start', 'start')}
        {renderField('End', 'end')}
      </div>
      {interval.end <= interval.start && (
        <ErrorMessage error="End is not after start: enter a later end or an earlier start." />
      )}
    </>
  );
}
