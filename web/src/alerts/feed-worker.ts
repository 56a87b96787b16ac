/**
 * Holds the alert feed. As a shared worker it serves all tabs: over HTTP/1.1 a browser has six connections to a
 * gateway, so a feed for each tab would leave none for requests.
 */
import { runBackupStream } from '../api/backup-stream';
import type { ServerEvent } from '../api/event-parser';
import { EventStream, MISSED_KEEPALIVE_MS } from '../api/event-stream';

export type FeedMessage =
  { state: 'connected'; isResumed: boolean } | { state: 'disconnected' } | { state?: undefined; event?: ServerEvent };

const FRESH_CONNECTION: FeedMessage = { state: 'connected', isResumed: false };

const ports = new Set<{ postMessage: (message: FeedMessage) => void }>('postMessage' in self ? [self] : []);
/** What a tab that connects now is told. It has missed every earlier event. */
let initialMessages: FeedMessage[] = [];

function broadcastMessage(message: FeedMessage): void {
  for (const port of ports) port.postMessage(message);
}

// A tab sends one message, when it stops listening.
addEventListener('message', () => close());
addEventListener('connect', (event) => {
  for (const port of (event as MessageEvent).ports) {
    ports.add(port);
    port.onmessage = () => ports.delete(port);
    for (const message of initialMessages) port.postMessage(message);
  }
});

// During a rolling upgrade, a gateway of the previous release would refuse the whole feed for a type that it lacks.
const SELECTION = { type: 'alert,alert_update', optional_type: 'escalation' };

const stream = new EventStream(SELECTION, {
  onConnect(isResumed) {
    initialMessages = [FRESH_CONNECTION];
    broadcastMessage({ state: 'connected', isResumed });
  },
  onDisconnect() {
    initialMessages = [{ state: 'disconnected' }];
    broadcastMessage({ state: 'disconnected' });
  },
  onEvent(event) {
    if (event.type === 'state') initialMessages = [FRESH_CONNECTION, { event }];
    broadcastMessage({ event });
  },
});

void runBackupStream(
  () => stream.gateway,
  (event) => broadcastMessage({ event }),
);

// A browser can end a worker without telling its tabs, so they treat silence as a lost feed.
setInterval(() => broadcastMessage({}), MISSED_KEEPALIVE_MS);
