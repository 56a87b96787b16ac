package motion

import (
	"image"
	"slices"
)

// retainObject keeps an object in a zone out of the background. In a disarmed zone its entry is still to be reported,
// so its time at rest does not count. In an armed one it remains until releaseObject.
func (a *Analyzer) retainObject(found *component, isArmed bool) {
	m, maxCount := &a.model, uint16(staticStillCount)
	if 2*m.countStillCells(found, 1) > len(found.cells) {
		a.restingBounds = append(a.restingBounds, found.bounds)
	}
	if isArmed && !found.isStatic {
		return
	} else if isArmed {
		maxCount = maxStillCount - 1
	}
	for _, cell := range found.cells {
		count := &m.stillCounts.cells[m.changed.getIndex(cell)]
		*count = min(*count, maxCount)
	}
}

// releaseObject takes an object that is no longer static. One that had rested for maxStillCount pictures becomes
// background if it is covered or lit differently, and remains an object if it has moved.
func (m *backgroundModel) releaseObject(object *staticObject) {
	if !object.isExpired || m.hasMoved(object) {
		return
	}
	for position, index := range object.indexes {
		if m.stillCounts.cells[index] >= staticStillCount {
			m.absorbCell(index)
			m.changed.cells[index] = 0
		} else {
			m.background.cells[index] = m.lighting.revert(object.colors[position])
		}
	}
}

// Patch is the background behind an object at rest. An analyzer that starts while the object is there needs it to
// find the object.
type Patch struct {
	Bounds [4]int `cbor:"1,keyasint"` // left, top, right and bottom, in cells
	Colors []byte `cbor:"2,keyasint"` // Y, Cb and Cr of each cell in row-major order
}

const bytesPerColor = 3

// ExportPatches returns a patch for each object at rest in a zone, up to the area of one picture.
func (a *Analyzer) ExportPatches() (patches []Patch) {
	background, cellCount := &a.model.background, 0
	for _, bounds := range a.restingBounds {
		bounds = bounds.Inset(-joinDistance).Intersect(background.getBounds())
		if cellCount+getArea(bounds) > len(background.cells) {
			continue
		}
		cellCount += getArea(bounds)
		patch := Patch{Bounds: [4]int{bounds.Min.X, bounds.Min.Y, bounds.Max.X, bounds.Max.Y}}
		for y := bounds.Min.Y; y < bounds.Max.Y; y++ {
			for _, cell := range background.getRow(y)[bounds.Min.X:bounds.Max.X] {
				patch.Colors = append(patch.Colors,
					byte(cell.luma/levelScale), byte(cell.blue/levelScale+128), byte(cell.red/levelScale+128))
			}
		}
		patches = append(patches, patch)
	}
	return patches
}

// ImportPatch replaces a part of the background, unless the patch's border shows that it is of another view.
func (a *Analyzer) ImportPatch(patch Patch) {
	background, bounds := &a.model.background, image.Rect(patch.Bounds[0], patch.Bounds[1], patch.Bounds[2], patch.Bounds[3])
	if bounds.Empty() || !bounds.In(background.getBounds()) || len(patch.Colors) != bytesPerColor*getArea(bounds) {
		return
	}
	imported, borderCount, matchCount := grid[color]{size: bounds.Size()}, 0, 0
	for levels := range slices.Chunk(patch.Colors, bytesPerColor) {
		cell := color{int16(levels[0]) * levelScale, (int16(levels[1]) - 128) * levelScale, (int16(levels[2]) - 128) * levelScale}
		if point := imported.getPoint(len(imported.cells)).Add(bounds.Min); !point.In(bounds.Inset(1)) {
			borderCount++
			if cell.computeDistance(background.cells[background.getIndex(point)]) <= maxContrast*levelScale {
				matchCount++
			}
		}
		imported.cells = append(imported.cells, cell)
	}
	if 3*matchCount < 2*borderCount {
		return
	}
	for y := range bounds.Dy() {
		copy(background.getRow(bounds.Min.Y + y)[bounds.Min.X:], imported.getRow(y))
	}
}
