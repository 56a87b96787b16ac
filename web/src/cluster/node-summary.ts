import type { NodeAction } from '../api/commands';
import type { ClusterNode } from '../api/types';
import {
  formatBitrate,
  formatBytes,
  formatCount,
  formatIdentifier,
  formatLatency,
  formatQuantity,
  formatShare,
} from '../lib/format';
import { compareNames } from '../lib/search';
import type { Severity } from '../ui/indicators';

const DRAINABLE_ROLES = ['capture', 'record', 'detect'];
const SEVERITY_ORDER: Severity[] = ['danger', 'warning', 'info', 'ok', 'neutral'];

export function getNodeHealth(node: ClusterNode, hasLeader = true): { severity: Severity; title: string } {
  if (node.state === 'removed') return { severity: 'neutral', title: 'Removed' };
  if (!hasLeader) return { severity: 'warning', title: 'Unknown' };
  if (!node.alive && !node.decommission?.declared_dead) return { severity: 'danger', title: 'Down' };
  if (node.state === 'decommissioning') return { severity: 'info', title: 'Decommissioning' };
  if (node.record?.alarms?.length) return { severity: 'danger', title: 'Storage alarm' };
  if (node.record?.slow) return { severity: 'warning', title: 'Slow disk' };
  if (node.detect?.slow) return { severity: 'warning', title: 'Slow detector' };
  if (node.state === 'draining' && node.camera_count === 0) return { severity: 'info', title: 'Drained' };
  if (node.state !== 'active') return { severity: 'info', title: formatIdentifier(node.state) };
  return { severity: 'ok', title: 'Up' };
}

export function listNodeActions({ role, state, alive, decommission }: ClusterNode): NodeAction[] {
  if (!DRAINABLE_ROLES.includes(role)) return [];
  if (state === 'removed') return alive ? ['undrain'] : [];
  const canDecommission = state === 'draining' || (!alive && !decommission?.declared_dead);
  return [...(canDecommission ? (['decommission'] as const) : []), state === 'active' ? 'drain' : 'undrain'];
}

/** Returns the nodes that need attention first. */
export function sortNodes(nodes: ClusterNode[]): ClusterNode[] {
  const getRank = (node: ClusterNode) => SEVERITY_ORDER.indexOf(getNodeHealth(node).severity);
  return nodes.toSorted((first, second) => getRank(first) - getRank(second) || compareNames(first.name, second.name));
}

export function describeLoad(
  { name, role, alive, witness, capture, record, detect, decommission }: ClusterNode,
  controlLeader: string,
): string {
  if (decommission && !alive && !decommission.declared_dead)
    return 'The decommission waits: start the node, or repeat it to declare the node dead';
  if (decommission) {
    const { remaining_bytes, waiting_for } = decommission;
    return `${formatBytes(remaining_bytes)} left to copy${waiting_for ? ` · waiting for ${waiting_for.join(', ')}` : ''}`;
  }
  if (!alive || !controlLeader) return '';
  if (role === 'control') return name === controlLeader ? 'Leader' : 'Follower';
  if (witness) return 'Witness';
  const parts: string[] = [];
  if (capture) {
    parts.push(
      formatBitrate(capture.ingest_mbps),
      `lag ${formatLatency(capture.max_recording_lag_ms)}`,
      `frame age ${formatLatency(capture.max_frame_age_ms)}`,
    );
    if (capture.spool_bytes > 0) parts.push(`${formatBytes(capture.spool_bytes)} spooled`);
  }
  if (record) {
    parts.push(
      `${formatBytes(record.used_bytes)} of ${formatBytes(record.capacity_bytes)}`,
      `fsync ${formatLatency(record.sync_latency_ms)}`,
      ...(record.alarms ?? []),
    );
  }
  if (detect)
    parts.push(
      `${formatCount(detect.fps)} frames/s`,
      `${formatShare(detect.fps, detect.capacity_fps)} of capacity`,
      formatQuantity(detect.worker_count, 'worker'),
    );
  return parts.join(' · ');
}
