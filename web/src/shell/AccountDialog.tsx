import { useState } from 'preact/hooks';
import { changePassword } from '../api/commands';
import { keepSessionDuring } from '../api/http';
import { formatIdentifier, formatSiteLimit } from '../lib/format';
import { clusterStatus } from '../state/cluster';
import { session, signOut } from '../state/session';
import { Button } from '../ui/Button';
import { Dialog, openDialog } from '../ui/Dialog';
import { TextField } from '../ui/fields';
import { PropertyList } from '../ui/indicators';

export function AccountDialog() {
  if (!session.value) return null;
  const { name, user, role, sites, single_sign_on } = session.value;
  const passwordButton = user && !single_sign_on && (
    <Button onClick={() => openDialog(<PasswordDialog />)}>Change password</Button>
  );
  return (
    <Dialog title={name} submitLabel="Sign out" onSubmit={signOut} secondaryActions={passwordButton}>
      <PropertyList
        properties={{
          Role: formatIdentifier(role),
          Sites: formatSiteLimit(sites),
          Gateway: clusterStatus.value.data?.gateway,
        }}
      />
    </Dialog>
  );
}

function PasswordDialog() {
  const [currentPassword, setCurrentPassword] = useState('');
  const [newPassword, setNewPassword] = useState('');

  async function savePassword() {
    await keepSessionDuring(() => changePassword({ current_password: currentPassword, new_password: newPassword }));
    openDialog(
      <Dialog title="Password changed">
        <p>You stay signed in here. Your other sessions and your playback links have ended.</p>
      </Dialog>,
    );
  }

  return (
    <Dialog title="Change password" submitLabel="Save" onSubmit={savePassword}>
      <TextField
        label="Current password"
        type="password"
        autocomplete="current-password"
        required
        value={currentPassword}
        onChange={setCurrentPassword}
      />
      <TextField
        label="New password"
        hint="At least 8 characters."
        type="password"
        autocomplete="new-password"
        required
        value={newPassword}
        onChange={setNewPassword}
      />
    </Dialog>
  );
}
