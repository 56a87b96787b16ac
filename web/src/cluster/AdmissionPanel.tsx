import type { AdmissionResource } from '../api/types';
import { formatIdentifier, formatShare } from '../lib/format';
import { Meter } from '../ui/indicators';
import { Panel } from '../ui/Panel';

const WARNING_FRACTION = 0.9;

/** Shows how close each resource is to the limit at which new cameras are refused. */
export function AdmissionPanel({ resources }: { resources: AdmissionResource[] }) {
  return (
    <Panel title="Capacity reserved by cameras">
      <ul class="panel-body">
        {resources
          .filter((resource) => !resource.unlimited)
          .map(({ name, reserved, limit }) => (
            <li key={name} class="admission-row">
              {formatIdentifier(name)}
              <Meter
                value={reserved}
                limit={limit}
                severity={reserved > limit * WARNING_FRACTION ? 'warning' : 'info'}
              />
              <span class="align-right">{formatShare(reserved, limit)}</span>
            </li>
          ))}
      </ul>
    </Panel>
  );
}
