import { useState } from 'preact/hooks';
import { confirmClock } from '../api/commands';
import { queryRetention } from '../api/queries';
import { formatBytes, formatDateTime, formatDuration } from '../lib/format';
import { SECOND } from '../lib/time';
import { useQuery } from '../state/polling';
import { Dialog } from '../ui/Dialog';
import { Checkbox } from '../ui/fields';
import { ErrorMessage, PropertyList } from '../ui/indicators';

const formatSeconds = (seconds: number) => (seconds > 0 ? formatDuration(seconds * SECOND) : undefined);

export function ClockDialog() {
  const { data, error } = useQuery(queryRetention(), SECOND);
  const [isChecked, setIsChecked] = useState(false);
  return (
    <Dialog
      title="Confirm the time?"
      submitLabel="Confirm"
      isSubmitDisabled={!isChecked || !data}
      onSubmit={() => confirmClock(Date.now())}
      isDestructive
    >
      <ErrorMessage error={error} />
      {data && (
        <PropertyList
          properties={{
            'This workstation': formatDateTime(Date.now()),
            'The cluster': formatDateTime(data.clock.time),
            'Its machines are ahead by': formatSeconds(data.clock.pending_step_seconds),
            'It was stopped for': formatSeconds(data.clock.unconfirmed_seconds),
            'Video that then expires': formatBytes(data.clock.expiring_bytes),
          }}
        />
      )}
      <Checkbox
        label="This workstation's time is right by a source other than the cluster's time server"
        value={isChecked}
        onChange={setIsChecked}
      />
    </Dialog>
  );
}
