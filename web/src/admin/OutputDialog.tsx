import { useState } from 'preact/hooks';
import { putOutput } from '../api/commands';
import type { Output } from '../api/types';
import { formatIdentifier } from '../lib/format';
import { Dialog, openDialog } from '../ui/Dialog';
import { Checkbox, CopyField, Field, TextField } from '../ui/fields';
import { SitesField } from './GrantFields';

const EVENT_TYPES = ['alert', 'alert_update', 'escalation', 'gap', 'health'];

export function OutputDialog({ output }: { output?: Output }) {
  const [name, setName] = useState(output?.name ?? '');
  const [url, setUrl] = useState(output?.url ?? '');
  const [types, setTypes] = useState(output?.types ?? ['alert']);
  const [sites, setSites] = useState(output?.sites ?? []);
  const [username, setUsername] = useState(output?.username ?? '');
  const [password, setPassword] = useState('');
  const [certificate, setCertificate] = useState(output?.ca_certificate ?? '');

  async function saveOutput() {
    const spec = {
      url: url.trim(),
      types,
      sites,
      username,
      password: password || undefined,
      ca_certificate: certificate,
    };
    const { secret } = await putOutput(name, spec, output?.etag);
    if (!secret) return;
    openDialog(
      <Dialog title={`Output ${name}`}>
        <CopyField label="Signing secret" hint="Give it to the receiver now: it is not shown again." value={secret} />
      </Dialog>,
    );
  }

  return (
    <Dialog
      title={output ? `Edit output ${output.name}` : 'Add output'}
      submitLabel="Save"
      onSubmit={saveOutput}
      isSubmitDisabled={types.length === 0}
    >
      <TextField label="Name" required disabled={!!output} value={name} onChange={(value) => setName(value.trim())} />
      <TextField
        label="URL"
        hint="https:// for a webhook, or mqtts:// for a broker with the topic prefix as its path."
        required
        value={url}
        onChange={setUrl}
      />
      <div class="row" role="group" aria-label="Events">
        {EVENT_TYPES.map((type) => (
          <Checkbox
            key={type}
            label={formatIdentifier(type)}
            value={types.includes(type)}
            onChange={(isChecked) => setTypes(isChecked ? [...types, type] : types.filter((other) => other !== type))}
          />
        ))}
      </div>
      <SitesField sites={sites} onChange={setSites} />
      <div class="columns">
        <TextField label="Username" value={username} onChange={setUsername} />
        <TextField
          label="Password"
          type="password"
          autocomplete="new-password"
          placeholder={output?.username ? 'Unchanged for this user and host' : undefined}
          value={password}
          onChange={setPassword}
        />
      </div>
      <Field label="Trusted certificates" hint="PEM. Empty means those of the gateway's system.">
        <textarea rows={2} value={certificate} onInput={(event) => setCertificate(event.currentTarget.value)} />
      </Field>
    </Dialog>
  );
}
