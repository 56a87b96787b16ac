import { fetchResponse } from '../api/http';

/** Uses the browser's download manager, which streams to disk. An empty fileName is the reply's. */
export function saveFile(url: string, fileName = ''): void {
  Object.assign(document.createElement('a'), { href: url, download: fileName }).click();
}

/** Throws the gateway's refusal, which the download manager would not show. */
export async function startDownload(url: string): Promise<void> {
  const { body } = await fetchResponse(url, { cache: 'no-store' });
  await body?.cancel();
  saveFile(url);
}
