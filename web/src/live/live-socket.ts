/** All live video of a tab shares one WebSocket, which does not count against the six HTTP/1.1 connections. */
import { signal } from '@preact/signals';
import { SILENCE_TIMEOUT_MS } from '../api/event-stream';
import { buildUrl } from '../api/http';
import type { CodedFrame } from '../player/open-gop';

const RECONNECT_DELAY_MS = 500;
/** Chromium delays a connection by up to this long after earlier ones have failed. */
const MAX_BROWSER_DELAY_MS = 5000;
const RESUBSCRIBE_DELAY_MS = 3000;
/** A frame's header has the subscription ID (uint32), flags (uint8) and the capture time in microseconds (int64). */
const HEADER_OFFSETS = { id: 0, flags: 4, time: 5, data: 13 };
const KEYFRAME_FLAG = 1;

export type StreamName = 'main' | 'sub';

export interface LiveFrame extends CodedFrame {
  type: EncodedVideoChunkType;
}

export interface LiveSubscriber {
  camera: string;
  stream: StreamName;
  /** Called before the first frame, and whenever the camera's parameters change. */
  onConfig: (config: VideoDecoderConfig) => void;
  /** Frames come in decode order, and their timestamps are capture times. */
  onFrame: (frame: LiveFrame) => void;
  onError: (message: string) => void;
}

interface ControlMessage {
  id?: number;
  codec?: string;
  description?: string;
  error?: string;
  /** True if error leaves the subscription in effect. */
  is_open?: boolean;
}

/** False while connections fail before they open, as behind a proxy that does not pass WebSockets. */
export const isLiveSocketAvailable = signal(true);

const subscribers = new Map<number, LiveSubscriber>();
let lastId = 0;
let socket: WebSocket | undefined;

/** Returns the function that ends the subscription. */
export function subscribeToLiveVideo(subscriber: LiveSubscriber): () => void {
  const id = ++lastId;
  subscribers.set(id, subscriber);
  if (socket) sendSubscription(subscriber, id);
  else connectSocket();
  return () => {
    subscribers.delete(id);
    sendMessage({ unsubscribe: id });
  };
}

function sendMessage(message: object): void {
  if (socket?.readyState === WebSocket.OPEN) socket.send(JSON.stringify(message));
}

function sendSubscription({ camera, stream }: LiveSubscriber, id: number): void {
  sendMessage({ subscribe: { id, camera, stream } });
}

function connectSocket(): void {
  const connection = (socket = new WebSocket(location.origin.replace('http', 'ws') + buildUrl('/live')));
  connection.binaryType = 'arraybuffer';
  let deadline = performance.now() + SILENCE_TIMEOUT_MS + (isLiveSocketAvailable.peek() ? 0 : MAX_BROWSER_DELAY_MS);
  let hasOpened = false;
  const watchdog = setInterval(() => {
    if (performance.now() > deadline) replaceConnection();
  }, RECONNECT_DELAY_MS);

  function replaceConnection() {
    clearInterval(watchdog);
    connection.onclose = connection.onmessage = null;
    connection.close();
    isLiveSocketAvailable.value = hasOpened;
    setTimeout(() => {
      socket = undefined;
      if (subscribers.size > 0) connectSocket();
    }, RECONNECT_DELAY_MS);
  }

  connection.onopen = () => {
    isLiveSocketAvailable.value = hasOpened = true;
    subscribers.forEach(sendSubscription);
  };
  connection.onclose = replaceConnection;
  connection.onmessage = ({ data }: MessageEvent<string | ArrayBuffer>) => {
    deadline = performance.now() + SILENCE_TIMEOUT_MS;
    if (typeof data === 'string') handleControlMessage(JSON.parse(data) as ControlMessage);
    else handleFrame(data);
  };
}

function handleControlMessage({ id = 0, codec, description = '', error, is_open }: ControlMessage): void {
  const subscriber = subscribers.get(id);
  if (error) subscriber?.onError(error);
  // The cause that ended the subscription, such as a removal or a partition, may end too.
  if (error && subscriber && !is_open) {
    setTimeout(() => {
      if (subscribers.has(id)) sendSubscription(subscriber, id);
    }, RESUBSCRIBE_DELAY_MS);
  }
  if (codec)
    subscriber?.onConfig({ codec, description: Uint8Array.from(atob(description), (text) => text.charCodeAt(0)) });
}

function handleFrame(message: ArrayBuffer): void {
  const header = new DataView(message);
  subscribers.get(header.getUint32(HEADER_OFFSETS.id))?.onFrame({
    type: header.getUint8(HEADER_OFFSETS.flags) & KEYFRAME_FLAG ? 'key' : 'delta',
    timestamp: Number(header.getBigInt64(HEADER_OFFSETS.time)),
    data: new Uint8Array(message, HEADER_OFFSETS.data),
  });
}
