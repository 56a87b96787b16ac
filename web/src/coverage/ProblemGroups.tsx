import { ChevronDown, ChevronRight, ShieldCheck } from 'lucide-preact';
import { useState } from 'preact/hooks';
import type { CoverageGroup } from '../api/types';
import { formatIdentifier, formatQuantity, formatServerMessage, formatSite, formatTime } from '../lib/format';
import { coverage, isCoverageCurrent } from '../state/cluster';
import { getCamera, getCameraName, getCameraTitle } from '../state/directory';
import { buildCameraLink } from '../state/router';
import { Age, Badge, EmptyState } from '../ui/indicators';
import { VirtualList } from '../ui/VirtualList';

const ROW_HEIGHT = 50;
const CAMERAS_PER_ROW = 4;

/** A group's heading, or with cameras, one line of an expanded group. */
interface Row {
  key: string;
  group: CoverageGroup;
  cameras?: string[];
}

function buildRows(group: CoverageGroup, expandedKey: string | undefined): Row[] {
  const key = JSON.stringify([group.site, group.kind, group.cause]);
  const rows: Row[] = [{ key, group }];
  for (let index = 0; key === expandedKey && index < group.cameras.length; index += CAMERAS_PER_ROW) {
    rows.push({ key: `${key}${index}`, group, cameras: group.cameras.slice(index, index + CAMERAS_PER_ROW) });
  }
  return rows;
}

export function ProblemGroups({ groups }: { groups: CoverageGroup[] }) {
  const [expandedKey, setExpandedKey] = useState<string>();
  function renderRow({ key, group, cameras }: Row) {
    if (cameras) return <CameraLinks ids={cameras} />;
    return (
      <GroupHeading
        group={group}
        isExpanded={key === expandedKey}
        onToggle={() => setExpandedKey(key === expandedKey ? undefined : key)}
      />
    );
  }
  return (
    <VirtualList
      items={groups.flatMap((group) => buildRows(group, expandedKey))}
      rowHeight={ROW_HEIGHT}
      getKey={(row) => row.key}
      renderRow={renderRow}
      placeholder={<NoProblems />}
    />
  );
}

function NoProblems() {
  if (!isCoverageCurrent.value)
    return <EmptyState title="The coverage is unknown">The gateway does not report it.</EmptyState>;
  if (coverage.value.data?.cameras.total === 0) return <EmptyState title="No cameras" />;
  return (
    <EmptyState icon={ShieldCheck} title="Full coverage">
      Every camera is recorded and watched.
    </EmptyState>
  );
}

function GroupHeading({
  group,
  isExpanded,
  onToggle,
}: {
  group: CoverageGroup;
  isExpanded: boolean;
  onToggle: () => void;
}) {
  const message = formatServerMessage(group.message);
  const Chevron = isExpanded ? ChevronDown : ChevronRight;
  return (
    <button class="list-row coverage-group" aria-expanded={isExpanded} title={message} onClick={onToggle}>
      <Chevron size={15} class="muted" />
      <span>
        <Badge severity={group.kind === 'not_recording' ? 'danger' : 'warning'}>{formatIdentifier(group.kind)}</Badge>
      </span>
      <span>
        <strong class="truncate">{formatSite(group.site)}</strong>
        <small class="truncate">{describeMembers(group.cameras)}</small>
      </span>
      <span>
        {formatIdentifier(group.cause)}
        <small class="truncate">{message}</small>
      </span>
      {group.since && (
        <span class="align-right">
          <Age since={group.since} />
          <small>since {formatTime(group.since)}</small>
        </span>
      )}
    </button>
  );
}

function describeMembers(ids: string[]): string {
  const onlyCamera = ids.length === 1 ? getCamera(ids[0] ?? '') : undefined;
  return onlyCamera ? getCameraName(onlyCamera) : formatQuantity(ids.length, 'camera');
}

function CameraLinks({ ids }: { ids: string[] }) {
  return (
    <div class="coverage-cameras" style={{ gridTemplateColumns: `repeat(${CAMERAS_PER_ROW}, 1fr)` }}>
      {ids.map((id) => (
        <a key={id} class="truncate" href={buildCameraLink([id])}>
          {getCameraTitle(id)}
          <small>{id}</small>
        </a>
      ))}
    </div>
  );
}
