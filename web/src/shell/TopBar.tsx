import {
  Bell,
  Cctv,
  ChartBar,
  LayoutGrid,
  Lock,
  Server,
  Settings,
  ShieldCheck,
  UserRound,
  type LucideIcon,
} from 'lucide-preact';
import { useEffect } from 'preact/hooks';
import { feedStatus, missingAlertsCause } from '../alerts/feed';
import { PRIORITY_SEVERITIES } from '../alerts/AlertBadges';
import { NewAlertNotice } from '../alerts/NewAlertNotice';
import { SoundButton } from '../alerts/SoundButton';
import { openAlerts } from '../alerts/store';
import { formatCount, formatDay, formatTime, formatTimeZone } from '../lib/format';
import { currentTime } from '../state/clock';
import { cameraProblems, clusterStatus, detectionOutage } from '../state/cluster';
import { buildCameraLink, buildWallLink, lastCameraIds, route } from '../state/router';
import { hasRole, session } from '../state/session';
import { Button } from '../ui/Button';
import { openDialog } from '../ui/Dialog';
import { Badge, StatusLabel, type Severity } from '../ui/indicators';
import { AccountDialog } from './AccountDialog';
import { Logo } from './Logo';

const FEED_INDICATORS = {
  connecting: { severity: 'warning', title: 'Connecting' },
  connected: { severity: 'ok', title: 'Feed live' },
  disconnected: { severity: 'danger', title: 'Feed down' },
  unwatched: { severity: 'danger', title: 'No detection' },
  incomplete: { severity: 'danger', title: 'Feed incomplete' },
} as const;
const TITLE_PREFIXES: Record<string, string> = { disconnected: 'DISCONNECTED · ', unwatched: 'NO DETECTION · ' };

function getFeedState(): keyof typeof FEED_INDICATORS {
  const { state } = feedStatus.value;
  if (state !== 'connected') return state;
  if (detectionOutage.value) return 'unwatched';
  return missingAlertsCause.value ? 'incomplete' : state;
}

export function TopBar() {
  const openCount = openAlerts.value.length;
  const highestPriority = openAlerts.value[0]?.priority ?? 'normal';
  const failureCount = clusterStatus.value.data?.problems.filter((problem) => !problem.notice).length;
  const feedState = getFeedState();

  useEffect(() => {
    const prefix = TITLE_PREFIXES[feedState] ?? (openCount > 0 ? `(${openCount}) ` : '');
    document.title = `${prefix}faircam`;
    return () => void (document.title = 'Signed out · faircam');
  }, [feedState, openCount]);

  return (
    <header class="top-bar">
      <Logo />
      <nav>
        <NavigationLink
          path="/alerts"
          icon={Bell}
          label="Alerts"
          count={openCount}
          severity={PRIORITY_SEVERITIES[highestPriority]}
        />
        <NavigationLink path="/coverage" icon={ShieldCheck} label="Coverage" count={cameraProblems.value.size} />
        <NavigationLink
          path="/wall"
          href={buildWallLink(lastCameraIds.value['/wall'] ?? [])}
          icon={LayoutGrid}
          label="Wall"
        />
        <NavigationLink
          path="/cameras"
          href={buildCameraLink(lastCameraIds.value['/cameras'] ?? [])}
          icon={Cctv}
          label="Cameras"
        />
        <NavigationLink path="/holds" icon={Lock} label="Holds" />
        <NavigationLink path="/reports" icon={ChartBar} label="Reports" />
        <NavigationLink path="/cluster" icon={Server} label="Cluster" count={failureCount} />
        {hasRole('admin') && <NavigationLink path="/admin" icon={Settings} label="Admin" />}
      </nav>
      <NewAlertNotice />
      <span role="status">
        <StatusLabel {...FEED_INDICATORS[feedState]} />
      </span>
      <SoundButton />
      <Clock />
      <Button icon={UserRound} variant="plain" title="Account" onClick={() => openDialog(<AccountDialog />)}>
        <span class="dispensable">{session.value?.name}</span>
      </Button>
    </header>
  );
}

interface NavigationLinkProps {
  path: string;
  href?: string;
  icon: LucideIcon;
  label: string;
  count?: number;
  severity?: Severity;
}

function NavigationLink({
  path,
  href = `#${path}`,
  icon: Icon,
  label,
  count = 0,
  severity = 'danger',
}: NavigationLinkProps) {
  return (
    <a href={href} aria-current={route.value.path === path ? 'page' : undefined}>
      <Icon size={15} />
      {label}
      {count > 0 && <Badge severity={severity}>{formatCount(count)}</Badge>}
    </a>
  );
}

function Clock() {
  const now = currentTime.value;
  return (
    <time class="muted" title="The cluster's clock, in this workstation's time zone">
      <span class="dispensable">{formatDay(now)}</span> <strong class="clock-time">{formatTime(now)}</strong>{' '}
      {formatTimeZone(now)}
    </time>
  );
}
