import type { ApiDocument } from '../api/types';
import { formatIdentifier } from '../lib/format';

/** The audit log's actions are the API's operation IDs. These are the ones whose ID does not read well. */
const ACTION_LABELS: Record<string, string> = {
  put_camera: 'Save camera',
  put_cameras: 'Import cameras',
  import_cameras: 'Import cameras in the console',
  annotate_alert: 'Add a note to an alert',
  view_keyframe: 'View recording in reverse or fast',
  export_masked: 'Export masked evidence',
  export_masked_zip: 'Export masked evidence as a plain download',
  put_user: 'Save user',
  put_group: 'Save group',
  put_site: 'Save site',
  put_output: 'Save output',
  put_layout: 'Save layout',
  probe_spec: 'Probe unsaved camera',
  discover_devices: 'Discover devices',
  read_hls_segment: 'Download recording for playback',
  export_video: 'Export MP4 only',
  export_evidence: 'Export signed manifest',
  export_evidence_zip: 'Export signed evidence',
  export_case: 'Export signed evidence of several cameras',
  read_segment: 'Download segment',
  view_activity: 'Search recorded video',
  view_snapshot: 'View alert snapshot',
  view_snapshot_frame: 'View alert thumbnail',
};

export const formatAction = (action: string) => ACTION_LABELS[action] ?? formatIdentifier(action);

/** Returns the operations that change something or show video, ordered by label. */
export function listAuditedActions({ paths }: ApiDocument): string[] {
  return Object.values(paths)
    .flatMap((operations) => Object.entries(operations))
    .filter(
      ([method, { operationId }]) =>
        method !== 'get' || /^(view|export)_/.test(operationId) || operationId in ACTION_LABELS,
    )
    .map(([, { operationId }]) => operationId)
    .sort((first, second) => formatAction(first).localeCompare(formatAction(second)));
}
