import './live.css';
import { ChevronLeft, ChevronRight, Download, LayoutGrid, Lock, Maximize, X } from 'lucide-preact';
import { useRef, useState } from 'preact/hooks';
import { PRIORITY_SEVERITIES } from '../alerts/AlertBadges';
import { recentAlerts } from '../alerts/store';
import { CameraPicker } from '../camera/CameraPicker';
import { ExportDialog } from '../evidence/ExportDialog';
import { HoldDialog } from '../evidence/HoldDialog';
import { formatQuantity } from '../lib/format';
import { MINUTE, roundOutward } from '../lib/time';
import { getNow } from '../state/clock';
import { getCameraTitle } from '../state/directory';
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
      <Wall key={ids[0]} ids={ids} />
    </main>
  );
}

/** A site can have more than MAX_TILE_COUNT cameras, which then take several pages. */
function Wall({ ids }: { ids: string[] }) {
  const gridRef = useRef<HTMLDivElement>(null);
  const [requestedPage, setRequestedPage] = useState(0);
  const pageCount = Math.ceil(ids.length / MAX_TILE_COUNT);
  const page = Math.min(requestedPage, pageCount - 1);
  const shownIds = ids.slice(page * MAX_TILE_COUNT, (page + 1) * MAX_TILE_COUNT);
  const turnPage = (offset: number) => setRequestedPage((page + offset + pageCount) % pageCount);

  function openCaseDialog(CaseDialog: typeof ExportDialog) {
    const interval = roundOutward({ start: getNow() - DEFAULT_CASE_DURATION_MS, end: getNow() });
    openDialog(<CaseDialog cameras={shownIds} selectedCameras={shownIds} interval={interval} />);
  }

  return (
    <section class="panel" aria-label="Wall">
      <header class="toolbar">
        <LayoutControls ids={shownIds} onSelect={showCameras} />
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
            <WallTile key={id} id={id} onClose={() => showCameras(ids.filter((other) => other !== id))} />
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
        <strong class="truncate">{getCameraTitle(id)}</strong>
        {alert && <Badge severity={severity}>Intrusion</Badge>}
        <span class="grow" />
        <Button icon={X} title="Close" onClick={onClose} />
      </header>
    </div>
  );
}
