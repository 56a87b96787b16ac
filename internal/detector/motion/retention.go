package motion

import (
	"bytes"
	"image"
	"image/jpeg"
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
func (a *Analyzer) ImportPatch(patch Patch) { a.importPatch(patch, true) }

func (a *Analyzer) importPatch(patch Patch, selectsObjects bool) {
	background, bounds := &a.model.background, image.Rect(patch.Bounds[0], patch.Bounds[1], patch.Bounds[2], patch.Bounds[3])
	if bounds.Empty() || !bounds.In(background.getBounds()) || len(patch.Colors) != bytesPerColor*getArea(bounds) {
		return
	}
	isWhole := bounds == background.getBounds()
	if isWhole && a.hasImportedPatch {
		return // Its analyzer can be new too, with a still person in its background whom the earlier patch has removed.
	}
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
	if 3*matchCount < 2*comparedCount {
		return
	}
	a.hasImportedPatch = true
	areas := []image.Rectangle{bounds}
	if isWhole && selectsObjects {
		areas = findObjectAreas(background, &imported)
	}
	for _, area := range areas {
		for y := area.Min.Y; y < area.Max.Y; y++ {
			copy(background.getRow(y)[area.Min.X:area.Max.X], imported.getRow(y - bounds.Min.Y)[area.Min.X-bounds.Min.X:])
		}
	}
}

// findObjectAreas returns the surroundings of the differences between two backgrounds that are upright or large.
func findObjectAreas(own, imported *grid[color]) (areas []image.Rectangle) {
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
	for _, found := range mergeFragments(extractComponents(&m.foreground), int(maxPersonArea*float64(len(own.cells)))) {
		if bounds := found.bounds; 2*bounds.Dy() >= 3*bounds.Dx() || len(found.cells) >= minLargeCellCount {
			areas = append(areas, bounds.Inset(-joinDistance-bounds.Dy()/10).Intersect(own.getBounds()))
		}
	}
	return areas
}

// ExportBackground returns the whole background as a JPEG image of one pixel per cell, or nil before the first picture.
func (a *Analyzer) ExportBackground() []byte {
	const quality = 85 // Its errors are below minContrast, except at edges, where the neighbors explain them.
	background := &a.model.background
	if len(background.cells) == 0 {
		return nil
	}
	colors, planes := makePatch(background, background.getBounds()).Colors,
		image.NewYCbCr(background.getBounds(), image.YCbCrSubsampleRatio444)
	for index := range background.cells {
		levels := colors[index*bytesPerColor:]
		planes.Y[index], planes.Cb[index], planes.Cr[index] = levels[0], levels[1], levels[2]
	}
	var output bytes.Buffer
	_ = jpeg.Encode(&output, planes, &jpeg.Options{Quality: quality}) // It fails only for a side above 65,535 pixels.
	return output.Bytes()
}

// ImportBackground is ImportPatch for a result of ExportBackground. It uses every cell, since no patch of a resting object
// comes with it.
func (a *Analyzer) ImportBackground(data []byte) {
	decoded, _ := jpeg.Decode(bytes.NewReader(data))
	planes, isColor := decoded.(*image.YCbCr)
	if !isColor || planes.Rect != a.model.background.getBounds() {
		return
	}
	patch := Patch{Bounds: [4]int{0, 0, planes.Rect.Dx(), planes.Rect.Dy()}}
	for index := range a.model.background.cells {
		point := a.model.background.getPoint(index)
		levels := planes.YCbCrAt(point.X, point.Y)
		patch.Colors = append(patch.Colors, levels.Y, levels.Cb, levels.Cr)
	}
	a.importPatch(patch, false)
}
