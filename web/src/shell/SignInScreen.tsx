import { useEffect, useState } from 'preact/hooks';
import { playSound } from '../alerts/sound';
import { queryIdentityProvider } from '../api/queries';
import { useQuery } from '../state/polling';
import { signIn, signInNotice } from '../state/session';
import { goToProvider } from '../state/single-sign-on';
import { Button } from '../ui/Button';
import { SegmentedControl, TextField } from '../ui/fields';
import { ErrorMessage } from '../ui/indicators';
import { useAction } from '../ui/use-action';
import { Logo } from './Logo';

const METHODS = ['password', 'token'] as const;

export function SignInScreen() {
  const [method, setMethod] = useState<(typeof METHODS)[number]>('password');
  const [username, setUsername] = useState('');
  const [password, setPassword] = useState('');
  const [token, setToken] = useState('');
  const action = useAction();
  const { data: provider } = useQuery(queryIdentityProvider());
  const notice = signInNotice.value;
  useEffect(() => {
    if (notice) playSound('disconnected');
  }, [notice]);

  function submitForm(event: Event) {
    event.preventDefault();
    action.run('Sign in', () =>
      signIn(method === 'token' ? { token: token.trim() } : { username: username.trim(), password }),
    );
  }

  return (
    <form class="panel stack sign-in" onSubmit={submitForm}>
      <Logo />
      <SegmentedControl label="Sign-in method" options={METHODS} value={method} onChange={setMethod} />
      {method === 'password' ? (
        <>
          <TextField label="Username" autocomplete="username" required value={username} onChange={setUsername} />
          <TextField
            label="Password"
            type="password"
            autocomplete="current-password"
            required
            value={password}
            onChange={setPassword}
          />
        </>
      ) : (
        <TextField label="API token" type="password" required value={token} onChange={setToken} />
      )}
      <ErrorMessage error={action.error ?? notice} />
      <Button type="submit" variant="primary" disabled={action.isPending}>
        Sign in
      </Button>
      {provider?.issuer && (
        <Button disabled={action.isPending} onClick={() => action.run('Sign in', goToProvider)}>
          Use single sign-on
        </Button>
      )}
    </form>
  );
}
