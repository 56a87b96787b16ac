import { EyeOff, TriangleAlert, WifiOff, type LucideIcon } from 'lucide-preact';
import type { ComponentChildren } from 'preact';
import { useEffect } from 'preact/hooks';
import { feedStatus, missingAlertsCause } from '../alerts/feed';
import { playSound } from '../alerts/sound';
import { formatIdentifier, formatTime } from '../lib/format';
import { SECOND } from '../lib/time';
import { clusterStatus, coverage, detectionOutage } from '../state/cluster';
import { directoryError } from '../state/directory';
import { Age, ErrorMessage } from '../ui/indicators';

const SOUND_INTERVAL_MS = 5 * SECOND;
const MAX_NAMED_CELL_COUNT = 12;

/** Says, above every screen, that no alerts can arrive or that what the screen shows is not current. */
export function ConnectionBanner() {
  return (
    <>
      <ClusterBanner />
      <UnreachableCellsBanner />
    </>
  );
}

/** Has no sound, because a station can be cut off for days while it records and alerts by itself. */
function UnreachableCellsBanner() {
  const names = coverage.value.data?.unreachable_cells;
  if (!names) return null;
  const otherCount = names.length - MAX_NAMED_CELL_COUNT;
  return (
    <a class="message" data-severity="warning" href="#/coverage">
      <strong>
        No contact with {names.slice(0, MAX_NAMED_CELL_COUNT).join(', ')}
        {otherCount > 0 && ` and ${otherCount} more`}.
      </strong>{' '}
      No screen shows the cameras, holds or new alerts of {names.length === 1 ? 'that station' : 'those stations'}.
    </a>
  );
}

function ClusterBanner() {
  const { state, since } = feedStatus.value;
  if (state === 'disconnected') {
    return (
      <OutageBanner icon={WifiOff} title="Alert feed disconnected: you are not receiving alerts" dimsScreen>
        Disconnected since {formatTime(since)}, <Age since={since} /> ago. Missed alerts appear when it has reconnected.
      </OutageBanner>
    );
  }
  if (detectionOutage.value) {
    return (
      <OutageBanner icon={EyeOff} title="No camera is watched: intrusions raise no alerts">
        {detectionOutage.value}
      </OutageBanner>
    );
  }
  if (missingAlertsCause.value) {
    return (
      <OutageBanner icon={TriangleAlert} title="Alerts may be missing">
        {missingAlertsCause.value}
      </OutageBanner>
    );
  }
  const error = clusterStatus.value.error ?? coverage.value.error ?? directoryError.value;
  if (error) return <ErrorMessage error={`Camera and cluster state is out of date. ${error}`} />;
  const critical = clusterStatus.value.data?.problems.find((problem) => problem.critical);
  return critical ? (
    <a class="message" data-severity="danger" href="#/cluster">
      <strong>{formatIdentifier(critical.kind)}.</strong> The Cluster screen shows the cameras and times.
    </a>
  ) : null;
}

interface OutageBannerProps {
  icon: LucideIcon;
  title: string;
  dimsScreen?: boolean;
  children: ComponentChildren;
}

function OutageBanner({ icon: Icon, title, dimsScreen = false, children }: OutageBannerProps) {
  useEffect(() => {
    const timer = setInterval(() => playSound('disconnected'), SOUND_INTERVAL_MS);
    return () => clearInterval(timer);
  }, []);
  return (
    <div class="outage-banner" role="alert" data-dims-screen={dimsScreen}>
      <Icon size={28} />
      <div class="grow">
        <h1>{title}</h1>
        <span aria-live="off">{children}</span>
      </div>
    </div>
  );
}
