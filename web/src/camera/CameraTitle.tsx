import { getCamera, getCameraName } from '../state/directory';

/** Shows "site · name". Where that does not fit, the site is shortened first. */
export function SourceTitle({ site, name }: { site: string; name: string }) {
  return (
    <span class="source-title" title={[site, name].filter(Boolean).join(' · ')}>
      <strong class="truncate">{site}</strong>
      <span class="truncate">{site ? ` · ${name}` : name}</span>
    </span>
  );
}

export function CameraTitle({ id }: { id: string }) {
  const camera = getCamera(id);
  return <SourceTitle site={camera?.site ?? ''} name={camera ? getCameraName(camera) : id} />;
}
