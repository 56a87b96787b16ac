import { expect, onTestFinished, test, vi } from 'vitest';
import { SECOND } from '../lib/time';

/** Subscribes to a camera through a fake WebSocket, and returns the list of all connections. */
async function startSubscription() {
  const connections: FakeSocket[] = [];
  class FakeSocket {
    onopen?: () => void;
    onclose?: () => void;
    onmessage?: (event: { data: string }) => void;
    send = vi.fn();
    close = vi.fn();
    constructor() {
      connections.push(this);
    }
  }
  vi.useFakeTimers().resetModules();
  onTestFinished(() => void vi.clearAllTimers());
  vi.stubGlobal('WebSocket', FakeSocket).stubGlobal('location', { origin: 'http://localhost' });
  const { subscribeToLiveVideo } = await import('./live-socket');
  subscribeToLiveVideo({ camera: 'north-1', stream: 'sub', onConfig: vi.fn(), onFrame: vi.fn(), onError: vi.fn() });
  return connections;
}

test('after a failure, a connection that the browser delays is not aborted', async () => {
  const connections = await startSubscription();
  connections[0]?.onclose?.();
  vi.advanceTimersByTime(6 * SECOND);
  expect(connections.map(({ close }) => close.mock.calls.length)).toEqual([1, 0]);
});

test.each([
  [{ status: 404 }, 2],
  [{ status: 503 }, 2],
  [{ status: 503, is_open: true }, 1],
])('after the error %j, the subscription has been sent %i times', async (fields, expectedCount) => {
  const [connection] = await startSubscription();
  connection?.onopen?.();
  connection?.onmessage?.({ data: JSON.stringify({ id: 1, error: 'no video', ...fields }) });
  for (let count = 0; count < 5; count++) {
    vi.advanceTimersByTime(SECOND);
    connection?.onmessage?.({ data: '{}' });
  }
  expect(connection?.send).toHaveBeenCalledTimes(expectedCount);
});
