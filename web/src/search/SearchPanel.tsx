import './search.css';
import { EyeOff, RefreshCw } from 'lucide-preact';
import { useEffect, useLayoutEffect, useState } from 'preact/hooks';
import { PRE_ROLL_MS } from '../alerts/playback-link';
import { describeError } from '../api/http';
import { queryActivity } from '../api/queries';
import type { Workspace } from '../camera/workspace';
import { startTask } from '../lib/async';
import { formatCount, formatDay, formatDuration, formatTime } from '../lib/format';
import { DAY, getDuration, HOUR, parseInterval, roundOutward, SECOND, type Interval } from '../lib/time';
import { getNow } from '../state/clock';
import { Button } from '../ui/Button';
import { Checkbox, SegmentedControl } from '../ui/fields';
import { EmptyState, ErrorMessage } from '../ui/indicators';
import { VirtualList } from '../ui/VirtualList';
import { searchedCamera, WHOLE_PICTURE } from './region';
import { Thumbnail } from './Thumbnail';

const SPANS = [HOUR, DAY, 14 * DAY];
const JOIN_SECONDS = 5;
const ROW_HEIGHT = 73;
/** This far into a match, the nearest thumbnail is not from before it. */
const THUMBNAIL_OFFSET_MS = 2.5 * SECOND;

interface SearchRow extends Interval {
  kind: 'match' | 'unindexed';
}

interface SearchResult {
  /** Newest first. */
  rows?: SearchRow[];
  error?: string;
}

function summarizeRows(rows: SearchRow[]): string {
  const unindexed = rows.filter((row) => row.kind === 'unindexed');
  const matchCount = rows.length - unindexed.length;
  const duration = unindexed.reduce((sum, row) => sum + getDuration(row), 0);
  const matches = `${formatCount(matchCount)} ${matchCount === 1 ? 'match' : 'matches'}`;
  return duration > 0 ? `${matches}, ${formatDuration(duration)} not examined` : matches;
}

/** Searches the camera's recording whenever the box, the interval or the class changes. */
export function SearchPanel({ workspace, camera }: { workspace: Workspace; camera: string }) {
  const [span, setSpan] = useState(DAY);
  const [needsPerson, setNeedsPerson] = useState(false);
  const [repeatCount, setRepeatCount] = useState(0);
  const [{ rows, error }, setResult] = useState<SearchResult>({});
  // The interval stays when playing a result moves the timeline, which clears a selection that is out of view.
  const [selection, setSelection] = useState<Interval>();
  const timelineSelection = workspace.selection.value;
  const region = searchedCamera.value?.region ?? WHOLE_PICTURE;

  useLayoutEffect(() => {
    searchedCamera.value = { id: camera, region: WHOLE_PICTURE };
    return () => (searchedCamera.value = undefined);
  }, [camera]);
  useEffect(
    () =>
      startTask(async (signal) => {
        setResult({});
        const interval = selection ?? { start: getNow() - span, end: getNow() };
        const parameters = { region: region.join(), class: needsPerson ? 'person' : '', join_seconds: JOIN_SECONDS };
        try {
          const found = await queryActivity(camera, interval, parameters).load(signal);
          const nextRows = [
            ...found.items.map((item): SearchRow => ({ ...parseInterval(item), kind: 'match' })),
            ...found.unindexed.map((item): SearchRow => ({ ...parseInterval(item), kind: 'unindexed' })),
          ].sort((first, second) => second.start - first.start);
          const warning = found.unreachable_nodes && 'Record nodes do not respond, so more time is not examined.';
          if (!signal.aborted) setResult({ rows: nextRows, error: warning });
        } catch (failure) {
          if (!signal.aborted) setResult({ error: describeError(failure) });
        }
      }),
    [camera, region, span, selection, needsPerson, repeatCount],
  );

  function playRow(row: SearchRow) {
    workspace.jumpTo(row.start - (row.kind === 'match' ? PRE_ROLL_MS : 0));
    workspace.playhead.setPaused(false);
  }
  return (
    <>
      <div class="stack search-controls">
        <SegmentedControl
          label="Search the last"
          options={SPANS}
          formatOption={formatDuration}
          value={selection ? 0 : span}
          onChange={(next) => {
            setSpan(next);
            setSelection(undefined);
          }}
        />
        <Button
          isPressed={selection !== undefined}
          disabled={!timelineSelection}
          title="Shift-drag on the timeline to select"
          onClick={() => setSelection(timelineSelection && roundOutward(timelineSelection))}
        >
          Search the selection
        </Button>
        <div class="row">
          <span class="grow">
            <Checkbox label="Only people" value={needsPerson} onChange={setNeedsPerson} />
          </span>
          <Button
            icon={RefreshCw}
            variant="plain"
            title="Search again"
            onClick={() => setRepeatCount(repeatCount + 1)}
          />
        </div>
        {region === WHOLE_PICTURE ? (
          <small>Drag a box on the picture to search only that part.</small>
        ) : (
          <Button onClick={() => (searchedCamera.value = { id: camera, region: WHOLE_PICTURE })}>Remove the box</Button>
        )}
        <ErrorMessage error={error} />
        {rows && <small role="status">{summarizeRows(rows)}</small>}
      </div>
      <VirtualList
        items={rows ?? []}
        rowHeight={ROW_HEIGHT}
        getKey={(row) => `${row.kind} ${row.start}`}
        renderRow={(row) => <ResultRow camera={camera} row={row} onClick={() => playRow(row)} />}
        placeholder={!error && <EmptyState title={rows ? 'Nothing matches' : 'Searching…'} />}
      />
    </>
  );
}

function ResultRow({ camera, row, onClick }: { camera: string; row: SearchRow; onClick: () => void }) {
  const duration = getDuration(row);
  return (
    <button class="list-row search-result" data-kind={row.kind} onClick={onClick}>
      {row.kind === 'match' ? (
        <Thumbnail camera={camera} time={row.start + Math.min(THUMBNAIL_OFFSET_MS, duration / 2)} />
      ) : (
        <div class="thumbnail">
          <EyeOff size={18} />
        </div>
      )}
      <div class="grow">
        <div>{formatTime(row.start)}</div>
        <div>
          <small>{formatDay(row.start)}</small>
        </div>
        <small>
          {formatDuration(duration)}
          {row.kind === 'unindexed' && ' not examined'}
        </small>
      </div>
    </button>
  );
}
