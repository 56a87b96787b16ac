import { Plus } from 'lucide-preact';
import { useState } from 'preact/hooks';
import { deleteGroup, putGroup, type Grant } from '../api/commands';
import { queryGroups } from '../api/queries';
import type { Group } from '../api/types';
import { formatIdentifier, formatSiteLimit } from '../lib/format';
import { useQuery } from '../state/polling';
import { Button } from '../ui/Button';
import { Dialog, openDialog } from '../ui/Dialog';
import { TextField } from '../ui/fields';
import { ErrorMessage } from '../ui/indicators';
import { Panel } from '../ui/Panel';
import { Table, type Column } from '../ui/Table';
import { GrantFields } from './GrantFields';

const COLUMNS: Column<Group>[] = [
  { title: 'Group', width: '1fr', render: (group) => <strong>{group.name}</strong> },
  { title: 'Role', width: '100px', render: (group) => formatIdentifier(group.role) },
  { title: 'Sites', width: '2fr', render: (group) => formatSiteLimit(group.sites) },
  {
    title: '',
    width: '120px',
    isRightAligned: true,
    render: (group) => (
      <>
        <Button variant="plain" onClick={() => openDialog(<GroupDialog group={group} />)}>
          Edit
        </Button>
        <Button variant="plain" onClick={() => openDialog(<DeleteGroupDialog name={group.name} />)}>
          Delete
        </Button>
      </>
    ),
  },
];

export function GroupPanel() {
  const { data, error } = useQuery(queryGroups());
  return (
    <Panel
      title="Groups of single sign-on"
      toolbar={
        <Button icon={Plus} variant="primary" onClick={() => openDialog(<GroupDialog />)}>
          Add group
        </Button>
      }
    >
      <ErrorMessage error={error} />
      <Table
        columns={COLUMNS}
        items={data}
        getKey={(group) => group.name}
        emptyTitle="No groups. Single sign-on admits only the members of a group that is listed here."
      />
    </Panel>
  );
}

function DeleteGroupDialog({ name }: { name: string }) {
  return (
    <Dialog title={`Delete group ${name}?`} submitLabel="Delete" onSubmit={() => deleteGroup(name)} isDestructive>
      <p>Its members lose this access at once, also in their present sessions.</p>
    </Dialog>
  );
}

function GroupDialog({ group }: { group?: Group }) {
  const [name, setName] = useState(group?.name ?? '');
  const [grant, setGrant] = useState<Grant>({ role: group?.role ?? 'viewer', sites: group?.sites ?? [] });
  return (
    <Dialog
      title={group ? `Edit group ${group.name}` : 'Add group'}
      submitLabel="Save"
      onSubmit={() => putGroup(name.trim(), grant)}
    >
      <TextField
        label="Group"
        hint="Exactly as the identity provider sends it."
        required
        disabled={!!group}
        value={name}
        onChange={setName}
      />
      <GrantFields grant={grant} onChange={setGrant} />
    </Dialog>
  );
}
