import { LayoutGrid, Minus, Plus } from 'lucide-preact';
import { useEffect, useMemo, useState } from 'preact/hooks';
import { PRE_ROLL_MS } from '../alerts/playback-link';
import type { Camera } from '../api/types';
import { formatSite } from '../lib/format';
import { camerasBySite, getCamera, getCameraName, requestSite } from '../state/directory';
import { buildCameraLink, buildWallLink } from '../state/router';
import { Button } from '../ui/Button';
import { SearchBox } from '../ui/fields';
import { EmptyState, ErrorMessage, StatusLabel } from '../ui/indicators';
import { VirtualList } from '../ui/VirtualList';
import { getCameraHealth } from './camera-health';
import { getRowKey, isLoaded, UnloadedCameraLabel, useCameraRows, type CameraRow } from './camera-rows';

const ROW_HEIGHT = 30;

interface CameraPickerProps {
  shownIds: string[];
  maxCount: number;
  onChange: (ids: string[]) => void;
}

/** Inserts each site's name before its cameras. */
function insertSiteHeadings(cameras: CameraRow[]): (CameraRow | string)[] {
  return cameras.flatMap((camera, index) =>
    camera.site === cameras[index - 1]?.site ? [camera] : [camera.site, camera],
  );
}

export function CameraPicker(props: CameraPickerProps) {
  const [search, setSearch] = useState('');
  const { rows: cameras, warning } = useCameraRows(search);
  const rows = useMemo(() => insertSiteHeadings(cameras ?? []), [cameras]);
  const [firstId] = props.shownIds;
  const shownSite = firstId === undefined ? undefined : getCamera(firstId)?.site;
  useEffect(() => {
    if (shownSite !== undefined) requestSite(shownSite);
  }, [shownSite]);
  function renderRow(row: CameraRow | string) {
    if (typeof row === 'string') return <SiteHeading site={row} />;
    if (isLoaded(row)) return <PickerRow camera={row} {...props} />;
    return (
      <div class="list-row row">
        <UnloadedCameraLabel {...row} />
      </div>
    );
  }
  return (
    <nav class="panel camera-picker" aria-label="Cameras">
      <header class="toolbar">
        <SearchBox label="Site or camera" value={search} onChange={setSearch} />
      </header>
      <ErrorMessage error={warning} />
      <VirtualList
        items={rows}
        rowHeight={ROW_HEIGHT}
        revealedKey={shownSite !== undefined && camerasBySite.value.has(shownSite) ? firstId : undefined}
        getKey={(row) => (typeof row === 'string' ? `site ${row}` : getRowKey(row))}
        renderRow={renderRow}
        placeholder={<EmptyState title={cameras ? 'No cameras' : 'Loading…'} />}
      />
    </nav>
  );
}

function SiteHeading({ site }: { site: string }) {
  const cameras = camerasBySite.value.get(site)?.filter((camera) => camera.state !== 'removed');
  return (
    <a
      class="row site-heading"
      href={cameras && buildWallLink(cameras.map(({ id }) => id))}
      onPointerEnter={() => requestSite(site)}
      title="Show the whole site on the wall"
    >
      <h2 class="grow truncate">{formatSite(site)}</h2>
      <LayoutGrid size={14} />
    </a>
  );
}

function PickerRow({ camera, shownIds, maxCount, onChange }: CameraPickerProps & { camera: Camera }) {
  const { id } = camera;
  const isShown = shownIds.includes(id);
  const health = getCameraHealth(camera);
  /** A removed camera has no live video, so it opens at the end of its recording. */
  function showCamera() {
    if (camera.state !== 'removed' || !camera.state_since) onChange([id]);
    else location.assign(buildCameraLink([id], Date.parse(camera.state_since) - PRE_ROLL_MS, true));
  }
  return (
    <div class="list-row row" aria-current={isShown}>
      <button class="row grow" title={`${id}: ${health.title}`} onClick={showCamera}>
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
