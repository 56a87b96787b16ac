import { EventParser, type ServerEvent } from './event-parser';
import { buildUrl, fetchResponse, hasStatus } from './http';

/** The gateway sends a keepalive every 250 ms, and one of the previous release every 500 ms. */
export const MISSED_KEEPALIVE_MS = 600;
export const SILENCE_TIMEOUT_MS = 2000;
export const GATEWAY_HEADER = 'Faircam-Gateway';
const MAX_CONNECTION_COUNT = 2;

export interface StreamListener {
  /** isResumed is false when events from before this connection are not replayed. */
  onConnect: (isResumed: boolean) => void;
  /** An event can be delivered twice. */
  onEvent: (event: ServerEvent) => void;
  onDisconnect: () => void;
}

/**
 * Delivers events of the given types. After a missed keepalive it opens a second connection from its cursor, which a
 * load balancer can give to another gateway. The connection that delivers first stays.
 */
export class EventStream {
  /** The name of the gateway that delivered last, or null if it is unknown. */
  gateway: string | null = null;
  private readonly url: string;
  private readonly connections = new Set<AbortController>();
  /** The connection that delivered last. Undefined while the listener is told that there is none. */
  private primary?: AbortController;
  private cursor = '';
  private reconnectTimer?: ReturnType<typeof setInterval>;
  private disconnectTimer?: ReturnType<typeof setTimeout>;

  constructor(
    selection: { type: string; optional_type?: string },
    private readonly listener: StreamListener,
  ) {
    this.url = buildUrl('/events', { ...selection, state: true });
    this.restartTimers();
    void this.runConnection();
  }

  private restartTimers(): void {
    clearInterval(this.reconnectTimer);
    clearTimeout(this.disconnectTimer);
    this.reconnectTimer = setInterval(() => void this.runConnection(), MISSED_KEEPALIVE_MS);
    this.disconnectTimer = setTimeout(() => {
      this.primary = undefined;
      this.listener.onDisconnect();
    }, SILENCE_TIMEOUT_MS);
  }

  private async runConnection(): Promise<void> {
    if (this.connections.size >= MAX_CONNECTION_COUNT) return;
    const connection = new AbortController();
    this.connections.add(connection);
    await this.readConnection(connection).catch((error: unknown) => {
      const isCursorRejected = hasStatus(error, 400, 410, 422);
      if (isCursorRejected) this.cursor = '';
    });
    this.connections.delete(connection);
    if (connection === this.primary) void this.runConnection();
  }

  private async readConnection(connection: AbortController): Promise<void> {
    const parser = new EventParser(this.cursor);
    const isResumed = this.cursor !== '';
    const closeConnection = () => connection.abort();
    let watchdog = setTimeout(closeConnection, SILENCE_TIMEOUT_MS);
    try {
      const { body, headers } = await fetchResponse(this.url, {
        headers: isResumed ? { 'Last-Event-ID': this.cursor } : {},
        signal: connection.signal,
        cache: 'no-store',
      });
      const reader = body?.pipeThrough(new TextDecoderStream()).getReader();
      for (let chunk = await reader?.read(); chunk?.value && !connection.signal.aborted; chunk = await reader?.read()) {
        clearTimeout(watchdog);
        watchdog = setTimeout(closeConnection, SILENCE_TIMEOUT_MS);
        this.gateway = headers.get(GATEWAY_HEADER);
        this.selectPrimary(connection, isResumed);
        for (const event of parser.parseChunk(chunk.value)) this.listener.onEvent(event);
        this.cursor = parser.cursor;
      }
    } finally {
      clearTimeout(watchdog);
      closeConnection();
    }
  }

  private selectPrimary(connection: AbortController, isResumed: boolean): void {
    this.restartTimers();
    for (const other of this.connections) if (other !== connection) other.abort();
    if (this.primary !== connection) this.listener.onConnect(isResumed);
    this.primary = connection;
  }
}
