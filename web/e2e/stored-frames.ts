/** The recorder estimates capture times from arrivals, so on a busy host only the stored ones are a valid reference. */
import { execFileSync } from 'node:child_process';
import { writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { expect } from 'vitest';
import { encodeTime, SECOND } from '../src/lib/time';
import type { TestCluster } from './cluster';

interface Packet {
  pts_time: string;
  flags: string;
  data_hash: string;
}

/** The player rounds each time to a millisecond. */
export const isSameSequence = (steps: number[], intervals: number[]) =>
  steps.every((step, index) => Math.abs(step - (intervals[index] ?? NaN)) < 2);

/** Returns the stored frames in presentation order. */
async function readPackets(cluster: TestCluster, id: string, start: number, end: number): Promise<Packet[]> {
  const { api_url, admin_token } = cluster.readClusterFile();
  const url = `${api_url}/api/v1/cameras/${id}/video.mp4?start=${encodeTime(start)}&end=${encodeTime(end)}`;
  const response = await fetch(url, { headers: { Authorization: `Bearer ${admin_token}` } });
  expect(response.status).toBe(200);
  const path = join(cluster.directory, `${id}.mp4`);
  writeFileSync(path, await response.bytes());
  const flags = '-v error -show_data_hash md5 -show_entries packet=pts_time,flags,data_hash -of json'.split(' ');
  const { packets } = JSON.parse(execFileSync('ffprobe', [...flags, path]).toString()) as { packets: Packet[] };
  return packets.sort((first, second) => Number(first.pts_time) - Number(second.pts_time));
}

/**
 * Expects that steps, from the frame at start, are the intervals between consecutive stored frames, and that those are
 * each of the camera's frames once: every GOP has gopLength of them.
 */
export async function expectStoredSteps(
  cluster: TestCluster,
  id: string,
  start: number,
  gopLength: number,
  steps: number[],
): Promise<void> {
  const end = steps.reduce((time, step) => time + step, start);
  const packets = await readPackets(cluster, id, start - SECOND, end + 2 * SECOND);
  expect(new Set(packets.map((packet) => packet.data_hash)).size, 'no frame is stored twice').toBe(packets.length);
  const listDifferences = (values: number[]) => values.slice(1).map((value, index) => value - (values[index] ?? NaN));
  // The file's end can cut off the leading frames of its last keyframe.
  const keyframeIndexes = packets.flatMap(({ flags }, index) => (flags.startsWith('K') ? [index] : []));
  if ((keyframeIndexes.at(-1) ?? 0) > packets.length - 5) keyframeIndexes.pop();
  expect([...new Set(listDifferences(keyframeIndexes))], 'no frame is missing').toEqual([gopLength]);
  const stored = listDifferences(packets.map((packet) => Number(packet.pts_time) * SECOND));
  expect(
    stored.some((_, offset) => isSameSequence(steps, stored.slice(offset))),
    JSON.stringify({ steps, stored }),
  ).toBe(true);
}
