/** A real `faircam up` cluster and a camera simulator, in a temporary directory. */
import { spawn, type ChildProcess } from 'node:child_process';
import { once } from 'node:events';
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { createServer, type AddressInfo } from 'node:net';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { expect, vi } from 'vitest';
import type { CameraSpec, Coverage, Page, Role, Timeline } from '../src/api/types';
import { parseInterval, SECOND } from '../src/lib/time';

export const EXECUTABLE = process.env.FAIRCAM_TEST_EXECUTABLE ?? join(import.meta.dirname, '../../bin/faircam');
export const PASSWORD = 'correct horse';
const STARTUP_TIMEOUT = { timeout: 60_000, interval: 500 };
const SIGN_IN_LINK_PATTERN = /http\S+#token=\S+(?=\s)/;

interface ClusterFile {
  api_url: string;
  admin_token: string;
  nodes: { name: string; pid: number; metrics_url: string; command: [string, ...string[]] }[];
}

interface SimulatorFile {
  control_url: string;
  rtsp_address: string;
  onvif_address: string;
}

export interface TestCamera extends Partial<CameraSpec> {
  id: string;
}

/** A camera of the simulator's camera file. */
export interface SimulatedCamera {
  id: string;
  main?: object;
  behavior?: object;
}

export async function findFreeAddress(): Promise<string> {
  const server = createServer().listen(0, '127.0.0.1');
  await once(server, 'listening');
  const { port } = server.address() as AddressInfo;
  await once(server.close(), 'close');
  return `127.0.0.1:${port}`;
}

export class TestCluster {
  readonly directory = mkdtempSync(join(tmpdir(), 'faircam-console-'));
  /** The link that `faircam up` printed. */
  signInLink = '';
  private readonly processes: ChildProcess[] = [];
  private readonly restartedPids = new Map<string, number>();
  private output = '';

  async startNodes(...flags: string[]): Promise<void> {
    this.startProcess(EXECUTABLE, 'up', `--data-dir=${this.directory}/data`, '--listen=127.0.0.1:0', ...flags);
    await vi.waitFor(() => expect(this.output).toMatch(SIGN_IN_LINK_PATTERN), STARTUP_TIMEOUT);
    this.signInLink = SIGN_IN_LINK_PATTERN.exec(this.output)?.[0] ?? '';
  }

  /** Serves cameras. streamSettings are fields of the simulator's camera file. */
  async startSimulator(cameras: SimulatedCamera[], streamSettings: object): Promise<void> {
    const [cameraFile, readyFile] = [join(this.directory, 'cameras.yaml'), join(this.directory, 'simulator.json')];
    writeFileSync(
      cameraFile,
      JSON.stringify(
        cameras.map(({ id, main, behavior }) => ({ id, ...streamSettings, ...(main && { main }), behavior })),
        null,
        1,
      ),
    );
    this.startProcess(
      EXECUTABLE,
      'simulate',
      `--camera-file=${cameraFile}`,
      `--ready-file=${readyFile}`,
      '--listen=127.0.0.1:0',
      '--onvif-listen=127.0.0.1:0',
    );
    await vi.waitFor(() => expect(existsSync(readyFile), this.output).toBe(true), STARTUP_TIMEOUT);
  }

  getDeviceUrl(id: string, service = 'device_service'): string {
    return `http://${(this.readJson('simulator.json') as SimulatorFile).onvif_address}/${id}/onvif/${service}`;
  }

  getStreamUrl(id: string, stream: string): string {
    return `rtsp://${(this.readJson('simulator.json') as SimulatorFile).rtsp_address}/${id}/${stream}`;
  }

