import { expect, onTestFinished, test, vi } from 'vitest';
import { FIRST_RETRY_DELAY_MS, MAX_RETRY_DELAY_MS, runBackupStream } from './backup-stream';
import { GATEWAY_HEADER, SILENCE_TIMEOUT_MS } from './event-stream';

/** Starts a stream behind a fake load balancer, which takes gateways in turn. The primary stream is at gateway a. */
function startStream(gateways: string[]) {
  vi.useFakeTimers();
  onTestFinished(() => void vi.clearAllTimers());
  const requests: { gateway: string; signal?: AbortSignal | null; body: ReadableStreamDefaultController }[] = [];
  vi.stubGlobal('fetch', (_: string, { signal }: RequestInit) => {
    const gateway = gateways[requests.length % gateways.length] ?? '';
    const stream = new ReadableStream<Uint8Array>({
      start(body) {
        requests.push({ gateway, signal, body });
        signal?.addEventListener('abort', () => body.error(signal.reason));
        body.enqueue(new TextEncoder().encode(': keepalive\n\n'));
      },
    });
    return Promise.resolve(new Response(stream, { headers: { [GATEWAY_HEADER]: gateway } }));
  });
  const primary = { gateway: 'a' };
  const onEvent = vi.fn();
  void runBackupStream(() => primary.gateway, onEvent);
  async function sendAndWait(text: string, durationMs: number) {
    requests.at(-1)?.body.enqueue(new TextEncoder().encode(text));
    await vi.advanceTimersByTimeAsync(durationMs);
  }
  const listOpenGateways = () => requests.filter(({ signal }) => !signal?.aborted).map(({ gateway }) => gateway);
  return { requests, primary, onEvent, sendAndWait, listOpenGateways };
}

test('the stream stays at another gateway than the primary one, and leaves a silent one', async () => {
  const { primary, onEvent, sendAndWait, listOpenGateways } = startStream(['a', 'b', 'c']);
  await vi.advanceTimersByTimeAsync(2 * FIRST_RETRY_DELAY_MS);
  await sendAndWait('event: alert\ndata: {}\n\n', 0);
  expect(listOpenGateways()).toEqual(['b']);
  expect(onEvent.mock.calls).toEqual([[{ type: 'alert', data: '{}' }]]);

  primary.gateway = 'b';
  await sendAndWait(': keepalive\n\n', 2 * FIRST_RETRY_DELAY_MS);
  expect(listOpenGateways()).toEqual(['c']);
  await vi.advanceTimersByTimeAsync(SILENCE_TIMEOUT_MS + FIRST_RETRY_DELAY_MS);
  expect(listOpenGateways()).toEqual(['a']);
});

test('with one gateway the stream holds no connection, and rarely tries', async () => {
  const { requests, listOpenGateways } = startStream(['a']);
  await vi.advanceTimersByTimeAsync(10 * MAX_RETRY_DELAY_MS);
  expect(listOpenGateways()).toEqual([]);
  expect(requests.length).toBeLessThan(80);
});
