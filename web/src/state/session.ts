import { computed, signal } from '@preact/signals';
import { createSession, deleteSession, type Credentials, type Grant } from '../api/commands';
import { describeError, hasStatus, httpEvents, waitForCookie } from '../api/http';
import { querySession } from '../api/queries';
import { ROLES, type Role, type Session } from '../api/types';
import { MINUTE } from '../lib/time';
import { consumeProviderRedirect, isProviderRedirect, requireNewProviderLogin } from './single-sign-on';

/** Undefined until the first reply, and null while signed out. */
export const session = signal<Session | null | undefined>(undefined);

/** Why the sign-in form is shown, if not by the user's choice. */
export const signInNotice = signal<string | undefined>(undefined);

/** Users, tokens and nodes are managed by admins without a site limit. */
export const isClusterAdmin = computed(() => hasRole('admin') && session.value?.sites.length === 0);

/** All tabs share one cookie, so each tab tells the others when it has replaced or deleted it. */
const cookieChannel = new BroadcastChannel('faircam.session');
let hasEndedSession = false;

export function hasRole(role: Role): boolean {
  return !!session.value && ROLES.indexOf(session.value.role) >= ROLES.indexOf(role);
}

export async function signIn(credentials: Credentials): Promise<void> {
  const next = await createSession(credentials);
  cookieChannel.postMessage('changed');
  setSession(next);
}

export async function signOut(): Promise<void> {
  requireNewProviderLogin();
  await deleteSession();
  cookieChannel.postMessage('changed');
  location.reload();
}

/** Reloads the page if it holds data of another user. */
function setSession(next: Session): void {
  const previous = session.value;
  if (hasEndedSession || (previous && previous.name !== next.name)) location.reload();
  else if (JSON.stringify(previous) !== JSON.stringify(next)) session.value = next;
}

/** Applies a change of the user's access that the feed has reported. */
export function applyGrant(grant: Grant): void {
  if (session.value) setSession({ ...session.value, ...grant });
}

/** Renews the cookie and reads the current role. A network failure does not end a session. */
async function renewSession(): Promise<void> {
  await waitForCookie();
  try {
    setSession(await querySession().load());
  } catch (error) {
    if (!session.value) {
      if (!hasStatus(error, 401)) signInNotice.value = describeError(error);
      session.value = null;
    } else if (hasStatus(error, 401)) {
      hasEndedSession = true;
      signInNotice.value = 'Your session has ended, and no alerts are being received. Sign in again.';
      session.value = null;
    }
  }
}

/** Signs in with the token of a /#token=TOKEN link, and removes it from the address bar. Returns false without one. */
function consumeLinkToken(): boolean {
  const token = new URLSearchParams(location.hash.slice(1)).get('token');
  if (token === null) return false;
  history.replaceState(null, '', '#/alerts');
  signIn({ token }).catch((error: unknown) => {
    signInNotice.value = `The link did not sign you in: ${describeError(error)}`;
    session.value ??= null;
  });
  return true;
}

async function finishSingleSignOn(): Promise<void> {
  try {
    await signIn(consumeProviderRedirect());
  } catch (error) {
    signInNotice.value = describeError(error);
    await renewSession();
  }
}

export function startSession(): void {
  const renewIfSignedIn = () => {
    if (session.peek()) void renewSession();
  };
  if (isProviderRedirect()) void finishSingleSignOn();
  else if (!consumeLinkToken()) void renewSession();
  addEventListener('hashchange', consumeLinkToken);
  httpEvents.addEventListener('unauthorized', renewIfSignedIn);
  cookieChannel.addEventListener('message', renewIfSignedIn);
  setInterval(renewIfSignedIn, MINUTE);
}
