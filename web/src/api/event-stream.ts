import { sleep } from '../lib/async';
import { EventParser, type ServerEvent } from './event-parser';
import { buildUrl, fetchResponse, hasStatus } from './http';

/** The gateway sends a keepalive every 500 ms. */
export const SILENCE_TIMEOUT_MS = 2000;
export const RECONNECT_DELAY_MS = 500;
const CONNECT_TIMEOUT_MS = 5000;

export interface StreamListener {
  /** isResumed is false when events from before this connection are not replayed. */
  onConnect: (isResumed: boolean) => void;
  onEvent: (event: ServerEvent) => void;
  onDisconnect: () => void;
}

/** Delivers events of the given types until signal aborts. It resumes from its cursor after every failure. */
export async function streamEvents(types: string[], listener: StreamListener, signal: AbortSignal): Promise<void> {
  const url = buildUrl('/events', { type: types.join(',') });
  for (let cursor = ''; ;) {
    const parser = new EventParser(cursor);
    await readConnection(url, parser, listener, signal).catch((error: unknown) => {
      const isCursorRejected = hasStatus(error, 400, 410, 422);
      if (isCursorRejected) parser.cursor = '';
    });
    if (signal.aborted) return;
    cursor = parser.cursor;
    listener.onDisconnect();
    await sleep(RECONNECT_DELAY_MS, signal);
  }
}

async function readConnection(url: string, parser: EventParser, listener: StreamListener, signal: AbortSignal) {
  const connection = new AbortController();
  const closeConnection = () => connection.abort();
  let watchdog = setTimeout(closeConnection, CONNECT_TIMEOUT_MS);
  try {
    const response = await fetchResponse(url, {
      headers: parser.cursor ? { 'Last-Event-ID': parser.cursor } : {},
      signal: AbortSignal.any([signal, connection.signal]),
      cache: 'no-store',
    });
    if (!response.body) return;
    listener.onConnect(parser.cursor !== '');
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
      clearTimeout(watchdog);
      watchdog = setTimeout(closeConnection, SILENCE_TIMEOUT_MS);
      for (const event of parser.parseChunk(chunk.value)) listener.onEvent(event);
    }
  } finally {
    clearTimeout(watchdog);
    closeConnection();
  }
}
