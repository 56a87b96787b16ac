import { formatQuantity } from '../lib/format';
import { getCameraTitle } from '../state/directory';
import { Checkbox } from '../ui/fields';
import { ErrorMessage } from '../ui/indicators';

/** The gateway's limit for one hold or export request. */
export const MAX_CASE_CAMERA_COUNT = 64;

export function describeCameras([first, ...others]: string[]): string {
  return first && others.length === 0 ? getCameraTitle(first) : formatQuantity(first ? others.length + 1 : 0, 'camera');
}

interface CameraChoiceProps {
  cameras: string[];
  selected: string[];
  onChange: (selected: string[]) => void;
}

export function CameraChoice({ cameras, selected, onChange }: CameraChoiceProps) {
  if (cameras.length < 2) return null;
  return (
    <>
      <div class="choice-list camera-choice" role="group" aria-label="Cameras of the case">
        {cameras.map((id) => (
          <Checkbox
            key={id}
            label={getCameraTitle(id)}
            value={selected.includes(id)}
            onChange={(isSelected) =>
              onChange(cameras.filter((other) => (other === id ? isSelected : selected.includes(other))))
            }
          />
        ))}
      </div>
      {selected.length > MAX_CASE_CAMERA_COUNT && (
        <ErrorMessage
          error={`${selected.length} cameras are selected: select at most ${MAX_CASE_CAMERA_COUNT} at a time.`}
        />
      )}
    </>
  );
}
