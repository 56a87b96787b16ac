import { useState } from 'preact/hooks';
import { queryApiDocument, queryAuditPage } from '../api/queries';
import type { AuditEntry } from '../api/types';
import { formatDateTime, localizeTimes } from '../lib/format';
import { encodeTime, HOUR, SECOND } from '../lib/time';
import { useQuery } from '../state/polling';
import { Button } from '../ui/Button';
import { FilterSelect, SearchBox, TimeFilter } from '../ui/fields';
import { Badge, ErrorMessage } from '../ui/indicators';
import { Panel } from '../ui/Panel';
import { Table, type Column } from '../ui/Table';
import { formatAction, listAuditedActions } from './audit-actions';

interface AuditFilter {
  user: string;
  camera: string;
  action?: string;
  start?: number;
  end?: number;
}

function describeCaller({ user, token_id, via_link, cell, gateway }: AuditEntry): string {
  // A cell could give its entry the name of a user of the hub.
  const origin = cell && gateway.startsWith(`${cell}/`) ? `[${cell}] ` : '';
  return origin + (via_link ? `Viewer of a link by ${user}` : user) + (token_id ? ` (token ${token_id})` : '');
}

const COLUMNS: Column<AuditEntry>[] = [
  { title: 'Time', width: '150px', render: (entry) => <time>{formatDateTime(entry.time)}</time> },
  { title: 'User', width: '1fr', render: describeCaller },
  { title: 'Address', width: '100px', render: (entry) => entry.address },
  { title: 'Action', width: '170px', render: (entry) => formatAction(entry.action) },
  { title: 'Camera', width: '1fr', render: (entry) => entry.camera },
  {
    title: 'Object',
    width: '1.5fr',
    render: (entry) => (entry.object === `camera ${entry.camera ?? ''}` ? '' : entry.object),
  },
  {
    title: 'Status',
    width: '50px',
    render: ({ status }) => <Badge severity={status < 400 ? 'neutral' : 'danger'}>{status}</Badge>,
  },
  { title: 'Detail', width: '2.5fr', render: (entry) => localizeTimes(entry.detail ?? '') },
];

export function AuditPanel() {
  const [filter, setFilter] = useState<AuditFilter>({ user: '', camera: '' });
  const [cursors, setCursors] = useState<string[]>([]);
  const [start, end] = [filter.start, filter.end].map((time) => time && encodeTime(time));
  const { data, error } = useQuery(queryAuditPage({ ...filter, start, end, cursor: cursors.at(-1) }), 10 * SECOND);
  const apiDocument = useQuery(queryApiDocument(), HOUR).data;
  const nextCursor = data?.next_cursor ?? '';

  function changeFilter(change: Partial<typeof filter>) {
    setFilter({ ...filter, ...change });
    setCursors([]);
  }

  const toolbar = (
    <>
      <Button disabled={cursors.length === 0} onClick={() => setCursors(cursors.slice(0, -1))}>
        Newer
      </Button>
      <Button
        disabled={!nextCursor || cursors.includes(nextCursor)}
        onClick={() => setCursors([...cursors, nextCursor])}
      >
        Older
      </Button>
    </>
  );
  return (
    <Panel title="Audit log" toolbar={toolbar}>
      <div class="toolbar filter-bar">
        <SearchBox label="Exact username" value={filter.user} onChange={(user) => changeFilter({ user })} />
        <SearchBox label="Exact camera ID" value={filter.camera} onChange={(camera) => changeFilter({ camera })} />
        <FilterSelect
          label="Action"
          allLabel="All actions"
          options={apiDocument ? listAuditedActions(apiDocument) : []}
          formatOption={formatAction}
          value={filter.action}
          onChange={(action) => changeFilter({ action })}
        />
        <TimeFilter label="From" value={filter.start} onChange={(time) => changeFilter({ start: time })} />
        <TimeFilter label="Before" value={filter.end} onChange={(time) => changeFilter({ end: time })} />
      </div>
      <ErrorMessage error={error} />
      <Table columns={COLUMNS} items={error ? [] : data?.items} getKey={(entry) => entry.id} emptyTitle="No entries" />
    </Panel>
  );
}
