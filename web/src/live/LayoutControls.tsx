import { Save } from 'lucide-preact';
import { useState } from 'preact/hooks';
import { putLayout } from '../api/commands';
import { queryLayouts } from '../api/queries';
import { formatQuantity } from '../lib/format';
import { useQuery } from '../state/polling';
import { buildWallLink, route } from '../state/router';
import { Button } from '../ui/Button';
import { ConfirmButton, Dialog, openDialog } from '../ui/Dialog';
import { Select, TextField } from '../ui/fields';

const openLayout = (layout: string, ids: string[]) => location.assign(buildWallLink(ids, { layout }));

/** Opens, saves and deletes the user's layouts, which the cluster stores. */
export function LayoutControls({ ids, selectedName }: { ids: string[]; selectedName: string }) {
  const { data: layouts = [], error } = useQuery(queryLayouts());
  const names = layouts.map(({ name }) => name);
  const current = layouts.find(({ name, cameras }) => name === selectedName && cameras.join() === ids.join());
  return (
    <>
      <Select
        label="Layout"
        options={['', ...names]}
        formatOption={(name) => name || (error ? 'Layouts are unavailable' : 'Saved layouts')}
        value={current?.name ?? ''}
        onChange={(name) => openLayout(name, layouts.find((layout) => layout.name === name)?.cameras ?? [])}
      />
      <Button
        icon={Save}
        disabled={ids.length === 0}
        onClick={() => openDialog(<SaveDialog ids={ids} names={names} />)}
      >
        Save layout
      </Button>
      {current && (
        <ConfirmButton
          label="Delete"
          target={`layout ${current.name}`}
          consequence="Its cameras stay on the screen."
          onConfirm={() => putLayout({ name: current.name, cameras: [] })}
        />
      )}
    </>
  );
}

function SaveDialog({ ids, names }: { ids: string[]; names: string[] }) {
  const [name, setName] = useState('');
  function saveLayout() {
    location.replace(buildWallLink(ids, { layout: name.trim(), page: route.value.parameters.get('page') ?? '0' }));
    return putLayout({ name, cameras: ids });
  }
  return (
    <Dialog
      title={`Save a layout of ${formatQuantity(ids.length, 'camera')}`}
      submitLabel={names.includes(name.trim()) ? 'Replace' : 'Save'}
      onSubmit={saveLayout}
    >
      <TextField label="Name" hint="You see it on every workstation." required value={name} onChange={setName} />
    </Dialog>
  );
}
