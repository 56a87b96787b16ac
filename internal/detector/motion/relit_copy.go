package motion

import (
	"image"
	"math"
	"slices"
)

// importRelitBackground takes a copy whose colors differ from the background's. If it has the same view under other lighting,
// it replaces the cells behind objects other than trains. The fitted lighting is inexact, so the other cells keep this analyzer's colors.
func (a *Analyzer) importRelitBackground(imported *grid[color]) {
	const maxObjectCorrelation = 0.5 // Lighting that the fit does not explain keeps the edges in place.
	background := &a.model.background
	if computeTextureCorrelation(background, imported, background.getBounds()) <= minTextureCorrelation {
		return
	}
	relit := grid[color]{imported.size, slices.Clone(imported.cells)}
	relightColors(relit.cells, background.cells)
	m, changedCount := compareWithCopy(background, relit)
	if 3*changedCount > len(background.cells) {
		return
	}
	// relightColors gives a departed object of a rare color that of the floor, so only imported has a ghost's outline.
	original, _ := compareWithCopy(background, *imported)
	ghosts := slices.DeleteFunc(extractComponents(&original.foreground), func(found component) bool {
		return len(found.cells) < minFragmentCellCount || !original.measureOutline(&found).isGhost()
	})
	maxPersonCellCount := int(maxPersonArea * float64(len(background.cells)))
	for _, found := range mergeFragments(m.findObjects(minFragmentCellCount), maxPersonCellCount) {
		isGhost := slices.ContainsFunc(ghosts, func(ghost component) bool {
			return 2*getArea(ghost.bounds.Intersect(found.bounds)) > getArea(found.bounds)
		})
		if isGhost || found.isTrainSized(maxPersonCellCount) || computeTextureCorrelation(background, imported, found.bounds.Inset(-1)) > maxObjectCorrelation {
			continue
		}
		area := found.bounds.Inset(-joinDistance).Intersect(background.getBounds())
		for offset := range getArea(area) {
			point := area.Min.Add(image.Pt(offset%area.Dx(), offset/area.Dx()))
			if index := background.getIndex(point); !slices.ContainsFunc(a.importedAreas, point.In) {
				background.cells[index], a.hasImportedPatch = m.getExpected(index), true
			}
		}
	}
}

// compareWithCopy returns a model that has copied as its background and has seen own as a still picture.
func compareWithCopy(own *grid[color], copied grid[color]) (m *backgroundModel, changedCount int) {
	copied.cells = slices.Clone(copied.cells)
	m = &backgroundModel{
		background: copied, current: *own, previous: *own, stillCounts: newGrid[uint16](own.size),
		changed: newGrid[uint8](own.size), foreground: newGrid[uint8](own.size), covered: newGrid[uint8](own.size),
	}
	changedCount = m.compareCells()
	m.removeNoise()
	return m, changedCount
}

// computeTextureCorrelation returns the correlation of the luma gradients within area of two grids of one size, or 0 if one is uniform.
func computeTextureCorrelation(first, second *grid[color], area image.Rectangle) float64 {
	var product, firstEnergy, secondEnergy float64
	area = area.Intersect(first.getBounds().Inset(1))
	for offset := range getArea(area) {
		index := first.getIndex(area.Min.Add(image.Pt(offset%area.Dx(), offset/area.Dx())))
		a, b := computeGradient(first, index), computeGradient(second, index)
		product += float64(a.x*b.x + a.y*b.y)
		firstEnergy, secondEnergy = firstEnergy+float64(a.x*a.x+a.y*a.y), secondEnergy+float64(b.x*b.x+b.y*b.y)
	}
	return product / max(math.Sqrt(firstEnergy*secondEnergy), 1)
}

// relightColors gives each cell of colors the median of target over all cells with a similar value, separately for luma, blue
// and red. Unlike one gain, that also covers a tone curve, clipping, white balance and a switch to gray.
func relightColors(colors, target []color) {
	const binWidth = 4 * levelScale
	for _, getChannel := range []func(*color) *int16{
		func(c *color) *int16 { return &c.luma }, func(c *color) *int16 { return &c.blue }, func(c *color) *int16 { return &c.red },
	} {
		indexesByBin := map[int16][]int{}
		for index := range colors {
			bin := *getChannel(&colors[index]) / binWidth
			indexesByBin[bin] = append(indexesByBin[bin], index)
		}
		for _, indexes := range indexesByBin {
			values := make([]int16, len(indexes))
			for position, index := range indexes {
				values[position] = *getChannel(&target[index])
			}
			slices.Sort(values)
			for _, index := range indexes {
				*getChannel(&colors[index]) = values[len(values)/2]
			}
		}
	}
}
