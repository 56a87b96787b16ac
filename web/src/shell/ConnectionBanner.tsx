import { WifiOff } from 'lucide-preact';
import { useEffect } from 'preact/hooks';
import { feedStatus } from '../alerts/feed';
import { playSound } from '../alerts/sound';
import { formatTime } from '../lib/format';
import { SECOND } from '../lib/time';
import { clusterStatus, coverage } from '../state/cluster';
import { directoryError } from '../state/directory';
import { Age, ErrorMessage } from '../ui/indicators';

const SOUND_INTERVAL_MS = 5 * SECOND;

/** Says, above every screen, that what it shows is not current. */
export function ConnectionBanner() {
  const { state, since } = feedStatus.value;
  if (state === 'disconnected') return <DisconnectedBanner since={since} />;
  const error = clusterStatus.value.error ?? coverage.value.error ?? directoryError.value;
  return <ErrorMessage error={error && `Camera and cluster state is out of date: ${error}`} />;
}

function DisconnectedBanner({ since }: { since: number }) {
  useEffect(() => {
    const timer = setInterval(() => playSound('disconnected'), SOUND_INTERVAL_MS);
    return () => clearInterval(timer);
  }, []);
  return (
    <div class="disconnected-banner" role="alert">
      <WifiOff size={28} />
      <div class="grow">
        <h1>Alert feed disconnected: you are not receiving alerts</h1>
        Disconnected since {formatTime(since)}. Reconnecting automatically; missed alerts will then appear.
      </div>
      <strong aria-hidden>
        <Age since={since} />
      </strong>
    </div>
  );
}
