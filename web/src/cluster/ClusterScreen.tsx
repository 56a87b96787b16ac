import './cluster.css';
import { clusterStatus } from '../state/cluster';
import { EmptyState } from '../ui/indicators';
import { AdmissionPanel } from './AdmissionPanel';
import { ClusterStatistics } from './ClusterStatistics';
import { LatencyPanel } from './LatencyPanel';
import { NodePanel } from './NodePanel';
import { ProblemPanel } from './ProblemPanel';

export function ClusterScreen() {
  const status = clusterStatus.value.data;
  if (!status) return <EmptyState title="Loading…" />;
  return (
    <main class="screen cluster-screen">
      <ClusterStatistics status={status} />
      <LatencyPanel status={status} />
      <ProblemPanel status={status} />
      <NodePanel status={status} />
      {status.control_leader && <AdmissionPanel resources={status.resources} />}
    </main>
  );
}
