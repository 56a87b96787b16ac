import { useState } from 'preact/hooks';
import { PRE_ROLL_MS } from '../alerts/playback-link';
import { queryCamera } from '../api/queries';
import { MaskPanel } from '../evidence/MaskPanel';
import { SECOND } from '../lib/time';
import { SearchPanel } from '../search/SearchPanel';
import { getCameraTitle } from '../state/directory';
import { useQuery } from '../state/polling';
import { listEvents } from '../timeline/entries';
import { EntrySummary } from '../timeline/EntrySummary';
import type { Track } from '../timeline/use-tracks';
import { SegmentedControl } from '../ui/fields';
import { EmptyState, ErrorMessage } from '../ui/indicators';
import { Panel } from '../ui/Panel';
import { VirtualList } from '../ui/VirtualList';
import { zoneDrafts } from '../zones/ZoneOverlay';
import { ZonePanel } from '../zones/ZonePanel';
import { CameraDetails } from './CameraDetails';
import type { Workspace } from './workspace';

const TABS = ['events', 'search', 'masks', 'zones', 'status'] as const;
const EVENT_ROW_HEIGHT = 48;

interface InspectorProps {
  workspace: Workspace;
  track: Track;
}

/** The side panel of the focused camera. */
export function Inspector({ workspace, track }: InspectorProps) {
  const [tab, setTab] = useState<(typeof TABS)[number]>(zoneDrafts.getDraft(track.camera) ? 'zones' : 'events');
  return (
    <Panel title={getCameraTitle(track.camera)}>
      <div class="toolbar inspector-tabs">
        <SegmentedControl label="Camera information" options={TABS} value={tab} onChange={setTab} />
      </div>
      {tab === 'events' && <EventList workspace={workspace} track={track} />}
      {tab === 'search' && <SearchPanel key={track.camera} workspace={workspace} camera={track.camera} />}
      {tab === 'masks' && <MaskPanel workspace={workspace} camera={track.camera} />}
      {(tab === 'zones' || tab === 'status') && <CameraTab key={track.camera} track={track} tab={tab} />}
    </Panel>
  );
}

function EventList({ workspace, track }: InspectorProps) {
  return (
    <VirtualList
      items={listEvents(track.entries, workspace.viewport.value)}
      rowHeight={EVENT_ROW_HEIGHT}
      getKey={(entry) => entry.key}
      renderRow={(entry) => (
        <button
          class="list-row"
          title={entry.detail}
          onClick={() => workspace.jumpTo(entry.start - (entry.kind === 'hold' ? 0 : PRE_ROLL_MS))}
        >
          <EntrySummary entry={entry} />
        </button>
      )}
      placeholder={
        track.isLoaded ? (
          <EmptyState title="No events">Alerts, gaps and holds in the timeline's interval appear here.</EmptyState>
        ) : (
          <EmptyState title={track.warning ? 'The events cannot be loaded' : 'Loading…'}>{track.warning}</EmptyState>
        )
      }
    />
  );
}

function CameraTab({ track, tab }: { track: Track; tab: 'zones' | 'status' }) {
  const { data: camera, error } = useQuery(queryCamera(track.camera), 2 * SECOND);
  return (
    <div class="panel-body stack">
      <ErrorMessage error={error} />
      {camera && (tab === 'zones' ? <ZonePanel camera={camera} /> : <CameraDetails camera={camera} />)}
    </div>
  );
}
