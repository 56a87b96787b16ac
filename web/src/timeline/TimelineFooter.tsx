import { X } from 'lucide-preact';
import type { Workspace } from '../camera/workspace';
import { formatDuration, formatTime } from '../lib/format';
import { DAY, getDuration, HOUR, MINUTE } from '../lib/time';
import { Button } from '../ui/Button';
import { SegmentedControl } from '../ui/fields';

const SPAN_PRESETS = [MINUTE, 5 * MINUTE, HOUR, 6 * HOUR, DAY, 14 * DAY, 90 * DAY];

export function TimelineFooter({ workspace }: { workspace: Workspace }) {
  const selection = workspace.visibleSelection.value;
  return (
    <footer class="row timeline-footer">
      <span class="timeline-legend">
        <i data-kind="recorded" /> Recorded <i data-kind="unverified" /> Unverified{' '}
        <i data-kind="gap" data-severity="danger" /> Gap <i data-kind="hold" /> Hold{' '}
        <i data-kind="alert" data-severity="warning" /> Alert <i data-kind="activity" /> Activity{' '}
        <i data-kind="unindexed" /> Not examined
      </span>
      <span class="grow truncate align-right">{!selection && 'Scroll to zoom, drag to pan, Shift-drag to select'}</span>
      {selection && (
        <Button
          icon={X}
          variant="plain"
          title="Clear the selection"
          onClick={() => (workspace.selection.value = undefined)}
        >
          {formatDuration(getDuration(selection))} from {formatTime(selection.start)}
        </Button>
      )}
      <SegmentedControl
        label="Timeline span"
        options={SPAN_PRESETS}
        formatOption={formatDuration}
        value={getDuration(workspace.viewport.value)}
        onChange={(span) => workspace.setSpan(span)}
      />
    </footer>
  );
}
