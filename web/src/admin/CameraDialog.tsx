import { useState } from 'preact/hooks';
import { probeSpec, putCamera } from '../api/commands';
import { DETECTORS, PRIORITIES, type Camera, type CameraSpec } from '../api/types';
import { trackFirstConnection } from '../camera/camera-health';
import { Probe } from '../camera/Probe';
import { formatIdentifier } from '../lib/format';
import { siteNames, storeCamera } from '../state/directory';
import { Dialog, sendWithOverride } from '../ui/Dialog';
import { Checkbox, SelectField, TextField } from '../ui/fields';
import { createDetectionDraft, DetectionFields, parseDetectionDraft } from './DetectionFields';

const DEFAULT_SPEC: CameraSpec = {
  main_url: '',
  sub_url: '',
  username: '',
  name: '',
  site: '',
  bitrate_mbps: 4,
  priority: 'normal',
  detector: '',
  zones: [],
};
const CONNECTION_FIELDS = ['main_url', 'sub_url', 'username', 'password', 'tls_fingerprint', 'onvif_url'] as const;

/** Edits camera, or adds one when it is undefined. */
export function CameraDialog({ camera }: { camera?: Camera }) {
  const [id, setId] = useState(camera?.id ?? '');
  const [fields, setFields] = useState<CameraSpec>(camera ?? DEFAULT_SPEC);
  const [bitrate, setBitrate] = useState(String(fields.bitrate_mbps));
  const [maxSessions, setMaxSessions] = useState(String(fields.max_sessions ?? ''));
  const [detectionDraft, setDetectionDraft] = useState(() => createDetectionDraft(fields.detection));
  const spec = {
    ...fields,
    bitrate_mbps: Number(bitrate),
    max_sessions: Number(maxSessions) || undefined,
    password: fields.password || undefined,
    ptz_preset: fields.onvif_url ? fields.ptz_preset : undefined,
    sd_card: !!fields.onvif_url && fields.sd_card,
    onvif_sensor: fields.onvif_url ? fields.onvif_sensor : undefined,
  };
  const hasSchedule = fields.zone_settings?.some(({ schedule }) => schedule?.length);
  const connection = Object.fromEntries(
    [...CONNECTION_FIELDS, 'onvif_sensor' as const].map((name) => [name, spec[name]]),
  );
  const bindText = (
    name: 'name' | 'site' | 'detector' | 'retention' | 'ptz_preset' | (typeof CONNECTION_FIELDS)[number],
  ) => ({
    value: fields[name] ?? '',
    onChange: (value: string) => setFields((previous) => ({ ...previous, [name]: value })),
  });

  async function saveCamera() {
    parseDetectionDraft(detectionDraft); // An invalid field is reported before any confirmation.
    if ((spec.retention ?? '') === (camera?.retention ?? '')) return sendCamera(false);
    return sendWithOverride(`Change the retention of ${id}?`, 'Confirm the deletion', sendCamera);
  }
  async function sendCamera(confirm: boolean) {
    const body = { ...spec, detection: parseDetectionDraft(detectionDraft) };
    const saved = await putCamera(id, confirm ? { ...body, confirm } : body, camera?.etag);
    storeCamera(saved);
    if (camera?.state === 'removed' || CONNECTION_FIELDS.some((name) => spec[name] !== camera?.[name]))
      void trackFirstConnection(saved);
  }
  return (
    <Dialog title={camera ? `Edit camera ${camera.id}` : 'Add camera'} submitLabel="Save" onSubmit={saveCamera}>
      <div class="columns">
        <TextField label="ID" required disabled={!!camera} value={id} onChange={(value) => setId(value.trim())} />
        <TextField
          label="Site"
          suggestions={siteNames.value}
          hint={hasSchedule ? 'Schedules need its time zone: add a new site under Sites first.' : undefined}
          {...bindText('site')}
        />
        <TextField label="Name" {...bindText('name')} />
      </div>
      <TextField label="ONVIF address" hint="Fills in empty stream URLs on saving." {...bindText('onvif_url')} />
      <TextField
        label="Main stream URL"
        placeholder="rtsp://192.0.2.10/main"
        required={!fields.onvif_url}
        {...bindText('main_url')}
      />
      <TextField
        label="Substream URL"
        hint="Without it, the camera is recorded but raises no alerts."
        {...bindText('sub_url')}
      />
      {[fields.main_url, fields.onvif_url].some((url) => /^(rtsps|https):/i.test(url ?? '')) && (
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
        <SelectField
          label="Detector"
          options={camera ? DETECTORS : ['', ...DETECTORS]}
          formatOption={(detector) => (detector ? formatIdentifier(detector) : 'The model if there is one')}
          {...bindText('detector')}
        />
        <TextField label="Bitrate (Mbit/s)" type="number" required value={bitrate} onChange={setBitrate} />
      </div>
      <TextField
        label="Keep video for"
        placeholder="The cluster's retention"
        hint="Such as 90d or 36h. Before anything is deleted, you are asked."
        {...bindText('retention')}
      />
      {fields.onvif_url && (
        <TextField
          label="PTZ preset"
          hint="The position to which the zones belong. The camera returns to it by itself."
          {...bindText('ptz_preset')}
        />
      )}
      {fields.onvif_url && (
        <Checkbox
          label="Fill gaps from its SD card"
          value={!!fields.sd_card}
          onChange={(sd_card) => setFields({ ...fields, sd_card })}
        />
      )}
      <TextField
        label="Session limit"
        type="number"
        placeholder="Unknown"
        hint="How many RTSP sessions the device serves, for all of its channels."
        value={maxSessions}
        onChange={setMaxSessions}
      />
      <DetectionFields draft={detectionDraft} onChange={setDetectionDraft} />
      <Probe key={JSON.stringify(connection)} sendProbe={() => probeSpec(connection, camera?.id)} />
    </Dialog>
  );
}
