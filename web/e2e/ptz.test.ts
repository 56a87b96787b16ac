import { afterAll, beforeAll, expect, test, vi } from 'vitest';
import type { Camera } from '../src/api/types';
import { buildCameraLink } from '../src/state/router';
import { getButton, goToFragment, signInWithPassword } from './browser';
import { TestCluster } from './cluster';

const TIMEOUT = { timeout: 60_000, interval: 100 };
const cluster = new TestCluster();

beforeAll(async () => {
  await cluster.startNodes('--disk-quota=1GB', '--control=1');
  const stream = { bitrate_mbps: 0.05, fps: 10 };
  await cluster.startSimulator([{ id: 'dome', behavior: { ptz: true } }], { main: stream, sub: stream });
  await cluster.admitCameras([{ id: 'dome', bitrate_mbps: 0.1, onvif_url: cluster.getDeviceUrl('dome') }]);
  await cluster.requestJson('POST', '/cameras/dome/ptz', { action: 'save_preset', preset: 'Platform' });
  await cluster.requestJson('POST', '/cameras/dome/ptz', { action: 'release' });
  await cluster.requestJson('PUT', '/cameras/dome', { ...(await getCamera()), ptz_preset: 'Platform' });
});
afterAll(() => cluster.close());

const getCamera = () => cluster.requestJson<Camera>('GET', '/cameras/dome');

/** Asks the simulated device itself. */
async function readHead(): Promise<{ pan: number; isMoving: boolean }> {
  const body =
    '<Envelope><Body><GetStatus xmlns="http://www.onvif.org/ver20/ptz/wsdl"><ProfileToken>dome/main</ProfileToken>' +
    '</GetStatus></Body></Envelope>';
  const reply = await (await fetch(cluster.getDeviceUrl('dome', 'ptz'), { method: 'POST', body })).text();
  return { pan: Number(/PanTilt x="([^"]+)"/.exec(reply)?.[1]), isMoving: reply.includes('MOVING') };
}

async function openControls(name: string) {
  await cluster.putUser(name, 'ptz_operator');
  const page = await signInWithPassword(cluster.readClusterFile().api_url, name);
  await goToFragment(page, buildCameraLink(['dome']));
  await getButton(page, 'Pan, tilt and zoom').click();
  await getButton(page, 'Pan left').hover();
  return page;
}

test('one operator steers while a button is held, and the camera stops when the browser vanishes', async () => {
  const [ada, bob] = [await openControls('ada'), await openControls('bob')];
  await ada.mouse.down();
  await vi.waitFor(async () => expect((await readHead()).pan).toBeLessThan(-0.9), TIMEOUT); // longer than one command
  await getButton(bob, 'Platform').click();
  await bob.getByText('ada is steering the camera').waitFor();
  await bob.getByText('Unwatched').waitFor();
  await vi.waitFor(async () => expect((await getCamera()).blind_cause).toBe('steered'), TIMEOUT);

  await ada.context().setOffline(true);
  await vi.waitFor(async () => expect((await readHead()).isMoving).toBe(false), TIMEOUT);
  await ada.mouse.up();
  await ada.context().setOffline(false);
  await getButton(ada, 'Return and release').click();
  await vi.waitFor(async () => expect((await getCamera()).analysis_state).toBe('healthy'), TIMEOUT);
  expect((await readHead()).pan).toBeCloseTo(0);
});
