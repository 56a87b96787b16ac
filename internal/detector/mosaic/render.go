package mosaic

import (
	"bytes"
	"image"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/detector"
)

const (
	// A crop's difference from the background is amplified until peakCount pixels differ by targetDifference luma levels.
	// Below minPeakDifference it is noise.
	peakCount                           = 30
	minPeakDifference, targetDifference = 8, 85
	// maxGain keeps noise from becoming texture.
	maxGain            = 3
	backgroundInterval = 2 * time.Second
)

// Background has three earlier pictures, oldest first, whose median shows no passer-by. They are immutable.
type Background struct {
	pictures [3]detector.Picture
	addedAt  clock.Time
}

// ObservePicture takes each picture of a camera.
func (b *Background) ObservePicture(captureTime clock.Time, picture detector.Picture) {
	if picture.Size != b.pictures[2].Size {
		*b = Background{}
	}
	if captureTime.Sub(b.addedAt).Abs() >= backgroundInterval {
		b.pictures = [3]detector.Picture{b.pictures[1], b.pictures[2], {Size: picture.Size, Data: bytes.Clone(picture.Data)}}
		b.addedAt = captureTime
	}
}

func getMedian(a, b, c byte) byte { return max(min(a, b), min(max(a, b), c)) }

// getRows returns a row of bounds in one plane of each picture.
func (b *Background) getRows(planeIndex, y int, bounds image.Rectangle) (first, second, third []byte) {
	var rows [3][]byte
	for index, picture := range b.pictures {
		plane, shift := picture.GetPlanes()[planeIndex], min(planeIndex, 1)
		rows[index] = plane.Data[y*plane.Size.X+bounds.Min.X>>shift:][:bounds.Dx()>>shift]
	}
	return rows[0], rows[1][:len(rows[0])], rows[2][:len(rows[0])]
}

// computeGain returns the factor that makes faint changes inside bounds stand out from the background. A strong difference
// anywhere in bounds limits it: where someone has stood for long and left, it would draw their negative.
func (b *Background) computeGain(picture detector.Picture, bounds image.Rectangle, changes []image.Rectangle) float64 {
	if b.computePeakGain(picture, bounds, changes) == 1 { // This is the common case, and reads few pixels.
		return 1
	}
	return b.computePeakGain(picture, bounds, []image.Rectangle{bounds})
}

func (b *Background) computePeakGain(picture detector.Picture, bounds image.Rectangle, regions []image.Rectangle) float64 {
	if b.pictures[0].Size != picture.Size {
		return 1
	}
	var histogram [targetDifference + 1]int
	for _, region := range regions {
		region = region.Intersect(bounds)
		for y := region.Min.Y; y < region.Max.Y && histogram[targetDifference] < peakCount; y++ {
			first, second, third := b.getRows(0, y, region)
			for x, level := range picture.Data[y*picture.Size.X+region.Min.X:][:len(first)] {
				difference := int(level) - int(getMedian(first[x], second[x], third[x]))
				histogram[min(max(difference, -difference), targetDifference)]++
			}
		}
	}
	for peak, count := targetDifference, 0; peak >= minPeakDifference; peak-- {
		if count += histogram[peak]; count >= peakCount {
			return min(targetDifference/float64(peak), maxGain)
		}
	}
	return 1
}

// amplifyDifference multiplies the difference between part, which is a copy of bounds, and the background.
func (b *Background) amplifyDifference(part detector.Picture, bounds image.Rectangle, gain float64) {
	factor := int(256 * gain)
	for planeIndex, plane := range part.GetPlanes() {
		for y := range plane.Size.Y {
			first, second, third := b.getRows(planeIndex, y+bounds.Min.Y>>min(planeIndex, 1), bounds)
			row := plane.Data[y*plane.Size.X:][:len(first)]
			for x, level := range row {
				median := int(getMedian(first[x], second[x], third[x]))
				row[x] = byte(min(max(median+(int(level)-median)*factor>>8, 0), 255))
			}
		}
	}
}

// stretchContrast spreads the luma over the video range, but for its darkest and brightest hundredth.
func stretchContrast(luma []byte) {
	const sampleStride, middleLevel, levelCount = 7, 126, 219
	var histogram [256]int
	for index := 0; index < len(luma); index += sampleStride {
		histogram[luma[index]]++
	}
	low, high, tailCount := 0, len(histogram)-1, len(luma)/sampleStride/100
	for count := histogram[low]; count <= tailCount; count += histogram[low] {
		low++
	}
	for count := histogram[high]; count <= tailCount; count += histogram[high] {
		high--
	}
	gain := min(max(levelCount/float64(max(high-low, 1)), 1), maxGain)
	var levels [256]byte
	for level := range levels {
		levels[level] = byte(min(max(middleLevel+gain*(float64(level)-float64(low+high)/2), 0), 255))
	}
	for index, level := range luma {
		luma[index] = levels[level]
	}
}

func copyArea(destination detector.Picture, to image.Point, source detector.Picture, from image.Rectangle) {
	targets := destination.GetPlanes()
	for index, plane := range source.GetPlanes() {
		target, shift := targets[index], min(index, 1)
		for y := range from.Dy() >> shift {
			row := plane.Data[(from.Min.Y>>shift+y)*plane.Size.X+from.Min.X>>shift:][:from.Dx()>>shift]
			copy(target.Data[(to.Y>>shift+y)*target.Size.X+to.X>>shift:], row)
		}
	}
}

func cutPicture(picture detector.Picture, bounds image.Rectangle) detector.Picture {
	part := detector.NewPicture(bounds.Size())
	copyArea(part, image.Point{}, picture, bounds)
	return part
}

// Render returns the model's input for the picture of which m was planned.
func (m *Mosaic) Render(picture detector.Picture) detector.Picture {
	output := detector.Picture{Size: m.size, Data: bytes.Repeat([]byte{128}, detector.ComputeDataSize(m.size))}
	for _, next := range m.crops {
		part := cutPicture(picture, next.source)
		if gain := m.background.computeGain(picture, next.source, m.changes); gain > 1 {
			m.background.amplifyDifference(part, next.source, gain)
		}
		if size := next.destination.Size(); size != part.Size {
			scaled := detector.NewPicture(size)
			part.ScaleInto(scaled)
			part = scaled
		}
		stretchContrast(part.GetPlanes()[0].Data)
		copyArea(output, next.destination.Min, part, image.Rectangle{Max: part.Size})
	}
	return output
}
