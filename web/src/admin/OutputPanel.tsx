import { Plus } from 'lucide-preact';
import { deleteOutput, dismissRefusals, retryRefusals, testOutput } from '../api/commands';
import { queryOutputs, queryRefusals } from '../api/queries';
import type { Output } from '../api/types';
import { formatCount, formatDateTime, formatIdentifier, formatServerMessage } from '../lib/format';
import { SECOND } from '../lib/time';
import { getCameraTitle } from '../state/directory';
import { useQuery } from '../state/polling';
import { Button } from '../ui/Button';
import { ConfirmButton, Dialog, openDialog } from '../ui/Dialog';
import { ErrorMessage, StatusLabel, type Severity } from '../ui/indicators';
import { Panel } from '../ui/Panel';
import { Table, type Column } from '../ui/Table';
import { useAction } from '../ui/use-action';
import { OutputDialog } from './OutputDialog';

/** A receiver is contacted only for events, so a delivery says nothing about any later time. */
function getOutputHealth({ failing_since, refused_count, last_delivered_at }: Output): {
  severity: Severity;
  title: string;
} {
  if (failing_since) return { severity: 'danger', title: 'Failing' };
  if (refused_count > 0) return { severity: 'danger', title: 'Has refused events' };
  return {
    severity: 'neutral',
    title: last_delivered_at ? `Delivered ${formatDateTime(last_delivered_at)}` : 'Nothing delivered yet',
  };
}

const COLUMNS: Column<Output>[] = [
  { title: 'Name', width: '1fr', render: (output) => <strong>{output.name}</strong> },
  { title: 'URL', width: '2fr', render: (output) => output.url },
  { title: 'State', width: '220px', render: (output) => <StatusLabel {...getOutputHealth(output)} /> },
  { title: 'Pending', width: '60px', isRightAligned: true, render: (output) => formatCount(output.pending_count) },
  { title: 'Refused', width: '60px', isRightAligned: true, render: (output) => formatCount(output.refused_count) },
  { title: 'Last error', width: '2fr', render: (output) => formatServerMessage(output.last_error ?? '') },
  {
    title: '',
    width: '120px',
    isRightAligned: true,
    render: (output) =>
      output.refused_count > 0 && (
        <Button variant="plain" onClick={() => openDialog(<RefusalDialog name={output.name} />)}>
          Show refused
        </Button>
      ),
  },
];

async function sendTestMessage(name: string): Promise<void> {
  await testOutput(name);
  openDialog(
    <Dialog title={`Output ${name}`}>
      <p>The receiver accepted the test message.</p>
    </Dialog>,
  );
}

export function OutputPanel() {
  const { data, error } = useQuery(queryOutputs(), 2 * SECOND);
  const test = useAction();
  const renderActions = (output: Output) => (
    <>
      <Button
        variant="plain"
        disabled={test.isPending}
        onClick={() => test.run(`Test output ${output.name}`, () => sendTestMessage(output.name))}
      >
        Test
      </Button>
      <Button variant="plain" onClick={() => openDialog(<OutputDialog output={output} />)}>
        Edit
      </Button>
      <ConfirmButton
        label="Remove"
        target={`output ${output.name}`}
        consequence="Its undelivered events are never sent."
        onConfirm={() => deleteOutput(output)}
      />
    </>
  );
  const toolbar = (
    <Button icon={Plus} variant="primary" onClick={() => openDialog(<OutputDialog />)}>
      Add output
    </Button>
  );
  return (
    <Panel title="Webhooks and MQTT brokers" toolbar={toolbar}>
      <ErrorMessage error={error ?? test.error} />
      <Table
        columns={[...COLUMNS, { title: '', width: '180px', isRightAligned: true, render: renderActions }]}
        items={data}
        getKey={({ name }) => name}
        emptyTitle="No outputs"
      />
    </Panel>
  );
}

function RefusalDialog({ name }: { name: string }) {
  const { data, error } = useQuery(queryRefusals(name));
  const dismissButton = (
    <ConfirmButton
      label="Dismiss"
      target={`the refused events of ${name}`}
      consequence="The receiver never gets them. The alerts themselves stay."
      onConfirm={() => dismissRefusals(name)}
    />
  );
  return (
    <Dialog
      title={`Events that ${name} refused`}
      submitLabel="Send again"
      onSubmit={() => retryRefusals(name)}
      secondaryActions={dismissButton}
    >
      <ErrorMessage error={error} />
      <ul class="choice-list">
        {data?.items.map((refusal) => (
          <li key={refusal.id}>
            {formatDateTime(refusal.event_time)} · {formatIdentifier(refusal.type)}
            {refusal.camera && ` · ${getCameraTitle(refusal.camera)}`}
            <div class="muted">{refusal.error}</div>
          </li>
        ))}
      </ul>
      {data?.next_cursor && <small>There are more. The buttons act on all of them.</small>}
    </Dialog>
  );
}
