import { EventParser, type ServerEvent } from './event-parser';
import { GATEWAY_HEADER, SILENCE_TIMEOUT_MS } from './event-stream';
import { buildUrl, fetchResponse } from './http';

/** Of two gateways, a busy load balancer chooses the primary stream's in half of the attempts. */
const ATTEMPT_COUNT = 4;
export const FIRST_RETRY_DELAY_MS = 250;
/** A console without a load balancer never reaches another gateway, so it ends up at this rate. */
export const MAX_RETRY_DELAY_MS = 60_000;

/** Returns true if the connection was at another gateway than getPrimaryGateway's. It ends as soon as it is not. */
async function readConnection(getPrimaryGateway: () => string | null, onEvent: (event: ServerEvent) => void) {
  const connection = new AbortController();
  const closeConnection = () => connection.abort();
  let watchdog = setTimeout(closeConnection, SILENCE_TIMEOUT_MS);
  let wasUseful = false;
  try {
    const { body, headers } = await fetchResponse(buildUrl('/events', { type: 'alert' }), {
      signal: connection.signal,
      cache: 'no-store',
    });
    const parser = new EventParser('');
    const reader = body?.pipeThrough(new TextDecoderStream()).getReader();
    for (let chunk = await reader?.read(); chunk?.value; chunk = await reader?.read()) {
      if (headers.get(GATEWAY_HEADER) === getPrimaryGateway()) break;
      wasUseful = true;
      clearTimeout(watchdog);
      watchdog = setTimeout(closeConnection, SILENCE_TIMEOUT_MS);
      for (const event of parser.parseChunk(chunk.value)) onEvent(event);
    }
  } catch {
    // The primary stream reports failures, and replays whatever this one misses.
  }
  clearTimeout(watchdog);
  closeConnection();
  return wasUseful;
}

/**
 * Delivers a second copy of each new alert from another gateway than the primary stream's, forever. A saturated gateway
 * is late without being silent, so only a copy keeps its alerts on time. It reconnects until the load balancer gives it
 * another gateway.
 */
export async function runBackupStream(getPrimaryGateway: () => string | null, onEvent: (event: ServerEvent) => void) {
  for (let delayMs = FIRST_RETRY_DELAY_MS; ;) {
    await new Promise((resolve) => setTimeout(resolve, delayMs));
    if (getPrimaryGateway() === null) continue;
    let wasUseful = false;
    for (let attempt = 0; attempt < ATTEMPT_COUNT && !wasUseful; attempt++)
      wasUseful = await readConnection(getPrimaryGateway, onEvent);
    delayMs = wasUseful ? FIRST_RETRY_DELAY_MS : Math.min(2 * delayMs, MAX_RETRY_DELAY_MS);
  }
}
