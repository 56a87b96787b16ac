import { CircleCheck } from 'lucide-preact';
import type { FunctionComponent } from 'preact';
import type { Status } from '../api/types';
import { formatIdentifier, formatServerMessage } from '../lib/format';
import { isStatusCurrent } from '../state/cluster';
import { isClusterAdmin } from '../state/session';
import { Button } from '../ui/Button';
import { openDialog } from '../ui/Dialog';
import { Age, EmptyState } from '../ui/indicators';
import { Panel } from '../ui/Panel';
import { ClockDialog } from './ClockDialog';
import { LossDialog } from './LossDialog';
import { RetentionDialog } from './RetentionDialog';
import { UnreachableVideoNotice } from './UnreachableVideoNotice';

/** The dialogs in which an admin ends a problem, by its kind. */
const PROBLEM_DIALOGS: Record<string, FunctionComponent> = {
  video_lost: LossDialog,
  retention_unconfirmed: RetentionDialog,
  clock_step_unconfirmed: ClockDialog,
  downtime_unconfirmed: ClockDialog,
};

export function ProblemPanel({ status: { problems, nodes } }: { status: Status }) {
  const downCount = nodes.filter((node) => node.role === 'record' && node.state !== 'removed' && !node.alive).length;
  const failuresFirst = problems.toSorted(
    (first, second) => Number(second.critical) - Number(first.critical) || Number(first.notice) - Number(second.notice),
  );
  return (
    <Panel title="Problems">
      {problems.length === 0 ? (
        isStatusCurrent.value ? (
          <EmptyState icon={CircleCheck} title="The cluster is healthy" />
        ) : (
          <EmptyState title="The state of the cluster is unknown" />
        )
      ) : (
        <ul class="panel-body stack">
          {downCount >= 2 && <UnreachableVideoNotice />}
          {failuresFirst.map(({ kind, node = '', notice, time, message }) => (
            <li key={`${kind} ${node}`} class="message" data-severity={notice ? 'neutral' : 'danger'}>
              <div class="row">
                <strong class="grow">
                  {formatIdentifier(kind)}
                  {node && `: ${node}`}
                </strong>
                <small>{notice ? 'Notice' : <Age since={time} />}</small>
              </div>
              <small>{formatServerMessage(message)}</small>
              <ProblemAction kind={kind} />
            </li>
          ))}
        </ul>
      )}
    </Panel>
  );
}

function ProblemAction({ kind }: { kind: string }) {
  const ProblemDialog = PROBLEM_DIALOGS[kind];
  if (!ProblemDialog || !(isClusterAdmin.value || ProblemDialog === LossDialog)) return null;
  return (
    <div class="align-right">
      <Button onClick={() => openDialog(<ProblemDialog />)}>Review</Button>
    </div>
  );
}
