import { useState } from 'preact/hooks';
import type { Grant } from '../api/commands';
import { ROLES, type Role } from '../api/types';
import { coverage } from '../state/cluster';
import { Field, SelectField } from '../ui/fields';

const ROLE_HINTS: Record<Role, string> = {
  viewer: 'Sees cameras, alerts and status; plays and exports video.',
  operator: 'Also acknowledges and resolves alerts, disarms zones and creates holds.',
  ptz_operator: 'Also steers PTZ cameras.',
  admin: 'Also manages cameras, releases holds and reads the audit log.',
};

/** The role and the site limit of a user or a token. */
export function GrantFields({ grant, onChange }: { grant: Grant; onChange: (grant: Grant) => void }) {
  return (
    <>
      <SelectField
        label="Role"
        hint={ROLE_HINTS[grant.role]}
        options={ROLES}
        value={grant.role}
        onChange={(role) => onChange({ ...grant, role })}
      />
      <SitesField sites={grant.sites} onChange={(sites) => onChange({ ...grant, sites })} />
    </>
  );
}

export function SitesField({ sites, onChange }: { sites: string[]; onChange: (sites: string[]) => void }) {
  const [siteText, setSiteText] = useState(sites.join('\n'));
  const knownSites = new Set(coverage.value.data?.sites.map(({ site }) => site));
  const unknownSites = sites.filter((site) => !knownSites.has(site));

  function changeSites(text: string) {
    setSiteText(text);
    onChange(
      text
        .split('\n')
        .map((line) => line.trim())
        .filter(Boolean),
    );
  }

  return (
    <Field
      label="Sites"
      hint={
        unknownSites.length > 0
          ? `No camera has this site: ${unknownSites.join(', ')}`
          : 'One per line. Empty means all sites.'
      }
    >
      <textarea
        rows={3}
        placeholder="All sites"
        value={siteText}
        onInput={(event) => changeSites(event.currentTarget.value)}
      />
    </Field>
  );
}
