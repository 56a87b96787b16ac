import './live.css';
import { ChevronLeft, ChevronRight, Download, LayoutGrid, Lock, Maximize, X } from 'lucide-preact';
import { useRef } from 'preact/hooks';
import { PRIORITY_SEVERITIES } from '../alerts/AlertBadges';
import { recentAlerts } from '../alerts/store';
import { CameraPicker } from '../camera/CameraPicker';
import { CameraTitle } from '../camera/CameraTitle';
import { ExportDialog } from '../evidence/ExportDialog';
import { HoldDialog } from '../evidence/HoldDialog';
import { formatQuantity } from '../lib/format';
import { clamp } from '../lib/math';
import { MINUTE, roundOutward } from '../lib/time';
import { getNow } from '../state/clock';
import { buildCameraLink, buildWallLink, getCameraIds, route } from '../state/router';
import { hasRole } from '../state/session';
import { Button } from '../ui/Button';
import { openDialog } from '../ui/Dialog';
import { Badge, EmptyState } from '../ui/indicators';
import { LayoutControls } from './LayoutControls';
import { LivePicture } from './LivePicture';

const MAX_TILE_COUNT = 16;
const DEFAULT_CASE_DURATION_MS = 5 * MINUTE;

const showCameras = (ids: string[]) => location.assign(buildWallLink(ids));

export function WallScreen() {
  const ids = getCameraIds(route.value);
  return (
    <main class="screen wall-screen">
      <CameraPicker shownIds={ids} maxCount={MAX_TILE_COUNT} onChange={showCameras} />
      <Wall ids={ids} />
    </main>
  );
}

/** A site can have more than MAX_TILE_COUNT cameras, which then take several pages. */
function Wall({ ids }: { ids: string[] }) {
  const gridRef = useRef<HTMLDivElement>(null);
  const { parameters } = route.value;
  const layout = parameters.get('layout') ?? '';
  const pageCount = Math.ceil(ids.length / MAX_TILE_COUNT);
  const page = clamp(Math.floor(Number(parameters.get('page'))) || 0, 0, Math.max(pageCount - 1, 0));
  const shownIds = ids.slice(page * MAX_TILE_COUNT, (page + 1) * MAX_TILE_COUNT);
  const showPage = (cameras: string[], index: number) =>
    location.assign(buildWallLink(cameras, { page: String(index), layout }));
  const turnPage = (offset: number) => showPage(ids, (page + offset + pageCount) % pageCount);

  function openCaseDialog(CaseDialog: typeof ExportDialog) {
    const interval = roundOutward({ start: getNow() - DEFAULT_CASE_DURATION_MS, end: getNow() });
    openDialog(<CaseDialog cameras={ids} selectedCameras={ids} interval={interval} />);
  }

  return (
    <section class="panel" aria-label="Wall">
      <header class="toolbar">
        <LayoutControls ids={ids} selectedName={layout} />
        <span class="grow muted align-right">{formatQuantity(ids.length, 'camera')}</span>
        {pageCount > 1 && (
          <>
            <Button icon={ChevronLeft} title="Previous page" onClick={() => turnPage(-1)} />
            {page + 1} / {pageCount}
            <Button icon={ChevronRight} title="Next page" onClick={() => turnPage(1)} />
          </>
        )}
        {hasRole('operator') && (
          <Button icon={Lock} disabled={ids.length === 0} onClick={() => openCaseDialog(HoldDialog)}>
            Hold
          </Button>
        )}
        <Button icon={Download} disabled={ids.length === 0} onClick={() => openCaseDialog(ExportDialog)}>
          Export
        </Button>
        <Button icon={Maximize} title="Full screen" onClick={() => void gridRef.current?.requestFullscreen()} />
      </header>
      {ids.length === 0 ? (
        <EmptyState icon={LayoutGrid} title="Select a site, or a saved layout">
          Add single cameras with +, up to {MAX_TILE_COUNT}.
        </EmptyState>
      ) : (
        <div
          ref={gridRef}
          class="wall-grid"
          style={{ '--column-count': String(Math.ceil(Math.sqrt(shownIds.length))) }}
        >
          {shownIds.map((id) => (
            <WallTile
              key={id}
              id={id}
              onClose={() =>
                showPage(
                  ids.filter((other) => other !== id),
                  page,
                )
              }
            />
          ))}
        </div>
      )}
    </section>
  );
}

function WallTile({ id, onClose }: { id: string; onClose: () => void }) {
  const alert = recentAlerts.value.find(({ camera }) => camera === id);
  const severity = alert && PRIORITY_SEVERITIES[alert.priority];
  return (
    <div class="video-tile" data-severity={severity}>
      <a href={buildCameraLink([id])} title="Open with its timeline">
        <LivePicture camera={id} />
      </a>
      <header class="row">
        <CameraTitle id={id} />
        {alert && <Badge severity={severity}>Intrusion</Badge>}
        <span class="grow" />
        <Button icon={X} title="Close" onClick={onClose} />
      </header>
    </div>
  );
}
