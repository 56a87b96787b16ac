import { useState } from 'preact/hooks';
import { queryAuditPage } from '../api/queries';
import type { AuditEntry } from '../api/types';
import { formatDateTime, formatIdentifier } from '../lib/format';
import { SECOND } from '../lib/time';
import { useQuery } from '../state/polling';
import { Button } from '../ui/Button';
import { SearchBox } from '../ui/fields';
import { Badge, ErrorMessage } from '../ui/indicators';
import { Panel } from '../ui/Panel';
import { Table, type Column } from '../ui/Table';

const COLUMNS: Column<AuditEntry>[] = [
  { title: 'Time', width: '150px', render: (entry) => <time>{formatDateTime(entry.time)}</time> },
  { title: 'User', width: '1fr', render: (entry) => entry.user },
  { title: 'Address', width: '120px', render: (entry) => entry.address },
  { title: 'Action', width: '150px', render: (entry) => formatIdentifier(entry.action) },
  { title: 'Camera', width: '1fr', render: (entry) => entry.camera },
  {
    title: 'Status',
    width: '50px',
    render: ({ status }) => <Badge severity={status < 400 ? 'neutral' : 'danger'}>{status}</Badge>,
  },
  { title: 'Detail', width: '4fr', render: (entry) => entry.detail ?? entry.path },
];

export function AuditPanel() {
  const [filter, setFilter] = useState({ user: '', camera: '' });
  const [cursors, setCursors] = useState<string[]>([]);
  const { data, error } = useQuery(queryAuditPage({ ...filter, cursor: cursors.at(-1) }), 10 * SECOND);
  const nextCursor = data?.next_cursor ?? '';

  function changeFilter(change: Partial<typeof filter>) {
    setFilter({ ...filter, ...change });
    setCursors([]);
  }

  const toolbar = (
    <>
      <SearchBox label="Exact username" value={filter.user} onChange={(user) => changeFilter({ user })} />
      <SearchBox label="Exact camera ID" value={filter.camera} onChange={(camera) => changeFilter({ camera })} />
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
      <ErrorMessage error={error} />
      <Table
        columns={COLUMNS}
        items={error ? [] : data?.items}
        getKey={(entry) => entry.id}
        emptyTitle={nextCursor ? 'No entries on this page. Select Older to continue.' : 'No entries'}
      />
    </Panel>
  );
}
