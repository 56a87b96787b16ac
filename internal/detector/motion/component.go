package motion

import (
	"bytes"
	"image"
	"slices"

	"github.com/faircam/faircam/internal/detector"
)

// Cells at most joinDistance apart belong to one component, since parts of an object can match the background.
const joinDistance = 2

// A part of a train that is lower than maxTrimHeight cells, such as a wheel or a lamp, is not a person in front of it.
const maxTrimHeight = 10

// component is a set of foreground cells.
type component struct {
	cells    []image.Point
	bounds   image.Rectangle
	isStatic bool
}

func (c *component) addCell(cell image.Point) {
	c.cells, c.bounds = append(c.cells, cell), c.bounds.Union(image.Rectangle{Min: cell, Max: cell.Add(image.Pt(1, 1))})
}

// extractComponents returns the connected components of mask, and clears it.
func extractComponents(mask *grid[uint8]) (components []component) {
	for start := 0; ; {
		offset := bytes.IndexByte(mask.cells[start:], 1)
		if offset < 0 {
			return components
		}
		start += offset
		var found component
		mask.cells[start] = 0
		found.addCell(mask.getPoint(start))
		for next := 0; next < len(found.cells); next++ {
			cell := found.cells[next]
			left, right := max(cell.X-joinDistance, 0), min(cell.X+joinDistance+1, mask.size.X)
			for y := max(cell.Y-joinDistance, 0); y < min(cell.Y+joinDistance+1, mask.size.Y); y++ {
				row := mask.getRow(y)[left:right]
				for x, isSet := range row {
					if isSet != 0 {
						row[x] = 0
						found.addCell(image.Pt(left+x, y))
					}
				}
			}
		}
		components = append(components, found)
	}
}

func (c *component) getBox(gridSize image.Point) detector.Box {
	width, height := float64(gridSize.X), float64(gridSize.Y)
	return detector.Box{
		float64(c.bounds.Min.X) / width, float64(c.bounds.Min.Y) / height,
		float64(c.bounds.Dx()) / width, float64(c.bounds.Dy()) / height,
	}
}

// span is the interval [top, bottom) of one column, which is empty for a column without cells.
type span struct{ top, bottom int }

// computeSpans returns the span of each column of c.bounds. They fill the holes of a large object.
func (c *component) computeSpans() []span {
	spans := slices.Repeat([]span{{c.bounds.Max.Y, c.bounds.Min.Y}}, c.bounds.Dx())
	for _, cell := range c.cells {
		column := &spans[cell.X-c.bounds.Min.X]
		column.top, column.bottom = min(column.top, cell.Y), max(column.bottom, cell.Y+1)
	}
	return spans
}

// overlapsSpans reports whether bounds has a cell of c's spans. Most of a slanted object's bounds has none.
func (c *component) overlapsSpans(spans []span, bounds image.Rectangle) bool {
	shared := bounds.Intersect(c.bounds)
	for x := shared.Min.X; x < shared.Max.X; x++ {
		if column := spans[x-c.bounds.Min.X]; max(column.top, shared.Min.Y) < min(column.bottom, shared.Max.Y) {
			return true
		}
	}
	return false
}

// isUpright reports whether c, which has the given spans, can be one person of at most maxCellCount cells.
func (c *component) isUpright(spans []span, maxCellCount int) bool {
	return len(c.cells) <= maxCellCount &&
		slices.ContainsFunc(spans, func(column span) bool { return c.bounds.Dx() < 2*(column.bottom-column.top) })
}

func (c *component) computeFilledArea() (cellCount int) {
	for _, column := range c.computeSpans() {
		cellCount += max(column.bottom-column.top, 0)
	}
	return cellCount
}

// isLine reports whether the component is long and thin, as the edge of a shadow is.
func (c *component) isLine() bool {
	// An upright line is measured by its bounds, and a slanted one, which must be longer, by its cells.
	const maxThickness, minUprightLength, minSlantedLength = 4, 16, 40
	length, thickness := max(c.bounds.Dx(), c.bounds.Dy()), min(c.bounds.Dx(), c.bounds.Dy())
	return length >= minUprightLength && thickness < maxThickness ||
		length >= minSlantedLength && len(c.cells) <= maxThickness*length
}

func getArea(bounds image.Rectangle) int { return bounds.Dx() * bounds.Dy() }

// mergeFragments joins each component to a larger one that surrounds it, or that it continues upward or
// downward, as legs do a torso across a belt that matches the background. An object above maxCellCount takes
// only what it surrounds and its trim, so that a person beside a train stays separate.
func mergeFragments(components []component, maxCellCount int) (merged []component) {
	slices.SortStableFunc(components, func(a, b component) int { return len(b.cells) - len(a.cells) })
	var spans [][]span
	for _, fragment := range components[:min(len(components), detector.MaxDetections)] {
		center, index := fragment.bounds.Min.Add(fragment.bounds.Max).Div(2), 0
		for ; index < len(merged); index++ {
			bounds := merged[index].bounds
			if center.X < bounds.Min.X || center.X >= bounds.Max.X {
				continue
			}
			column := spans[index][center.X-bounds.Min.X]
			isLimb := merged[index].isUpright(spans[index], maxCellCount) &&
				merged[index].overlapsSpans(spans[index], fragment.bounds.Inset(-bounds.Dy()/10-1))
			isTrim := len(merged[index].cells) > maxCellCount && fragment.bounds.Dy() < maxTrimHeight &&
				max(fragment.bounds.Min.Y-column.bottom, column.top-fragment.bounds.Max.Y) < maxTrimHeight
			if column.top <= center.Y && center.Y < column.bottom || isLimb || isTrim {
				break
			}
		}
		if index == len(merged) {
			merged, spans = append(merged, fragment), append(spans, nil)
		} else {
			merged[index].cells = append(merged[index].cells, fragment.cells...)
			merged[index].bounds = merged[index].bounds.Union(fragment.bounds)
		}
		spans[index] = merged[index].computeSpans()
	}
	return merged
}

// findProtrusions returns the narrow parts that extend below the lower edge of a large component: the legs of
// people who stand in front of a train. They are what a morphological opening of that edge removes.
func (c *component) findProtrusions(gridSize image.Point) (protrusions []component) {
	spans, radius := c.computeSpans(), gridSize.X/12
	filterBottoms := func(bottoms []int, choose func([]int) int) (filtered []int) {
		for x := range bottoms {
			filtered = append(filtered, choose(bottoms[max(x-radius, 0):min(x+radius+1, len(bottoms))]))
		}
		return filtered
	}
	var bottoms []int
	for _, column := range spans {
		bottoms = append(bottoms, column.bottom)
	}
	var current component
	for x, edge := range append(filterBottoms(filterBottoms(bottoms, slices.Min), slices.Max), gridSize.Y) {
		if x < len(bottoms) && bottoms[x]-edge >= maxTrimHeight {
			for y := edge; y < bottoms[x]; y++ {
				current.addCell(image.Pt(c.bounds.Min.X+x, y))
			}
		} else if len(current.cells) > 0 {
			// At an end of the component, a slanted edge looks the same.
			if current.bounds.Min.X > c.bounds.Min.X && current.bounds.Max.X < c.bounds.Max.X {
				protrusions = append(protrusions, current)
			}
			current = component{}
		}
	}
	return protrusions
}
