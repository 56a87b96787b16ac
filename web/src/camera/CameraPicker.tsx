import { LayoutGrid, Minus, Plus } from 'lucide-preact';
import { useMemo, useState } from 'preact/hooks';
import type { Camera } from '../api/types';
import { formatSite } from '../lib/format';
import { cameraDirectory, getCameraName, searchCameras } from '../state/directory';
import { buildWallLink } from '../state/router';
import { Button } from '../ui/Button';
import { SearchBox } from '../ui/fields';
import { EmptyState, StatusLabel } from '../ui/indicators';
import { VirtualList } from '../ui/VirtualList';
import { getCameraHealth } from './camera-health';

const ROW_HEIGHT = 30;

interface CameraPickerProps {
  shownIds: string[];
  maxCount: number;
  onChange: (ids: string[]) => void;
}

/** Inserts each site's name before its cameras. */
function insertSiteHeadings(cameras: Camera[]): (Camera | string)[] {
  return cameras.flatMap((camera, index) =>
    camera.site === cameras[index - 1]?.site ? [camera] : [camera.site, camera],
  );
}

export function CameraPicker(props: CameraPickerProps) {
  const [search, setSearch] = useState('');
  const cameras = cameraDirectory.value;
  const rows = useMemo(() => insertSiteHeadings(searchCameras(cameras ?? [], search)), [cameras, search]);
  return (
    <nav class="panel camera-picker" aria-label="Cameras">
      <header class="toolbar">
        <SearchBox label="Site or camera" value={search} onChange={setSearch} />
      </header>
      <VirtualList
        items={rows}
        rowHeight={ROW_HEIGHT}
        revealedKey={props.shownIds[0]}
        getKey={(row) => (typeof row === 'string' ? `site ${row}` : row.id)}
        renderRow={(row) =>
          typeof row === 'string' ? <SiteHeading site={row} /> : <CameraRow camera={row} {...props} />
        }
        placeholder={<EmptyState title={cameras ? 'No cameras' : 'Loading…'} />}
      />
    </nav>
  );
}

function SiteHeading({ site }: { site: string }) {
  const cameras = cameraDirectory.value?.filter((camera) => camera.site === site && camera.state !== 'removed') ?? [];
  return (
    <a
      class="row site-heading"
      href={buildWallLink(cameras.map(({ id }) => id))}
      title="Show the whole site on the wall"
    >
      <h2 class="grow truncate">{formatSite(site)}</h2>
      <LayoutGrid size={14} />
    </a>
  );
}

function CameraRow({ camera, shownIds, maxCount, onChange }: CameraPickerProps & { camera: Camera }) {
  const { id } = camera;
  const isShown = shownIds.includes(id);
  const health = getCameraHealth(camera);
  return (
    <div class="list-row row" aria-current={isShown}>
      <button class="row grow" title={`${id}: ${health.title}`} onClick={() => onChange([id])}>
        <StatusLabel severity={health.severity} title={getCameraName(camera)} />
      </button>
      {isShown ? (
        <Button
          icon={Minus}
          variant="plain"
          title={`Hide ${id}`}
          onClick={() => onChange(shownIds.filter((other) => other !== id))}
        />
      ) : (
        <Button
          icon={Plus}
          variant="plain"
          title={`Add ${id} to the view`}
          disabled={shownIds.length >= maxCount}
          onClick={() => onChange([...shownIds, id])}
        />
      )}
    </div>
  );
}
