import type { CameraSpec, Zone } from '../api/types';
import { SelectField, TextField } from '../ui/fields';

type Detection = NonNullable<CameraSpec['detection']>;

/** The fields as they are typed. Empty text is a detector's default. */
export interface DetectionDraft {
  minArea: string;
  maxArea: string;
  minConfidence: string;
  dwell: string;
  classes: string;
  rotation: number;
  ignoreRegions: string;
}

const PERCENT = 100;
const MILLISECONDS_PER_SECOND = 1000;
const MAX_DWELL_SECONDS = 60;
const ROTATIONS = [0, 90, 180, 270];
const REGION_EXAMPLE = '[[[0,0],[0.3,0],[0.3,0.1],[0,0.1]]]';

const formatNumber = (value: number) => String(Number(value.toFixed(4)) || '');

export function createDetectionDraft(detection: Detection = {}): DetectionDraft {
  return {
    minArea: formatNumber((detection.min_object_area ?? 0) * PERCENT),
    maxArea: formatNumber((detection.max_object_area ?? 0) * PERCENT),
    minConfidence: formatNumber((detection.min_confidence ?? 0) * PERCENT),
    dwell: formatNumber((detection.dwell_ms ?? 0) / MILLISECONDS_PER_SECOND),
    classes: detection.classes?.join(', ') ?? '',
    rotation: detection.rotation ?? 0,
    ignoreRegions: detection.ignore_regions?.length ? JSON.stringify(detection.ignore_regions) : '',
  };
}

function parseNumber(label: string, text: string, maximum: number, unit: string): number {
  if (!(Number(text) >= 0 && Number(text) <= maximum))
    throw new Error(`${label}: ${text}${unit} is invalid: enter 0 to ${maximum}.`);
  return Number(text);
}

function parseClasses(text: string): number[] {
  const items = text.split(/[\s,;]+/).filter(Boolean);
  if (!items.every((item) => /^\d+$/.test(item)))
    throw new Error(`Classes: "${text}" is invalid: enter class indexes, such as 0, 2.`);
  return items.map(Number);
}

/** The gateway checks the polygons. */
function parseRegions(text: string): Zone[] {
  try {
    return JSON.parse(text.trim() || '[]') as Zone[];
  } catch {
    throw new Error(`Ignored regions: enter a JSON list of polygons, such as ${REGION_EXAMPLE}.`);
  }
}

/** Throws an error that names an invalid field. */
export function parseDetectionDraft(draft: DetectionDraft): Detection {
  return {
    min_object_area: parseNumber('Smallest object', draft.minArea, PERCENT, '%') / PERCENT,
    max_object_area: parseNumber('Largest object', draft.maxArea, PERCENT, '%') / PERCENT,
    min_confidence: parseNumber('Lowest confidence', draft.minConfidence, PERCENT, '%') / PERCENT,
    dwell_ms: Math.round(
      parseNumber('Time in the zone', draft.dwell, MAX_DWELL_SECONDS, ' s') * MILLISECONDS_PER_SECOND,
    ),
    classes: parseClasses(draft.classes),
    rotation: draft.rotation,
    ignore_regions: parseRegions(draft.ignoreRegions),
  };
}

interface Props {
  draft: DetectionDraft;
  onChange: (draft: DetectionDraft) => void;
}

export function DetectionFields({ draft, onChange }: Props) {
  const bindText = (name: Exclude<keyof DetectionDraft, 'rotation'>) => ({
    value: draft[name],
    onChange: (value: string) => onChange({ ...draft, [name]: value }),
  });
  return (
    <>
      <div class="columns">
        <TextField
          label="Smallest object (% of the picture)"
          type="number"
          placeholder="Default"
          {...bindText('minArea')}
        />
        <TextField
          label="Largest object (% of the picture)"
          type="number"
          placeholder="No limit"
          hint="A larger one, such as a train, raises no alert."
          {...bindText('maxArea')}
        />
      </div>
      <div class="columns">
        <TextField label="Time in the zone (s)" type="number" placeholder="Default" {...bindText('dwell')} />
        <TextField label="Lowest confidence (%)" type="number" placeholder="Default" {...bindText('minConfidence')} />
        <TextField label="Classes" placeholder="Person" {...bindText('classes')} />
      </div>
      <div class="columns">
        <SelectField
          label="Picture is turned by"
          options={ROTATIONS}
          formatOption={(degrees) => (degrees ? `${degrees}° clockwise` : 'Not turned')}
          value={draft.rotation}
          onChange={(rotation) => onChange({ ...draft, rotation })}
        />
        <TextField
          label="Ignored regions"
          placeholder={REGION_EXAMPLE}
          hint="Polygons of [x, y] in 0..1, such as around a clock."
          {...bindText('ignoreRegions')}
        />
      </div>
    </>
  );
}
