import './ptz.css';
import { ArrowDown, ArrowLeft, ArrowRight, ArrowUp, House, ZoomIn, ZoomOut, type LucideIcon } from 'lucide-preact';
import { useEffect, useState } from 'preact/hooks';
import { steerCamera } from '../api/commands';
import { describeError } from '../api/http';
import { queryPtz } from '../api/queries';
import type { PtzCommand } from '../api/types';
import { formatDateTime } from '../lib/format';
import { SECOND } from '../lib/time';
import { invalidateQueries, useQuery } from '../state/polling';
import { hasRole } from '../state/session';
import { Button } from '../ui/Button';
import { TextField } from '../ui/fields';
import { ErrorMessage } from '../ui/indicators';
import { Panel } from '../ui/Panel';
import { Steering, type Velocity } from './steering';
import type { Workspace } from './workspace';

const SPEED = 0.5;
const DIRECTIONS: [label: string, icon: LucideIcon, velocity: Velocity][] = [
  ['Zoom out', ZoomOut, { zoom: -SPEED }],
  ['Tilt up', ArrowUp, { tilt: SPEED }],
  ['Zoom in', ZoomIn, { zoom: SPEED }],
  ['Pan left', ArrowLeft, { pan: -SPEED }],
  ['Tilt down', ArrowDown, { tilt: -SPEED }],
  ['Pan right', ArrowRight, { pan: SPEED }],
];
const isActivationKey = ({ key }: KeyboardEvent) => key === ' ' || key === 'Enter';

interface PtzProps {
  id: string;
  workspace: Workspace;
}

export function PtzPanel({ id, workspace }: PtzProps) {
  return (
    <Panel title="Pan, tilt and zoom">
      <div class="panel-body stack">
        <PtzControls id={id} workspace={workspace} />
      </div>
    </Panel>
  );
}

/** Steers a camera while a button is held. */
function PtzControls({ id, workspace }: PtzProps) {
  const { data: state, error: stateError } = useQuery(queryPtz(id), 3 * SECOND);
  const [error, setError] = useState<string>();
  const [presetName, setPresetName] = useState('');
  const [steering] = useState(
    () =>
      new Steering(async (command) => {
        try {
          await steerCamera(id, command);
        } catch (failure) {
          setError(describeError(failure));
          throw failure;
        } finally {
          if (command.action !== 'move') invalidateQueries();
        }
      }),
  );
  useEffect(() => () => steering.stopMoving(), [steering]);

  function begin(action: () => void) {
    setError(undefined);
    if (!workspace.playhead.isLive.value) workspace.jumpTo();
    action();
  }
  const send = (command: PtzCommand) => begin(() => steering.send(command));
  if (!state) return <ErrorMessage error={stateError} />;
  return (
    <>
      <div class="ptz-pad">
        {DIRECTIONS.map(([label, Icon, velocity]) => (
          <button
            key={label}
            type="button"
            class="button icon-only"
            title={label}
            aria-label={label}
            onPointerDown={(event) => {
              if (event.button !== 0) return;
              event.currentTarget.setPointerCapture(event.pointerId);
              begin(() => steering.startMoving(velocity));
            }}
            onKeyDown={(event) => {
              if (!isActivationKey(event)) return;
              event.stopPropagation();
              if (!event.repeat) begin(() => steering.startMoving(velocity));
            }}
            onLostPointerCapture={() => steering.stopMoving()}
            onKeyUp={() => steering.stopMoving()}
            onBlur={() => steering.stopMoving()}
          >
            <Icon size={18} />
          </button>
        ))}
      </div>
      <ErrorMessage error={error ?? stateError} />
      {state.operator && <p>Steered by {state.operator}</p>}
      {state.is_away && (
        <p class="message" data-severity="warning">
          Unwatched: no alerts until it is back at its preset.
          {state.returns_at && ` It returns at ${formatDateTime(state.returns_at)}.`}
        </p>
      )}
      <Button icon={House} onClick={() => send({ action: 'release' })}>
        Return and release
      </Button>
      <h2>Presets</h2>
      {state.presets?.map((preset) => (
        <Button key={preset} onClick={() => send({ action: 'preset', preset })}>
          {preset}
        </Button>
      ))}
      {hasRole('admin') && (
        <>
          <TextField label="Preset name" value={presetName} onChange={setPresetName} />
          <Button disabled={!presetName.trim()} onClick={() => send({ action: 'save_preset', preset: presetName })}>
            Save position
          </Button>
        </>
      )}
    </>
  );
}
