import { Plus, Upload } from 'lucide-preact';
import { useState } from 'preact/hooks';
import { removeCamera } from '../api/commands';
import { queryCamera } from '../api/queries';
import type { Camera } from '../api/types';
import { getCameraHealth, hasLeftSites } from '../camera/camera-health';
import { getRowKey, isLoaded, UnloadedCameraLabel, useCameraRows, type CameraRow } from '../camera/camera-rows';
import { formatIdentifier, formatQuantity } from '../lib/format';
import { storeCamera } from '../state/directory';
import { buildCameraLink } from '../state/router';
import { Button } from '../ui/Button';
import { ConfirmButton, openDialog } from '../ui/Dialog';
import { SearchBox } from '../ui/fields';
import { ErrorMessage, StatusLabel } from '../ui/indicators';
import { Panel } from '../ui/Panel';
import { Table, type Column } from '../ui/Table';
import { useAction } from '../ui/use-action';
import { CameraDialog } from './CameraDialog';
import { ImportDialog } from './ImportDialog';

const COLUMNS: Column<Camera>[] = [
  { title: 'ID', width: '1fr', render: ({ id }) => <a href={buildCameraLink([id])}>{id}</a> },
  { title: 'Site', width: '1fr', render: (camera) => camera.site },
  { title: 'Name', width: '1fr', render: (camera) => camera.name },
  { title: 'State', width: '170px', render: (camera) => <StatusLabel {...getCameraHealth(camera)} /> },
  { title: 'Priority', width: '70px', render: (camera) => formatIdentifier(camera.priority) },
  {
    title: 'Detector',
    width: '80px',
    render: (camera) => (camera.sub_url ? formatIdentifier(camera.detector) : 'None'),
  },
  { title: 'Main stream', width: '2fr', render: (camera) => camera.main_url },
];

/** The first column of a camera that is not loaded requests it. */
const allowUnloadedRows = (column: Column<Camera>, index: number): Column<CameraRow> => ({
  ...column,
  render: (row) => (isLoaded(row) ? column.render(row) : index === 0 && <UnloadedCameraLabel {...row} />),
});

/** Reads the camera again, because saving replaces every field and the directory may be minutes old. */
async function editCamera(id: string): Promise<void> {
  openDialog(<CameraDialog camera={await queryCamera(id).load()} />);
}

export function CameraPanel() {
  const [search, setSearch] = useState('');
  const { run, error } = useAction();
  const { rows: cameras, warning } = useCameraRows(search);

  const renderActions = (camera: Camera) =>
    !hasLeftSites(camera) && (
      <>
        <Button variant="plain" onClick={() => run(`Load camera ${camera.id}`, () => editCamera(camera.id))}>
          {camera.state === 'removed' ? 'Restore' : 'Edit'}
        </Button>
        {camera.state !== 'removed' && (
          <ConfirmButton
            label="Remove"
            target={`camera ${camera.id}`}
            consequence="Recording and alerts stop. Its video stays readable until it expires."
            onConfirm={() => removeCamera(camera.id).then(() => storeCamera({ ...camera, state: 'removed' }))}
          />
        )}
      </>
    );
  const toolbar = (
    <>
      <SearchBox label="Site or camera" value={search} onChange={setSearch} />
      <Button icon={Upload} onClick={() => openDialog(<ImportDialog />)}>
        Import
      </Button>
      <Button icon={Plus} variant="primary" onClick={() => openDialog(<CameraDialog />)}>
        Add camera
      </Button>
    </>
  );
  return (
    <Panel title={formatQuantity(cameras?.length ?? 0, 'camera')} toolbar={toolbar}>
      <ErrorMessage error={error ?? warning} />
      <Table
        columns={[...COLUMNS, { title: '', width: '120px', isRightAligned: true, render: renderActions }].map(
          allowUnloadedRows,
        )}
        items={cameras}
        getKey={getRowKey}
        emptyTitle="No cameras"
      />
    </Panel>
  );
}