  /** Admits cameras to a cluster that has none, and waits until they are recorded and analyzed. */
  async admitCameras(cameras: TestCamera[]): Promise<void> {
    const items = cameras.map((camera) => ({
      main_url: this.getStreamUrl(camera.id, 'main'),
      sub_url: this.getStreamUrl(camera.id, 'sub'),
      detector: 'synthetic',
      ...camera,
    }));
    const results = await this.requestJson<Page<{ outcome: string }>>('PUT', '/cameras', { items });
    expect(results.items.find((result) => result.outcome !== 'created')).toBeUndefined();
    await vi.waitFor(async () => {
      const coverage = await this.requestJson<Coverage>('GET', '/coverage');
      expect(coverage.cameras, coverage.groups[0]?.message).toMatchObject({
        recording: cameras.length,
        analyzed: cameras.length,
      });
    }, STARTUP_TIMEOUT);
  }

  /** Returns a whole second from which durationMs are recorded without a gap. */
  waitForVideo(camera: string, durationMs: number): Promise<number> {
    return vi.waitFor(async () => {
      const { recorded } = await this.requestJson<Timeline>('GET', `/cameras/${camera}/timeline`);
      const { start, end } = parseInterval(recorded.at(-1) ?? { start: '', end: '' });
      const wholeStart = Math.ceil(start / SECOND) * SECOND;
      expect(end - wholeStart).toBeGreaterThan(durationMs);
      return wholeStart;
    }, STARTUP_TIMEOUT);
  }

  async injectCameraFault(kind: string, cameras: string[], durationSeconds: number): Promise<void> {
    const url = `${(this.readJson('simulator.json') as SimulatorFile).control_url}/v1/faults`;
    const response = await fetch(url, {
      method: 'POST',
      body: JSON.stringify({ kind, cameras, duration: durationSeconds * 1e9 }),
    });
    expect(response.ok, await response.text()).toBe(true);
  }

  /** Calls the API with the admin token. */
  async requestJson<Reply>(method: string, path: string, body?: unknown): Promise<Reply> {
    const { api_url, admin_token } = this.readClusterFile();
    const response = await fetch(`${api_url}/api/v1${path}`, {
      method,
      headers: { Authorization: `Bearer ${admin_token}`, 'Content-Type': 'application/json' },
      body: JSON.stringify(body),
    });
    const text = await response.text();
    expect(response.ok, text).toBe(true);
    return JSON.parse(text || 'null') as Reply;
  }

  /** Creates or resets a user whose password is PASSWORD. */
  async putUser(name: string, role: Role): Promise<void> {
    await this.requestJson('PUT', `/users/${name}`, { role, password: PASSWORD });
  }

  signalNode(name: string, signal: NodeJS.Signals): void {
    process.kill(this.getPid(name), signal);
  }

  async restartNode(name: string, ...flags: string[]): Promise<void> {
    this.signalNode(name, 'SIGKILL');
    await this.startNode(name, ...flags);
  }

  /** Starts a node that has been killed. */
  async startNode(name: string, ...flags: string[]): Promise<void> {
    const node = this.findNode(name);
    await vi.waitFor(() => expect(existsSync(`/proc/${this.getPid(name)}`)).toBe(false), STARTUP_TIMEOUT);
    this.restartedPids.set(name, this.startProcess(...node.command, ...flags));
  }

  readClusterFile(): ClusterFile {
    return this.readJson('data/cluster.json') as ClusterFile;
  }

  async close(): Promise<void> {
    const running = this.processes.filter((child) => child.kill('SIGTERM'));
    await Promise.all(running.map((child) => once(child, 'exit')));
    rmSync(this.directory, { recursive: true });
  }

  private getPid(name: string): number {
    return this.restartedPids.get(name) ?? this.findNode(name).pid;
  }

  findNode(name: string) {
    const node = this.readClusterFile().nodes.find((candidate) => candidate.name === name);
    if (!node) throw new Error(`cluster.json has no node ${name}`);
    return node;
  }

  private readJson(name: string): unknown {
    return JSON.parse(readFileSync(join(this.directory, name), 'utf8'));
  }

  /** Returns the ID of a process that ends with the cluster. */
  startProcess(command: string, ...args: string[]): number {
    const child = spawn(command, args);
    for (const stream of [child.stdout, child.stderr]) stream.on('data', (chunk) => (this.output += String(chunk)));
    this.processes.push(child);
    return child.pid ?? NaN;
  }
}
