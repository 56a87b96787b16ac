import { CircleCheck } from 'lucide-preact';
import type { Health } from '../api/types';
import { formatIdentifier } from '../lib/format';
import { Age, EmptyState } from '../ui/indicators';
import { Panel } from '../ui/Panel';

export function ProblemPanel({ problems }: { problems: Health[] }) {
  const failuresFirst = problems.toSorted((first, second) => Number(first.notice) - Number(second.notice));
  return (
    <Panel title="Problems">
      {problems.length === 0 ? (
        <EmptyState icon={CircleCheck} title="The cluster is healthy" />
      ) : (
        <ul class="panel-body stack">
          {failuresFirst.map(({ kind, node = '', notice, time, message }) => (
            <li key={`${kind} ${node}`} class="message" data-severity={notice ? 'neutral' : 'danger'}>
              <div class="row">
                <strong class="grow">
                  {formatIdentifier(kind)}
                  {node && `: ${node}`}
                </strong>
                <small>{notice ? 'Notice' : <Age since={time} />}</small>
              </div>
              <small>{message}</small>
            </li>
          ))}
        </ul>
      )}
    </Panel>
  );
}
