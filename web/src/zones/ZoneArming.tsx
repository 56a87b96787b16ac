import { useState } from 'preact/hooks';
import { armZone, disarmZone } from '../api/commands';
import type { Camera } from '../api/types';
import { formatDuration, formatTime } from '../lib/format';
import { HOUR, MINUTE, SECOND } from '../lib/time';
import { getCameraTitle } from '../state/directory';
import { hasRole } from '../state/session';
import { Button } from '../ui/Button';
import { Dialog, openDialog } from '../ui/Dialog';
import { SegmentedControl } from '../ui/fields';
import { Badge, ErrorMessage } from '../ui/indicators';
import { useAction } from '../ui/use-action';

const DISARM_DURATIONS = [5 * MINUTE, 15 * MINUTE, HOUR, 4 * HOUR, 8 * HOUR];

interface ZoneProps {
  camera: Camera;
  /** The API's index, from 0. The console numbers zones from 1. */
  zone: number;
}

export function ZoneArming({ camera, zone }: ZoneProps) {
  const { run, isPending, error } = useAction();
  const disarmedUntil = camera.disarmed_zones?.find((disarmed) => disarmed.zone === zone)?.until;
  const button = disarmedUntil ? (
    <Button disabled={isPending} onClick={() => run(() => armZone(camera.id, zone))}>
      Arm now
    </Button>
  ) : (
    <Button onClick={() => openDialog(<DisarmDialog camera={camera} zone={zone} />)}>Disarm</Button>
  );
  return (
    <>
      <div class="row">
        <div class="grow">
          <h2>
            Zone {zone + 1} {camera.zones.length === 0 && <small>whole frame</small>}
          </h2>
          {disarmedUntil ? (
            <Badge severity="warning">Disarmed until {formatTime(disarmedUntil)}</Badge>
          ) : (
            <small>Armed</small>
          )}
        </div>
        {hasRole('operator') && button}
      </div>
      <ErrorMessage error={error} />
    </>
  );
}

function DisarmDialog({ camera, zone }: ZoneProps) {
  const [duration, setDuration] = useState(15 * MINUTE);
  return (
    <Dialog
      title={`Disarm zone ${zone + 1} of ${getCameraTitle(camera.id)}?`}
      submitLabel={`Disarm for ${formatDuration(duration)}`}
      onSubmit={() => disarmZone(camera.id, zone, duration / SECOND)}
      isDestructive
    >
      <p>The zone raises no alerts for this time, and then arms itself. Recording continues.</p>
      <SegmentedControl
        label="Duration"
        options={DISARM_DURATIONS}
        formatOption={formatDuration}
        value={duration}
        onChange={setDuration}
      />
    </Dialog>
  );
}
