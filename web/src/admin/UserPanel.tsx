import { Plus } from 'lucide-preact';
import { useState } from 'preact/hooks';
import { deleteUser, putUser, type Grant } from '../api/commands';
import { queryTokens, queryUsers } from '../api/queries';
import type { User } from '../api/types';
import { formatDateTime, formatIdentifier, formatSiteLimit } from '../lib/format';
import { useQuery } from '../state/polling';
import { Button } from '../ui/Button';
import { Dialog, openDialog } from '../ui/Dialog';
import { TextField } from '../ui/fields';
import { ErrorMessage } from '../ui/indicators';
import { Panel } from '../ui/Panel';
import { Table, type Column } from '../ui/Table';
import { GrantFields } from './GrantFields';

const COLUMNS: Column<User>[] = [
  { title: 'Name', width: '1fr', render: (user) => <strong>{user.name}</strong> },
  { title: 'Role', width: '100px', render: (user) => formatIdentifier(user.role) },
  { title: 'Sites', width: '2fr', render: (user) => formatSiteLimit(user.sites) },
  { title: 'Signs in with', width: '120px', render: describeSignIn },
  { title: 'Created', width: '150px', render: (user) => formatDateTime(user.created_at) },
  {
    title: '',
    width: '120px',
    isRightAligned: true,
    render: (user) => (
      <>
        <Button variant="plain" disabled={user.single_sign_on} onClick={() => openDialog(<UserDialog user={user} />)}>
          Edit
        </Button>
        <Button variant="plain" onClick={() => openDialog(<DeleteUserDialog user={user} />)}>
          Delete
        </Button>
      </>
    ),
  },
];

function describeSignIn(user: User): string {
  if (user.single_sign_on) return 'Single sign-on';
  return user.has_password ? 'Password' : 'Tokens only';
}

export function UserPanel() {
  const { data, error } = useQuery(queryUsers());
  return (
    <Panel
      title="Users"
      toolbar={
        <Button icon={Plus} variant="primary" onClick={() => openDialog(<UserDialog />)}>
          Add user
        </Button>
      }
    >
      <ErrorMessage error={error} />
      <Table
        columns={COLUMNS}
        items={data}
        getKey={(user) => user.name}
        emptyTitle="No users. Add one for each person, so that the audit log names them."
      />
    </Panel>
  );
}

function DeleteUserDialog({ user }: { user: User }) {
  const { data: tokens, error } = useQuery(queryTokens());
  const remaining = tokens?.filter(
    ({ created_by, owner, current_access }) =>
      current_access?.role !== 'none' && created_by === user.name && owner !== user.name,
  );
  return (
    <Dialog title={`Delete user ${user.name}?`} submitLabel="Delete" onSubmit={() => deleteUser(user)} isDestructive>
      <p>
        The user's sessions, playback links and own tokens stop working. Tokens that the user created for other users
        keep working until they are revoked.
      </p>
      <ErrorMessage error={error} />
      {remaining?.map(({ id, name, owner }) => (
        <p key={id} class="message" data-severity="warning">
          Token {name} of {owner} keeps working.
        </p>
      ))}
    </Dialog>
  );
}

function UserDialog({ user }: { user?: User }) {
  const [name, setName] = useState(user?.name ?? '');
  const [password, setPassword] = useState('');
  const [grant, setGrant] = useState<Grant>({ role: user?.role ?? 'viewer', sites: user?.sites ?? [] });

  const saveUser = () => putUser(name, { ...grant, password: password || undefined }, user?.etag);

  return (
    <Dialog title={user ? `Edit user ${user.name}` : 'Add user'} submitLabel="Save" onSubmit={saveUser}>
      <div class="columns">
        <TextField
          label="Username"
          required
          disabled={!!user}
          value={name}
          onChange={(value) => setName(value.trim())}
        />
        <TextField
          label="Password"
          type="password"
          autocomplete="new-password"
          required={!user}
          placeholder={user ? 'Unchanged' : 'At least 8 characters'}
          value={password}
          onChange={setPassword}
        />
      </div>
      <GrantFields grant={grant} onChange={setGrant} />
    </Dialog>
  );
}
