import { formatIdentifier, formatServerMessage } from '../lib/format';

/** A proxy's path prefix, or empty. The scripts of the page and of its workers are in assets/ under it. */
export const ROOT_PATH = import.meta.env.PROD ? new URL(import.meta.url).pathname.replace(/\/assets\/[^/]*$/, '') : '';
const BASE_PATH = `${ROOT_PATH}/api/v1`;
/** Above the gateway's timeout for a probe, which is 30 s. */
const REQUEST_TIMEOUT_MS = 35_000;

const NO_RESPONSE_MESSAGE = 'The gateway does not respond. Check the network connection.';

export type QueryParameters = Record<string, string | number | boolean | undefined>;

/** Dispatches "unauthorized" for each reply with status 401, so that the session can be checked. */
export const httpEvents = new EventTarget();

/** RFC 9457 problem details. */
interface Problem {
  detail?: string;
  resource?: string;
  errors?: { location: string; message: string }[];
}

/** An error reply of the gateway. */
export class ApiError extends Error {
  constructor(
    readonly status: number,
    detail: string,
  ) {
    super(detail);
  }
}

export function hasStatus(error: unknown, ...statuses: number[]): boolean {
  return error instanceof ApiError && statuses.includes(error.status);
}

export function describeError(error: unknown): string {
  // Reading a body fails with these errors when its connection breaks or times out.
  if (error instanceof TypeError || error instanceof DOMException) return NO_RESPONSE_MESSAGE;
  return error instanceof Error ? error.message : String(error);
}

/** A template tag that escapes each value as one path segment. */
export function encodePath(literals: TemplateStringsArray, ...values: (string | number)[]): string {
  return String.raw(literals, ...values.map(encodeURIComponent));
}

/** Returns the URL of an API path. Parameters that are undefined or empty are omitted. */
export function buildUrl(path: string, parameters: QueryParameters = {}): string {
  const query = new URLSearchParams();
  for (const [name, value] of Object.entries(parameters)) {
    if (value !== undefined && value !== '') query.set(name, String(value));
  }
  return BASE_PATH + path + (query.size > 0 ? `?${query.toString()}` : '');
}

/** Settles when no request is replacing the session's cookie. */
let cookieReplacement: Promise<unknown> = Promise.resolve();
let replacementCount = 0;

export const waitForCookie = () => cookieReplacement;

/** Runs a request that ends the current cookie and sets a new one. A GET that gets status 401 in between is repeated. */
export async function keepSessionDuring(sendRequest: () => Promise<unknown>): Promise<void> {
  const reply = sendRequest().finally(() => replacementCount++);
  cookieReplacement = Promise.allSettled([reply]);
  await reply;
}

/** Like fetch, but throws ApiError for a status outside 200..299. */
export async function fetchResponse(url: string | URL, options: RequestInit): Promise<Response> {
  const initialReplacementCount = replacementCount;
  const response = await fetch(url, options).catch((cause: unknown) => {
    throw new Error(NO_RESPONSE_MESSAGE, { cause });
  });
  if (response.ok) return response;
  if (response.status === 401 && (options.method ?? 'GET') === 'GET') {
    await cookieReplacement;
    if (replacementCount !== initialReplacementCount) return fetchResponse(url, options);
  }
  if (response.status === 401 && url !== buildUrl('/session')) httpEvents.dispatchEvent(new Event('unauthorized'));
  const problem = (await response.json().catch(() => ({}))) as Problem;
  throw new ApiError(response.status, describeProblem(response.status, problem));
}

/** The detail of a server-side failure names internal calls, which an operator cannot act on. */
function describeProblem(status: number, { detail, resource, errors }: Problem): string {
  if (status >= 500 && !resource)
    return 'Part of the cluster does not respond. Try again; the Cluster screen shows what has failed.';
  if (status === 401 && !detail?.includes('password')) return 'The token or the session is not valid. Sign in again.';
  const fieldMessages = errors?.map(({ location, message }) => {
    const field = formatIdentifier(location.replace(/^.*\.|\[.*$/g, '')).replace(/\b(url|id)\b/i, (word) =>
      word.toUpperCase(),
    );
    return `${field}: ${message}`;
  });
  return formatServerMessage(fieldMessages?.join('. ') ?? detail ?? `The request failed with HTTP status ${status}.`);
}

interface RequestOptions {
  parameters?: QueryParameters;
  body?: unknown;
  headers?: Record<string, string>;
  signal?: AbortSignal;
  timeoutMs?: number;
}

export async function requestJson<Reply = undefined>(
  method: string,
  path: string,
  { parameters, body, headers, signal, timeoutMs = REQUEST_TIMEOUT_MS }: RequestOptions = {},
): Promise<Reply> {
  const timeout = AbortSignal.timeout(timeoutMs);
  const response = await fetchResponse(buildUrl(path, parameters), {
    method,
    signal: signal ? AbortSignal.any([signal, timeout]) : timeout,
    headers: { 'Content-Type': 'application/json', ...headers },
    body: JSON.stringify(body),
  });
  const text = await response.text();
  return (text === '' ? undefined : JSON.parse(text)) as Reply;
}
