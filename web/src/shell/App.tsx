import './shell.css';
import type { FunctionComponent } from 'preact';
import { useEffect, useErrorBoundary } from 'preact/hooks';
import { AdminScreen } from '../admin/AdminScreen';
import { AlertsScreen } from '../alerts/AlertsScreen';
import { runAlertFeed } from '../alerts/feed';
import type { Session } from '../api/types';
import { CameraScreen } from '../camera/CameraScreen';
import { ClusterScreen } from '../cluster/ClusterScreen';
import { CoverageScreen } from '../coverage/CoverageScreen';
import { HoldsScreen } from '../evidence/HoldsScreen';
import { MaskedExports } from '../evidence/MaskedExports';
import { startTask } from '../lib/async';
import { WallScreen } from '../live/WallScreen';
import { ReportsScreen } from '../reports/ReportsScreen';
import { pollCluster } from '../state/cluster';
import { pollDirectory } from '../state/directory';
import { route } from '../state/router';
import { session } from '../state/session';
import { Button } from '../ui/Button';
import { DialogOutlet } from '../ui/Dialog';
import { FailureNotices } from '../ui/FailureNotices';
import { EmptyState } from '../ui/indicators';
import { ConnectionBanner } from './ConnectionBanner';
import { SignInScreen } from './SignInScreen';
import { TopBar } from './TopBar';

const SCREENS: Record<string, FunctionComponent> = {
  '/alerts': AlertsScreen,
  '/coverage': CoverageScreen,
  '/wall': WallScreen,
  '/cameras': CameraScreen,
  '/holds': HoldsScreen,
  '/reports': ReportsScreen,
  '/cluster': ClusterScreen,
  '/admin': AdminScreen,
};

export function App() {
  if (session.value === undefined) return null;
  return session.value ? <Console {...session.value} /> : <SignInScreen />;
}

function Console({ name, sites }: Session) {
  useEffect(
    () => startTask((signal) => Promise.all([runAlertFeed(name, signal), pollCluster(signal), pollDirectory(signal)])),
    [name],
  );
  const { path } = route.value;
  return (
    <>
      <TopBar />
      <ConnectionBanner />
      <FailureNotices />
      <MaskedExports />
      <ScreenBoundary key={JSON.stringify([path, sites])} path={path} />
      <DialogOutlet />
    </>
  );
}

/** Keeps the top bar and the alert feed running when a screen throws. */
function ScreenBoundary({ path }: { path: string }) {
  const [error, resetError] = useErrorBoundary() as [unknown, () => void];
  const Screen = SCREENS[path];
  if (error) {
    return (
      <EmptyState title="This screen failed">
        <small>{error instanceof Error && error.message}</small>
        <Button onClick={resetError}>Retry</Button>
      </EmptyState>
    );
  }
  return Screen ? <Screen /> : <EmptyState title={`There is no screen ${path}`}>Select one in the top bar.</EmptyState>;
}
