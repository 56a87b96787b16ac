import './search.css';
import { BoxDrawing, positionRegion } from '../ui/BoxDrawing';
import { searchedCamera, WHOLE_PICTURE } from './region';

/** The surface over the video on which the searched box is drawn. */
export function RegionOverlay({ camera }: { camera: string }) {
  const searched = searchedCamera.value;
  if (searched?.id !== camera) return null;
  return (
    <BoxDrawing
      className="region-overlay"
      onDraw={(region) => (searchedCamera.value = { id: camera, region })}
      renderBoxes={(region = searched.region) => region !== WHOLE_PICTURE && <div style={positionRegion(region)} />}
    />
  );
}
