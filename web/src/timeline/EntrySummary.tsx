import { Bell, Lock, TriangleAlert, Video, VideoOff } from 'lucide-preact';
import { formatDateTime, formatLatency } from '../lib/format';
import { getDuration } from '../lib/time';
import type { TimelineEntry } from './entries';

const ICONS = { recorded: Video, unverified: TriangleAlert, gap: VideoOff, hold: Lock, alert: Bell };

export function EntrySummary({ entry }: { entry: TimelineEntry }) {
  const Icon = ICONS[entry.kind];
  const duration = getDuration(entry);
  return (
    <div class="row entry-summary" data-kind={entry.kind} data-severity={entry.severity}>
      <Icon size={15} />
      <div class="grow">
        <div>
          {entry.title}
          {duration > 0 && <span class="muted"> · {duration === Infinity ? 'ongoing' : formatLatency(duration)}</span>}
        </div>
        <div>
          <small>
            <time>{formatDateTime(entry.start)}</time>
            {entry.detail && ` · ${entry.detail}`}
          </small>
        </div>
      </div>
    </div>
  );
}
