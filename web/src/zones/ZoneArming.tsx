import { useState } from 'preact/hooks';
import { armZone, disarmZone } from '../api/commands';
import { hasStatus } from '../api/http';
import { queryCamera } from '../api/queries';
import type { Camera } from '../api/types';
import { formatDuration, formatTime, formatTimeZone, formatZone } from '../lib/format';
import { HOUR, MINUTE, SECOND } from '../lib/time';
import { getCameraTitle } from '../state/directory';
import { hasRole } from '../state/session';
import { Button } from '../ui/Button';
import { Dialog, openDialog } from '../ui/Dialog';
import { SegmentedControl } from '../ui/fields';
import { Badge, ErrorMessage } from '../ui/indicators';
import { useAction } from '../ui/use-action';
import { describePeriod } from './ScheduleEditor';

const DISARM_DURATIONS = [5 * MINUTE, 15 * MINUTE, HOUR, 4 * HOUR, 8 * HOUR];

interface ZoneProps {
  camera: Camera;
  /** The API's index, from 0. The console numbers zones from 1. */
  zone: number;
}

const describeZone = ({ camera, zone }: ZoneProps) =>
  `${formatZone(zone, camera.zone_settings?.[zone]?.name)} of ${getCameraTitle(camera.id)}`;

export function ZoneArming({ camera, zone }: ZoneProps) {
  const { run, isPending, error } = useAction();
  const disarmedUntil = camera.disarmed_zones?.find((disarmed) => disarmed.zone === zone)?.until;
  const settings = camera.zone_settings?.[zone];
  const button = disarmedUntil ? (
    <Button
      disabled={isPending}
      onClick={() => run(`Arm ${describeZone({ camera, zone })}`, () => armZone(camera, zone))}
    >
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
            {formatZone(zone, settings?.name)} {camera.zones.length === 0 && <small>whole frame</small>}
          </h2>
          {disarmedUntil ? (
            <Badge severity="warning">
              Disarmed until {formatTime(disarmedUntil)} {formatTimeZone(Date.parse(disarmedUntil))}
            </Badge>
          ) : (
            <small>{camera.unscheduled_zones?.includes(zone) ? 'Outside its schedule: not armed' : 'Armed'}</small>
          )}
          {settings?.schedule?.map((period, index) => (
            <div key={index} class="muted">
              {describePeriod(period)}, site time
            </div>
          ))}
        </div>
        {hasRole('operator') && button}
      </div>
      <ErrorMessage error={error} />
    </>
  );
}

/** Repeats a refused request if the camera has changed in anything but the zone, which may have another index now. */
async function disarmSameZone({ camera, zone }: ZoneProps, durationSeconds: number): Promise<void> {
  try {
    await disarmZone(camera, zone, durationSeconds);
  } catch (error) {
    if (!hasStatus(error, 412)) throw error;
    const current = await queryCamera(camera.id).load();
    const encodeZone = ({ zones, zone_settings }: Camera, index: number) =>
      JSON.stringify([zones[index], zone_settings?.[index]?.name]);
    const index = [zone, ...current.zones.keys()].find(
      (other) => encodeZone(current, other) === encodeZone(camera, zone),
    );
    if (index === undefined || (camera.zones.length === 0 && current.zones.length > 0)) throw error;
    await disarmZone(current, index, durationSeconds);
  }
}

function DisarmDialog({ camera, zone }: ZoneProps) {
  const [duration, setDuration] = useState(15 * MINUTE);
  return (
    <Dialog
      title={`Disarm ${describeZone({ camera, zone })}?`}
      submitLabel={`Disarm for ${formatDuration(duration)}`}
      onSubmit={() => disarmSameZone({ camera, zone }, duration / SECOND)}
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
