package motion

import (
	"bytes"
	"image"
	"image/jpeg"
	"slices"
)

// ExportBackground returns the whole background as a JPEG image of one pixel per cell, or nil before the first picture.
func (a *Analyzer) ExportBackground() []byte {
	const quality = 85 // Its errors are below minContrast, except at edges, where the neighbors explain them.
	background := &a.model.background
	if len(background.cells) == 0 {
		return nil
	}
	a.model.hasCurrentCopy = true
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

// IsCopyOutdated reports whether the last result of ExportBackground would mislead another analyzer: the camera has moved
// since, or someone in it has left, whose ghost would merge with a person beside it.
func (a *Analyzer) IsCopyOutdated() bool {
	return len(a.model.background.cells) > 0 && !a.model.hasCurrentCopy
}

// ImportBackground is ImportPatch for a result of ExportBackground. It uses every cell outside the areas of earlier
// patches, since no patch of a resting object comes with it.
func (a *Analyzer) ImportBackground(data []byte) {
	imported, isSameView := a.decodeBackground(data)
	if !isSameView {
		return
	}
	background := &a.model.background
	for index, cell := range imported.cells {
		if !slices.ContainsFunc(a.importedAreas, imported.getPoint(index).In) {
			background.cells[index] = cell
		}
	}
	a.hasImportedPatch = true
}

func (a *Analyzer) decodeBackground(data []byte) (imported grid[color], isSameView bool) {
	decoded, _ := jpeg.Decode(bytes.NewReader(data))
	planes, isColor := decoded.(*image.YCbCr)
	if !isColor || planes.Rect != a.model.background.getBounds() {
		return imported, false
	}
	patch := Patch{Bounds: [4]int{0, 0, planes.Rect.Dx(), planes.Rect.Dy()}}
	for index := range a.model.background.cells {
		point := a.model.background.getPoint(index)
		levels := planes.YCbCrAt(point.X, point.Y)
		patch.Colors = append(patch.Colors, levels.Y, levels.Cb, levels.Cr)
	}
	imported, _, isSameView = a.decodePatch(patch)
	return imported, isSameView
}
