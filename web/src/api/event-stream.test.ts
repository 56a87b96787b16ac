import { expect, onTestFinished, test, vi } from 'vitest';
import { EventStream, MISSED_KEEPALIVE_MS, SILENCE_TIMEOUT_MS } from './event-stream';

const ALERT = 'id: 8\nevent: alert\ndata: {}\n\n';

/** Starts a stream from a fake gateway, which replies to a request that has a cursor with resumeStatus. */
async function startStream(resumeStatus: number) {
  vi.useFakeTimers();
  onTestFinished(() => void vi.clearAllTimers());
  const requests: { cursor: string | null; signal?: AbortSignal | null; body: ReadableStreamDefaultController }[] = [];
  vi.stubGlobal('fetch', (_: string, { headers, signal }: RequestInit) => {
    const cursor = new Headers(headers).get('Last-Event-ID');
    const stream = new ReadableStream<Uint8Array>({
      start(body) {
        requests.push({ cursor, signal, body });
        signal?.addEventListener('abort', () => body.error(signal.reason));
      },
    });
    const status = cursor ? resumeStatus : 200;
    return Promise.resolve(new Response(status === 200 ? stream : '{}', { status }));
  });
  const listener = { onConnect: vi.fn(), onEvent: vi.fn(), onDisconnect: vi.fn() };
  new EventStream({ type: 'alert' }, listener);
  async function sendAndWait(requestIndex: number, text: string, durationMs: number) {
    requests.at(requestIndex)?.body.enqueue(new TextEncoder().encode(text));
    await vi.advanceTimersByTimeAsync(durationMs);
  }
  await sendAndWait(0, ': keepalive\nid: 7\n\n', 0);
  const listOpenCursors = () => requests.filter(({ signal }) => !signal?.aborted).map(({ cursor }) => cursor);
  return { requests, listener, sendAndWait, listOpenCursors };
}

test.each([
  [0, null],
  [1, '7'],
])('after a missed keepalive, connection %i stays if it delivers first', async (index, expectedCursor) => {
  const { listener, sendAndWait, listOpenCursors } = await startStream(200);
  await sendAndWait(0, ': keepalive\n\n', MISSED_KEEPALIVE_MS - 1);
  expect(listOpenCursors()).toEqual([null]);
  await vi.advanceTimersByTimeAsync(2 * MISSED_KEEPALIVE_MS);
  expect(listOpenCursors()).toEqual([null, '7']);
  await sendAndWait(index, ALERT, 0);
  expect(listOpenCursors()).toEqual([expectedCursor]);
  expect(listener.onEvent.mock.calls).toEqual([[{ type: 'alert', data: '{}' }]]);
  expect(listener.onDisconnect).not.toHaveBeenCalled();
});

test('silence is reported once, and the stream resumes after the last complete event', async () => {
  const { listener, sendAndWait, listOpenCursors } = await startStream(200);
  await sendAndWait(0, `${ALERT}id: 9\nevent: al`, 5 * SILENCE_TIMEOUT_MS);
  expect(listener.onDisconnect).toHaveBeenCalledOnce();
  await sendAndWait(-1, ': keepalive\n\n', 0);
  expect(listOpenCursors()).toEqual(['8']);
  expect(listener.onConnect.mock.calls).toEqual([[false], [true]]);
});

test('a rejected cursor is dropped, and the listener learns that nothing is replayed', async () => {
  const { requests, listener, sendAndWait } = await startStream(422);
  await vi.advanceTimersByTimeAsync(2 * MISSED_KEEPALIVE_MS);
  await sendAndWait(-1, ': keepalive\n\n', 0);
  expect(requests.map(({ cursor }) => cursor)).toEqual([null, '7', null]);
  expect(listener.onConnect.mock.calls).toEqual([[false], [false]]);
});

test('a busy gateway does not cost the cursor', async () => {
  const { requests } = await startStream(503);
  await vi.advanceTimersByTimeAsync(2 * MISSED_KEEPALIVE_MS);
  expect(requests.map(({ cursor }) => cursor)).toEqual([null, '7', '7']);
});
