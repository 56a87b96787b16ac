package cluster

// Rotation is the clockwise angle in degrees by which a camera's picture is turned from upright: 0, 90, 180 or 270.
type Rotation int

const quarterTurn, fullTurn Rotation = 90, 360

// IsValid reports whether r is one of the four angles.
func (r Rotation) IsValid() bool { return r >= 0 && r < fullTurn && r%quarterTurn == 0 }

// Invert returns the rotation that makes the picture upright.
func (r Rotation) Invert() Rotation { return (fullTurn - r) % fullTurn }

// RotatePoint returns where a point in 0..1 is after the picture has been turned by r.
func (r Rotation) RotatePoint(point [2]float64) [2]float64 {
	for range r / quarterTurn {
		point = [2]float64{1 - point[1], point[0]}
	}
	return point
}

// RotateBox is RotatePoint for x, y, width and height.
func (r Rotation) RotateBox(box [4]float64) [4]float64 {
	for range r / quarterTurn {
		box = [4]float64{max(1-box[1]-box[3], 0), box[0], box[3], box[2]}
	}
	return box
}

// RotateZones is RotatePoint for polygons, which it does not modify.
func (r Rotation) RotateZones(zones []Zone) (rotated []Zone) {
	for _, zone := range zones {
		points := make(Zone, len(zone))
		for index, point := range zone {
			points[index] = r.RotatePoint(point)
		}
		rotated = append(rotated, points)
	}
	return rotated
}

// GetFootPosition returns where the feet of an object in the turned picture are.
func (r Rotation) GetFootPosition(box [4]float64) [2]float64 {
	return r.RotatePoint(GetFootPosition(r.Invert().RotateBox(box)))
}
