/** The browser's part of OpenID Connect's authorization code flow. The tab keeps its secrets in sessionStorage. */
import type { Credentials } from '../api/commands';
import { ROOT_PATH } from '../api/http';
import { queryAuthorization } from '../api/queries';
import type { Authorization } from '../api/types';

const STORAGE_KEY = 'faircam.authorization';
const SIGNED_OUT_KEY = 'faircam.signedOut';

const getRedirectUri = () => `${location.origin}${ROOT_PATH}/`;

export async function goToProvider(): Promise<void> {
  const authorization = await queryAuthorization(getRedirectUri()).load();
  sessionStorage.setItem(STORAGE_KEY, JSON.stringify({ ...authorization, fragment: location.hash }));
  const url = new URL(authorization.url);
  if (localStorage.getItem(SIGNED_OUT_KEY)) url.searchParams.set('prompt', 'login');
  location.assign(url);
}

/** The provider's own session outlasts a sign-out, and would sign the next person at this desk in as the previous one. */
export const requireNewProviderLogin = () => localStorage.setItem(SIGNED_OUT_KEY, 'true');

export const isProviderRedirect = () => new URLSearchParams(location.search).has('state');

/** Removes the provider's reply from the address bar, and returns its code. It throws unless this tab asked for it. */
export function consumeProviderRedirect(): Credentials {
  const reply = new URLSearchParams(location.search);
  const started = JSON.parse(sessionStorage.getItem(STORAGE_KEY) ?? 'null') as
    (Authorization & { fragment: string }) | null;
  sessionStorage.removeItem(STORAGE_KEY);
  history.replaceState(null, '', location.pathname);
  if (started?.state !== reply.get('state')) throw new Error('This tab did not start that sign-in. Sign in again.');
  if (started.fragment) location.hash = started.fragment;
  const code = reply.get('code');
  if (!code) {
    throw new Error(
      `The identity provider replied: ${reply.get('error_description') ?? reply.get('error') ?? 'no code'}.`,
    );
  }
  localStorage.removeItem(SIGNED_OUT_KEY);
  return { authorization: { code, code_verifier: started.code_verifier, redirect_uri: getRedirectUri() } };
}
