import type { Cell } from '../api/types';
import { formatCount, formatIdentifier } from '../lib/format';
import { compareNames } from '../lib/search';
import { Age, StatusLabel, type Severity } from '../ui/indicators';
import { Table, type Column } from '../ui/Table';

const SEVERITIES: Record<Cell['state'], Severity> = { unreachable: 'danger', catching_up: 'info', connected: 'ok' };
const STATE_ORDER = Object.keys(SEVERITIES);

function renderDetail({ state, last_contact, complete_until, message, version }: Cell) {
  if (state === 'connected') return version;
  if (state === 'catching_up')
    return (
      complete_until && (
        <>
          Events of the last <Age since={complete_until} /> may be missing
        </>
      )
    );
  return (
    <>
      {last_contact && (
        <>
          Silent for <Age since={last_contact} /> ·{' '}
        </>
      )}
      {message}
    </>
  );
}

const COLUMNS: Column<Cell>[] = [
  { title: 'Cell', width: '1fr', render: (cell) => <strong>{cell.name}</strong> },
  {
    title: 'State',
    width: '132px',
    render: ({ state }) => <StatusLabel severity={SEVERITIES[state]} title={formatIdentifier(state)} />,
  },
  { title: 'Sites', width: '1fr', render: (cell) => cell.sites.join(', ') },
  { title: 'Cameras', width: '56px', isRightAligned: true, render: (cell) => formatCount(cell.camera_count) },
  { title: 'Detail', width: '3fr', render: renderDetail },
];

/** Lists the cells that need attention first. */
export function CellTable({ cells }: { cells: Cell[] }) {
  const sorted = cells.toSorted(
    (first, second) =>
      STATE_ORDER.indexOf(first.state) - STATE_ORDER.indexOf(second.state) || compareNames(first.name, second.name),
  );
  return <Table columns={COLUMNS} items={sorted} getKey={(cell) => cell.name} emptyTitle="No cells" />;
}
