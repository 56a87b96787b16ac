import { expect, onTestFinished, test, vi } from 'vitest';
import { startTask } from '../lib/async';
import { RECONNECT_DELAY_MS, SILENCE_TIMEOUT_MS, streamEvents } from './event-stream';

/** Starts a stream from a fake gateway, which replies to a request that has a cursor with resumeStatus. */
async function startStream(resumeStatus: number) {
  vi.useFakeTimers();
  const cursors: (string | null)[] = [];
  let connection: ReadableStreamDefaultController<Uint8Array> | undefined;
  vi.stubGlobal('fetch', (_: string, { headers, signal }: RequestInit) => {
    cursors.push(new Headers(headers).get('Last-Event-ID'));
    const body = new ReadableStream<Uint8Array>({
      start(controller) {
        connection = controller;
        signal?.addEventListener('abort', () => controller.error(signal.reason));
      },
    });
    const status = cursors.at(-1) ? resumeStatus : 200;
    return Promise.resolve(new Response(status === 200 ? body : '{}', { status }));
  });
  const listener = { onConnect: vi.fn(), onEvent: vi.fn(), onDisconnect: vi.fn() };
  onTestFinished(startTask((signal) => streamEvents(['alert'], listener, signal)));
  async function sendAndWait(text: string, durationMs: number) {
    connection?.enqueue(new TextEncoder().encode(text));
    await vi.advanceTimersByTimeAsync(durationMs);
  }
  await sendAndWait(': keepalive\nid: 7\n\n', 0);
  return { cursors, listener, sendAndWait };
}

test('silence ends the connection, and the next one resumes from the cursor', async () => {
  const { cursors, listener, sendAndWait } = await startStream(200);
  for (let count = 0; count < 5; count++) await sendAndWait(': keepalive\n\n', SILENCE_TIMEOUT_MS - 1);
  expect(listener.onDisconnect).not.toHaveBeenCalled();

  await sendAndWait('id: 8\nevent: alert\ndata: {}\n\nid: 9\nevent: al', SILENCE_TIMEOUT_MS + RECONNECT_DELAY_MS);
  expect(listener.onEvent.mock.calls).toEqual([[{ type: 'alert', data: '{}' }]]);
  expect(listener.onDisconnect).toHaveBeenCalledOnce();
  expect(cursors).toEqual([null, '8']);
  expect(listener.onConnect.mock.calls).toEqual([[false], [true]]);
});

test('a rejected cursor is dropped, and the listener learns that nothing is replayed', async () => {
  const { cursors, listener } = await startStream(422);
  await vi.advanceTimersByTimeAsync(SILENCE_TIMEOUT_MS + 2 * RECONNECT_DELAY_MS);
  expect(cursors).toEqual([null, '7', null]);
  expect(listener.onConnect.mock.calls).toEqual([[false], [false]]);
});

test('a busy gateway does not cost the cursor', async () => {
  const { cursors } = await startStream(503);
  await vi.advanceTimersByTimeAsync(SILENCE_TIMEOUT_MS + 2 * RECONNECT_DELAY_MS);
  expect(cursors).toEqual([null, '7', '7']);
});
