import { useState } from 'preact/hooks';
import { probeCamera, probeSpec, putCamera } from '../api/commands';
import { hasStatus } from '../api/http';
import { queryCamera } from '../api/queries';
import { DETECTORS, PRIORITIES, type Camera, type CameraSpec } from '../api/types';
import { Probe } from '../camera/Probe';
import { storeCamera } from '../state/directory';
import { Dialog } from '../ui/Dialog';
import { SelectField, TextField } from '../ui/fields';

const DEFAULT_SPEC: CameraSpec = {
  main_url: '',
  sub_url: '',
  username: '',
  name: '',
  site: '',
  bitrate_mbps: 4,
  priority: 'normal',
  detector: 'motion',
  zones: [],
};
const CONNECTION_FIELDS = ['main_url', 'sub_url', 'username', 'password', 'tls_fingerprint'] as const;

/** PUT also replaces, so adding a camera under a mistyped ID would otherwise redirect an existing one. */
async function checkIdIsUnused(id: string): Promise<void> {
  try {
    await queryCamera(id).load();
  } catch (error) {
    if (hasStatus(error, 404)) return;
    throw error;
  }
  throw new Error(`ID "${id}" belongs to an existing camera: enter another ID, or edit that camera.`);
}

/** Edits camera, or adds one when it is undefined. */
export function CameraDialog({ camera }: { camera?: Camera }) {
  const [id, setId] = useState(camera?.id ?? '');
  const [fields, setFields] = useState<CameraSpec>(camera ?? DEFAULT_SPEC);
  const [bitrate, setBitrate] = useState(String(fields.bitrate_mbps));
  const spec = { ...fields, bitrate_mbps: Number(bitrate), password: fields.password || undefined };
  const bindText = (name: 'name' | 'site' | 'detector' | (typeof CONNECTION_FIELDS)[number]) => ({
    value: fields[name] ?? '',
    onChange: (value: string) => setFields((previous) => ({ ...previous, [name]: value })),
  });

  async function saveCamera() {
    if (!camera) await checkIdIsUnused(id);
    storeCamera(await putCamera(id, spec));
  }
  // Only the probe of an admitted camera can use its stored password.
  const isConnectionStored =
    camera && camera.state !== 'removed' && CONNECTION_FIELDS.every((name) => spec[name] === camera[name]);

  return (
    <Dialog title={camera ? `Edit camera ${camera.id}` : 'Add camera'} submitLabel="Save" onSubmit={saveCamera}>
      <div class="columns">
        <TextField label="ID" required disabled={!!camera} value={id} onChange={(value) => setId(value.trim())} />
        <TextField label="Site" {...bindText('site')} />
        <TextField label="Name" {...bindText('name')} />
      </div>
      <TextField label="Main stream URL" placeholder="rtsp://192.0.2.10/main" required {...bindText('main_url')} />
      <TextField
        label="Substream URL"
        hint="Without it, the camera is recorded but raises no alerts."
        {...bindText('sub_url')}
      />
      {/^rtsps:/i.test(fields.main_url) && (
        <TextField
          label="Certificate fingerprint"
          hint="Hex SHA-256 of a self-signed certificate."
          {...bindText('tls_fingerprint')}
        />
      )}
      <div class="columns">
        <TextField label="Username" {...bindText('username')} />
        <TextField
          label="Password"
          type="password"
          autocomplete="new-password"
          placeholder={camera && 'Unchanged'}
          {...bindText('password')}
        />
      </div>
      <div class="columns">
        <SelectField
          label="Priority"
          options={PRIORITIES}
          value={fields.priority}
          onChange={(priority) => setFields({ ...fields, priority })}
        />
        <SelectField label="Detector" options={DETECTORS} {...bindText('detector')} />
        <TextField label="Bitrate (Mbit/s)" type="number" required value={bitrate} onChange={setBitrate} />
      </div>
      <Probe
        sendProbe={() =>
          isConnectionStored
            ? probeCamera(id)
            : probeSpec(Object.fromEntries(CONNECTION_FIELDS.map((name) => [name, spec[name]])))
        }
      />
    </Dialog>
  );
}
