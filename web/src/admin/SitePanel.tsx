import { Plus } from 'lucide-preact';
import { useState } from 'preact/hooks';
import { putSite } from '../api/commands';
import { querySites } from '../api/queries';
import type { Site } from '../api/types';
import { formatCount, formatDuration, formatSite } from '../lib/format';
import { SECOND } from '../lib/time';
import { useQuery } from '../state/polling';
import { isClusterAdmin } from '../state/session';
import { Button } from '../ui/Button';
import { Dialog, openDialog } from '../ui/Dialog';
import { TextField } from '../ui/fields';
import { ErrorMessage } from '../ui/indicators';
import { Panel } from '../ui/Panel';
import { Table, type Column } from '../ui/Table';

const COLUMNS: Column<Site>[] = [
  { title: 'Site', width: '1fr', render: (site) => <strong>{formatSite(site.name)}</strong> },
  { title: 'Cameras', width: '100px', render: (site) => formatCount(site.camera_count) },
  { title: 'Time zone', width: '2fr', render: (site) => site.time_zone || 'Not set: zones cannot have schedules' },
  {
    title: 'Open alerts escalate',
    width: '1fr',
    render: ({ escalate_after_seconds: seconds }) => (seconds ? `After ${formatDuration(seconds * SECOND)}` : 'Never'),
  },
  {
    title: '',
    width: '60px',
    isRightAligned: true,
    render: (site) =>
      isClusterAdmin.value && (
        <Button variant="plain" onClick={() => openDialog(<SiteDialog site={site} />)}>
          Edit
        </Button>
      ),
  },
];

export function SitePanel() {
  const { data, error } = useQuery(querySites());
  return (
    <Panel
      title="Sites"
      toolbar={
        isClusterAdmin.value && (
          <Button icon={Plus} variant="primary" onClick={() => openDialog(<SiteDialog />)}>
            Add site
          </Button>
        )
      }
    >
      <ErrorMessage error={error} />
      <Table columns={COLUMNS} items={data} getKey={(site) => site.name} emptyTitle="No sites. Give a camera one." />
    </Panel>
  );
}

function SiteDialog({ site }: { site?: Site }) {
  const [name, setName] = useState(site?.name ?? '');
  const [timeZone, setTimeZone] = useState(site?.time_zone || Intl.DateTimeFormat().resolvedOptions().timeZone);
  const [limit, setLimit] = useState(String(site?.escalate_after_seconds ?? ''));

  async function saveSite() {
    const others = site ? [] : await querySites().load();
    const existing = others.find((other) => other.name.toLowerCase() === name.trim().toLowerCase());
    if (existing) throw new Error(`Site ${existing.name} exists: choose another name, or edit that one.`);
    await putSite(name.trim(), {
      time_zone: timeZone.trim(),
      escalate_after_seconds: limit || site?.escalate_after_seconds ? Number(limit) : undefined,
    });
  }
  return (
    <Dialog title={site ? `Edit site ${site.name}` : 'Add site'} submitLabel="Save" onSubmit={saveSite}>
      {!site && <TextField label="Name" required value={name} onChange={setName} />}
      <TextField
        label="Time zone"
        hint="The schedules of the site's zones follow it, including daylight saving time."
        required
        suggestions={Intl.supportedValuesOf('timeZone')}
        value={timeZone}
        onChange={setTimeZone}
      />
      <TextField
        label="Escalate after (seconds)"
        hint="An alert that is still open then sounds again, and goes to the outputs of type escalation."
        type="number"
        placeholder="Never"
        value={limit}
        onChange={setLimit}
      />
    </Dialog>
  );
}
