import { useState } from 'preact/hooks';
import { isClusterAdmin, hasRole } from '../state/session';
import { SegmentedControl } from '../ui/fields';
import { EmptyState } from '../ui/indicators';
import { AuditPanel } from './AuditPanel';
import { CameraPanel } from './CameraPanel';
import { GroupPanel } from './GroupPanel';
import { OutputPanel } from './OutputPanel';
import { SitePanel } from './SitePanel';
import { TokenPanel } from './TokenPanel';
import { UserPanel } from './UserPanel';

const PANELS = {
  cameras: CameraPanel,
  sites: SitePanel,
  users: UserPanel,
  groups: GroupPanel,
  tokens: TokenPanel,
  outputs: OutputPanel,
  audit_log: AuditPanel,
};
type Tab = keyof typeof PANELS;

export function AdminScreen() {
  const [requestedTab, setTab] = useState<Tab>('cameras');
  if (!hasRole('admin')) return <EmptyState title="This screen needs the admin role" />;
  const tabs: Tab[] = isClusterAdmin.value ? (Object.keys(PANELS) as Tab[]) : ['cameras', 'sites', 'audit_log'];
  const tab = tabs.includes(requestedTab) ? requestedTab : 'cameras';
  const ActivePanel = PANELS[tab];
  return (
    <main class="screen tabbed-screen">
      <nav>
        <SegmentedControl label="Section" options={tabs} value={tab} onChange={setTab} />
      </nav>
      <ActivePanel />
    </main>
  );
}
