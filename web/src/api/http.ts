import { signal } from '@preact/signals';

const BASE_PATH = '/api/v1';
/** Above the longest timeout of the gateway, which is 30 s for a probe. */
const REQUEST_TIMEOUT_MS = 35_000;

export type QueryParameters = Record<string, string | number | boolean | undefined>;

/** Counts the replies with status 401, so that the session can be checked after each. */
export const unauthorizedCount = signal(0);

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

/** Like fetch, but throws ApiError for a status outside 200..299. */
export async function fetchResponse(url: string | URL, options: RequestInit): Promise<Response> {
  const response = await fetch(url, options).catch((cause: unknown) => {
    throw new Error('The gateway does not respond. Check the network connection.', { cause });
  });
  if (response.ok) return response;
  if (response.status === 401 && url !== buildUrl('/session')) unauthorizedCount.value++;
  const problem = (await response.json().catch(() => ({}))) as { detail?: string };
  throw new ApiError(response.status, problem.detail ?? `The request failed with HTTP status ${response.status}.`);
}

interface RequestOptions {
  parameters?: QueryParameters;
  body?: unknown;
  signal?: AbortSignal;
}

export async function requestJson<Reply = undefined>(
  method: string,
  path: string,
  { parameters, body, signal }: RequestOptions = {},
): Promise<Reply> {
  const timeout = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  const response = await fetchResponse(buildUrl(path, parameters), {
    method,
    signal: signal ? AbortSignal.any([signal, timeout]) : timeout,
    ...(body !== undefined && { headers: { 'Content-Type': 'application/json' }, body: JSON.stringify(body) }),
  });
  const text = await response.text();
  return (text === '' ? undefined : JSON.parse(text)) as Reply;
}
