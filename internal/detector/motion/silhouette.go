package motion

import (
	"image"
	"slices"

	"github.com/faircam/faircam/internal/detector"
)

// Silhouette describes an absorbed object to another analyzer, whose background shows the object too.
type Silhouette struct {
	Left           int      `cbor:"1,keyasint"`           // in cells
	Spans          [][2]int `cbor:"2,keyasint"`           // the top and bottom of each column
	MeanColor      [3]int16 `cbor:"3,keyasint"`           // Y, Cb and Cr as in a color
	ArmedCount     int      `cbor:"4,keyasint,omitempty"` // see absorbedObject
	RemainingCount int      `cbor:"5,keyasint,omitempty"`
}

// ExportAbsorbedObjects returns the objects that have become background and alert at a re-arming.
func (a *Analyzer) ExportAbsorbedObjects() (silhouettes []Silhouette) {
	for _, object := range a.absorbedObjects {
		mean := computeMeanColor(object.colors)
		silhouette := Silhouette{
			Left: object.bounds.Min.X, MeanColor: [3]int16{mean.luma, mean.blue, mean.red},
			ArmedCount: object.armedCount, RemainingCount: object.remainingCount,
		}
		for _, column := range object.computeSpans() {
			silhouette.Spans = append(silhouette.Spans, [2]int{column.top, column.bottom})
		}
		silhouettes = append(silhouettes, silhouette)
	}
	return silhouettes
}

// ImportAbsorbedObjects adds the objects that the background shows, unless another analyzer has supplied them already. Call it
// after the patches or the background of the same analyzer.
func (a *Analyzer) ImportAbsorbedObjects(silhouettes []Silhouette) {
	background, earlierObjects := &a.model.background, a.absorbedObjects
	for _, silhouette := range silhouettes {
		var found component
		for offset, column := range silhouette.Spans {
			for y := max(column[0], 0); y < min(column[1], background.size.Y); y++ {
				if cell := image.Pt(silhouette.Left+offset, y); cell.In(background.getBounds()) {
					found.addCell(cell)
				}
			}
		}
		object, mean := newStaticObject(found, background), silhouette.MeanColor
		isVisible := len(found.cells) > 0 &&
			computeMeanColor(object.colors).computeDistance(color{mean[0], mean[1], mean[2]}) <= maxContrast*levelScale
		isKnown := slices.ContainsFunc(earlierObjects, func(other absorbedObject) bool {
			return 2*getArea(other.bounds.Intersect(found.bounds)) > getArea(other.bounds.Union(found.bounds))
		})
		if isVisible && !isKnown && len(a.absorbedObjects) < detector.MaxDetections {
			a.absorbedObjects = append(a.absorbedObjects, absorbedObject{object, silhouette.ArmedCount, silhouette.RemainingCount})
			a.model.hasCurrentCopy = false
		}
	}
}

func computeMeanColor(colors []color) color {
	var luma, blue, red int
	for _, cell := range colors {
		luma, blue, red = luma+int(cell.luma), blue+int(cell.blue), red+int(cell.red)
	}
	count := max(len(colors), 1)
	return color{int16(luma / count), int16(blue / count), int16(red / count)}
}
