import { useState } from 'preact/hooks';
import { releaseHold } from '../api/commands';
import { queryHolds } from '../api/queries';
import type { Hold } from '../api/types';
import { CameraTitle } from '../camera/CameraTitle';
import { formatDateTime, formatDuration } from '../lib/format';
import { createMatcher } from '../lib/search';
import { getDuration, parseInterval, SECOND } from '../lib/time';
import { getCameraTitle } from '../state/directory';
import { useQuery } from '../state/polling';
import { buildCameraLink } from '../state/router';
import { hasRole } from '../state/session';
import { Button } from '../ui/Button';
import { ConfirmButton, openDialog } from '../ui/Dialog';
import { SearchBox } from '../ui/fields';
import { Badge, ErrorMessage } from '../ui/indicators';
import { Panel } from '../ui/Panel';
import { Table, type Column } from '../ui/Table';
import { ExportDialog } from './ExportDialog';
import { PENDING_HOLD_TEXT } from './HoldDialog';

const sumDurations = (intervals: { start: string; end: string }[]) =>
  intervals.reduce((sum, interval) => sum + getDuration(parseInterval(interval)), 0);

const COLUMNS: Column<Hold>[] = [
  {
    title: 'Camera',
    width: '1fr',
    render: (hold) => (
      <a href={buildCameraLink([hold.camera], Date.parse(hold.start))}>
        <CameraTitle id={hold.camera} />
      </a>
    ),
  },
  { title: 'Start', width: '150px', render: (hold) => formatDateTime(hold.start) },
  { title: 'Duration', width: '100px', render: (hold) => formatDuration(getDuration(parseInterval(hold))) },
  {
    title: 'State',
    width: '90px',
    render: ({ pending, lost }) =>
      lost ? (
        <Badge severity="danger" title={`Lost: ${formatDuration(sumDurations(lost))} of the held video`}>
          Lost video
        </Badge>
      ) : pending ? (
        <Badge severity="warning" title={PENDING_HOLD_TEXT}>
          Pending
        </Badge>
      ) : (
        'Confirmed'
      ),
  },
  { title: 'Reason', width: '2fr', render: (hold) => hold.reason },
  { title: 'Created', width: '1.3fr', render: (hold) => `${formatDateTime(hold.created_at)} by ${hold.created_by}` },
];

export function HoldsScreen() {
  const [search, setSearch] = useState('');
  const { data, error } = useQuery(queryHolds(), 10 * SECOND);
  const matches = createMatcher(search);
  const holds = data
    ?.filter((hold) => matches(getCameraTitle(hold.camera), hold.camera, hold.reason ?? '', hold.created_by))
    .sort((first, second) => Date.parse(second.created_at) - Date.parse(first.created_at));
  return (
    <main class="screen">
      <Panel
        title="Video kept past retention"
        toolbar={<SearchBox label="Camera, reason or user" value={search} onChange={setSearch} />}
      >
        <ErrorMessage error={error} />
        <Table
          columns={[
            ...COLUMNS,
            {
              title: '',
              width: '140px',
              isRightAligned: true,
              render: (hold) => <HoldActions hold={hold} holds={data ?? []} />,
            },
          ]}
          items={holds}
          getKey={(hold) => hold.id}
          emptyTitle="No holds. Create one on a camera's timeline."
        />
      </Panel>
    </main>
  );
}

/** The holds with one interval and one reason are a case, which is exported as a whole. */
function HoldActions({ hold, holds }: { hold: Hold; holds: Hold[] }) {
  function openExportDialog() {
    const caseHolds = holds.filter(
      ({ start, end, reason }) => start === hold.start && end === hold.end && reason === hold.reason,
    );
    const cameras = [...new Set(caseHolds.map(({ camera }) => camera))];
    openDialog(<ExportDialog cameras={cameras} selectedCameras={cameras} interval={parseInterval(hold)} />);
  }

  return (
    <>
      <Button variant="plain" onClick={openExportDialog}>
        Export
      </Button>
      {hasRole('admin') && (
        <ConfirmButton
          label="Release"
          target={`the hold on ${getCameraTitle(hold.camera)} from ${formatDateTime(hold.start)}`}
          consequence="Its video is deleted permanently once it is past retention, which may be at once."
          onConfirm={() => releaseHold(hold)}
        />
      )}
    </>
  );
}
