import { Plus } from 'lucide-preact';
import { useState } from 'preact/hooks';
import { createToken, revokeToken, type Grant } from '../api/commands';
import { queryTokens, queryUsers } from '../api/queries';
import type { Token } from '../api/types';
import { formatDateTime, formatIdentifier, formatQuantity, formatSiteLimit } from '../lib/format';
import { DAY, SECOND } from '../lib/time';
import { useQuery } from '../state/polling';
import { Button } from '../ui/Button';
import { ConfirmButton, Dialog, openDialog } from '../ui/Dialog';
import { CopyField, SelectField, TextField } from '../ui/fields';
import { ErrorMessage } from '../ui/indicators';
import { Panel } from '../ui/Panel';
import { Table, type Column } from '../ui/Table';
import { GrantFields } from './GrantFields';

const LIFETIME_DAYS = [1, 30, 90, 365, Infinity];

const COLUMNS: Column<Token>[] = [
  { title: 'Name', width: '1fr', render: (token) => <strong>{token.name}</strong> },
  { title: 'Acts as', width: '1fr', render: (token) => token.user },
  { title: 'Role', width: '100px', render: (token) => formatIdentifier((token.current_access ?? token).role) },
  {
    title: 'Sites',
    width: '2fr',
    render: (token) => formatSiteLimit((token.current_access ?? token).sites),
  },
  { title: 'Created by', width: '1fr', render: (token) => token.created_by },
  { title: 'Ends with', width: '1fr', render: (token) => token.owner },
  {
    title: 'Expires',
    width: '150px',
    render: (token) => (token.expires_at ? formatDateTime(token.expires_at) : 'Never'),
  },
  {
    title: '',
    width: '80px',
    isRightAligned: true,
    render: (token) => (
      <ConfirmButton
        label="Revoke"
        target={`token ${token.name}`}
        consequence={describeRevocation(token)}
        onConfirm={() => revokeToken(token.id)}
      />
    ),
  },
];

function describeRevocation(token: Token): string {
  const consequence = 'Its clients, sessions and playback links stop working.';
  return token.id === 'bootstrap'
    ? `${consequence} "faircam up" can no longer use this cluster's data directory.`
    : consequence;
}

export function TokenPanel() {
  const { data, error } = useQuery(queryTokens());
  return (
    <Panel
      title="API tokens"
      toolbar={
        <Button icon={Plus} variant="primary" onClick={() => openDialog(<TokenDialog />)}>
          Create token
        </Button>
      }
    >
      <ErrorMessage error={error} />
      <Table columns={COLUMNS} items={data} getKey={(token) => token.id} emptyTitle="No tokens" />
    </Panel>
  );
}

function TokenDialog() {
  const [name, setName] = useState('');
  const { data: users = [] } = useQuery(queryUsers());
  const [user, setUser] = useState('');
  const [lifetimeDays, setLifetimeDays] = useState(90);
  const [grant, setGrant] = useState<Grant>({ role: 'viewer', sites: [] });

  async function saveToken() {
    const ttlSeconds = lifetimeDays === Infinity ? undefined : (lifetimeDays * DAY) / SECOND;
    const { token = '' } = await createToken({ ...grant, name, user: user || undefined, ttl_seconds: ttlSeconds });
    openDialog(
      <Dialog title={`Token ${name}`}>
        <CopyField label="Secret" hint="Copy it now: it is not shown again." value={token} />
      </Dialog>,
    );
  }

  return (
    <Dialog title="Create token" submitLabel="Create" onSubmit={saveToken}>
      <div class="columns">
        <TextField label="Name" placeholder="What it is for" required value={name} onChange={setName} />
        <SelectField
          label="Expires after"
          options={LIFETIME_DAYS}
          formatOption={(days) => (days === Infinity ? 'Never' : formatQuantity(days, 'day'))}
          value={lifetimeDays}
          onChange={setLifetimeDays}
        />
      </div>
      <SelectField
        label="Belongs to"
        hint="The token ends when that user is deleted, and never has more access. Give a service a user of its own."
        options={['', ...users.map((other) => other.name)]}
        formatOption={(option) => option || 'Me'}
        value={user}
        onChange={setUser}
      />
      <GrantFields grant={grant} onChange={setGrant} />
    </Dialog>
  );
}
