package motion

import (
	"image"
	"slices"
)

// retainObject takes an object in a zone. In a disarmed zone its entry is still to be reported, so its time at rest does
// not count. In an armed one it must become background, or a person on top of it is compared with the floor that it hides.
func (a *Analyzer) retainObject(found *component, isArmed bool) {
	m := &a.model
	if 2*m.countStillCells(found, 1) > len(found.cells) {
		a.restingBounds = append(a.restingBounds, found.bounds)
	}
	if isArmed {
		return
	}
	for _, cell := range found.cells {
		count := &m.stillCounts.cells[m.changed.getIndex(cell)]
		*count = min(*count, staticStillCount)
	}
}

// Patch is the background behind an object at rest. An analyzer that starts while the object is there needs it to
// find the object.
type Patch struct {
	Bounds [4]int `cbor:"1,keyasint"` // left, top, right and bottom, in cells
	Colors []byte `cbor:"2,keyasint"` // Y, Cb and Cr of each cell in row-major order
}

const bytesPerColor = 3

// ExportPatches returns a patch for each object at rest in a zone, up to the area of one picture. A moving object can be
// anywhere in the other analyzer's first picture, so it adds a patch of the whole background.
func (a *Analyzer) ExportPatches() (patches []Patch) {
	background, cellCount := &a.model.background, 0
	if a.hasMovingDetection {
		patches = append(patches, makePatch(background, background.getBounds()))
	}
	for _, bounds := range a.restingBounds {
		bounds = bounds.Inset(-joinDistance).Intersect(background.getBounds())
		if cellCount+getArea(bounds) <= len(background.cells) {
			cellCount += getArea(bounds)
			patches = append(patches, makePatch(background, bounds))
		}
	}
	return patches
}

func makePatch(background *grid[color], bounds image.Rectangle) Patch {
	patch := Patch{Bounds: [4]int{bounds.Min.X, bounds.Min.Y, bounds.Max.X, bounds.Max.Y}}
	for y := bounds.Min.Y; y < bounds.Max.Y; y++ {
		for _, cell := range background.getRow(y)[bounds.Min.X:bounds.Max.X] {
			patch.Colors = append(patch.Colors,
				byte(cell.luma/levelScale), byte(cell.blue/levelScale+128), byte(cell.red/levelScale+128))
		}
	}
	return patch
}

// ImportPatch replaces a part of the background, unless the patch is of another view. That is judged by all cells of a
// whole background, and otherwise by the patch's border, without the frame's edge, which the object can touch.
// A whole background is used only behind objects. Elsewhere this analyzer's own is newer: the other one has learned nothing
// under a person who stood there while the camera drifted.
func (a *Analyzer) ImportPatch(patch Patch) {
	background := &a.model.background
	imported, bounds, isSameView := a.decodePatch(patch)
	isWhole := bounds == background.getBounds()
	if !isSameView || isWhole && a.hasImportedPatch {
		return // The other analyzer can be new too, with a still person in its background whom an earlier patch has removed.
	}
	a.hasImportedPatch = true
	areas := []image.Rectangle{bounds}
	if isWhole {
		areas = nil
		for _, found := range listDifferences(background, &imported) {
			if isUprightOrLarge(&found) {
				areas = append(areas, getSurroundings(&found, background))
			}
		}
	}
	for _, area := range areas {
		for y := area.Min.Y; y < area.Max.Y; y++ {
			copy(background.getRow(y)[area.Min.X:area.Max.X], imported.getRow(y - bounds.Min.Y)[area.Min.X-bounds.Min.X:])
		}
	}
	a.importedAreas = append(a.importedAreas, areas...)
}

func (a *Analyzer) decodePatch(patch Patch) (imported grid[color], bounds image.Rectangle, isSameView bool) {
	background, bounds := &a.model.background, image.Rect(patch.Bounds[0], patch.Bounds[1], patch.Bounds[2], patch.Bounds[3])
	if bounds.Empty() || !bounds.In(background.getBounds()) || len(patch.Colors) != bytesPerColor*getArea(bounds) {
		return imported, bounds, false
	}
	isWhole := bounds == background.getBounds()
	imported, comparedCount, matchCount := grid[color]{size: bounds.Size()}, 0, 0
	for levels := range slices.Chunk(patch.Colors, bytesPerColor) {
		cell := color{int16(levels[0]) * levelScale, (int16(levels[1]) - 128) * levelScale, (int16(levels[2]) - 128) * levelScale}
		point := imported.getPoint(len(imported.cells)).Add(bounds.Min)
		if isWhole || !point.In(bounds.Inset(1)) && point.In(background.getBounds().Inset(1)) {
			comparedCount++
			if cell.computeDistance(background.cells[background.getIndex(point)]) <= maxContrast*levelScale {
				matchCount++
			}
		}
		imported.cells = append(imported.cells, cell)
	}
	return imported, bounds, 3*matchCount >= 2*comparedCount
}

func listDifferences(own, imported *grid[color]) []component {
	m := backgroundModel{
		background: *imported, current: *own, changed: newGrid[uint8](own.size), foreground: newGrid[uint8](own.size),
		threshold: minContrast * levelScale,
	}
	m.lighting.update(lighting{gain: 1})
	for index, cell := range own.cells {
		if cell.computeDistance(imported.cells[index]) > m.threshold && !m.isExplainedByNeighbors(index) {
			m.changed.cells[index] = 1
		}
	}
	m.removeNoise()
	return mergeFragments(extractComponents(&m.foreground), int(maxPersonArea*float64(len(own.cells))))
}

func getSurroundings(found *component, background *grid[color]) image.Rectangle {
	return found.bounds.Inset(-joinDistance - found.bounds.Dy()/10).Intersect(background.getBounds())
}

func isUprightOrLarge(found *component) bool {
	return 2*found.bounds.Dy() >= 3*found.bounds.Dx() || len(found.cells) >= minLargeCellCount
}
