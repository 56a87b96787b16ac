import { useState } from 'preact/hooks';
import { updateNode, type NodeAction } from '../api/commands';
import { queryCells, queryStatus } from '../api/queries';
import type { ClusterNode, Status } from '../api/types';
import { formatCount, formatIdentifier } from '../lib/format';
import { SECOND } from '../lib/time';
import { useQuery } from '../state/polling';
import { isClusterAdmin } from '../state/session';
import { ConfirmButton, sendWithOverride } from '../ui/Dialog';
import { SegmentedControl } from '../ui/fields';
import { StatusLabel } from '../ui/indicators';
import { Panel } from '../ui/Panel';
import { Table, type Column } from '../ui/Table';
import { CellTable } from './CellTable';
import { describeLoad, getNodeHealth, listNodeActions, sortNodes } from './node-summary';

const ROLE_FILTERS = ['all', 'capture', 'record', 'detect', 'control', 'gateway'];
const CELL_FILTER = 'cells';
const CONSEQUENCES: Record<NodeAction, string> = {
  drain: 'Its work moves as soon as other nodes can take it. It may be stopped once it shows Drained.',
  undrain: 'It takes work again.',
  decommission: 'Its stored video is copied to other nodes, and then it is removed from the cluster.',
};

const DEAD_NODE_CONSEQUENCE =
  'It is declared dead. Its video is rebuilt from the other copies, and any that only it has is lost.';

/** The effect depends on whether the node is alive, so a change of that after the confirmation's text is an error. */
function decommissionNode({ name, alive }: ClusterNode): Promise<void> {
  return sendWithOverride(`Decommission ${name} anyway?`, 'Decommission anyway', async (force) => {
    const { nodes } = await queryStatus().load();
    if (nodes.find((node) => node.name === name)?.alive !== alive)
      throw new Error(
        `${name} is now ${alive ? 'down' : 'up'}, which changes the effect. Cancel, and select Decommission again.`,
      );
    await updateNode(name, 'decommission', { force: force || undefined, if_alive: alive || undefined });
  });
}

export function NodePanel({ status }: { status: Status }) {
  const [role, setRole] = useState('all');
  const cells = useQuery(queryCells(), 5 * SECOND).data ?? [];
  const selectNodes = (filter: string) => status.nodes.filter((node) => filter === 'all' || node.role === filter);
  const columns: Column<ClusterNode>[] = [
    { title: 'Node', width: '1fr', render: (node) => <strong>{node.name}</strong> },
    {
      title: 'State',
      width: '132px',
      render: (node) => <StatusLabel {...getNodeHealth(node, !!status.control_leader)} />,
    },
    {
      title: 'Machine',
      width: '1fr',
      render: (node) => [node.failure_domain, node.machine].filter(Boolean).join(' · '),
    },
    {
      title: 'Cameras',
      width: '56px',
      isRightAligned: true,
      render: (node) => (node.capture ?? node.record ?? node.camera_count > 0) && formatCount(node.camera_count),
    },
    { title: 'Load', width: '3fr', render: (node) => describeLoad(node, status.control_leader) },
  ];
  if (isClusterAdmin.value)
    columns.push({ title: '', width: '180px', isRightAligned: true, render: (node) => <NodeActions node={node} /> });
  const formatFilter = (filter: string) => (
    <>
      {formatIdentifier(filter)} <small>{(filter === CELL_FILTER ? cells : selectNodes(filter)).length}</small>
    </>
  );
  return (
    <Panel
      title="Nodes"
      toolbar={
        <SegmentedControl
          label="Role"
          options={cells.length > 0 ? [...ROLE_FILTERS, CELL_FILTER] : ROLE_FILTERS}
          formatOption={formatFilter}
          value={role}
          onChange={setRole}
        />
      }
    >
      {role === CELL_FILTER ? (
        <CellTable cells={cells} />
      ) : (
        <Table
          columns={columns}
          items={sortNodes(selectNodes(role))}
          getKey={(node) => node.name}
          emptyTitle="No nodes"
        />
      )}
    </Panel>
  );
}

function NodeActions({ node }: { node: ClusterNode }) {
  return listNodeActions(node).map((action) => (
    <ConfirmButton
      key={action}
      label={formatIdentifier(action)}
      target={node.name}
      consequence={action === 'decommission' && !node.alive ? DEAD_NODE_CONSEQUENCE : CONSEQUENCES[action]}
      onConfirm={() => (action === 'decommission' ? decommissionNode(node) : updateNode(node.name, action))}
    />
  ));
}
