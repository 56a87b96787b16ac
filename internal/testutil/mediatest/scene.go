package mediatest

import (
	"bytes"
	"image"
	"math/rand/v2"

	"github.com/faircam/faircam/internal/detector"
)

// Scene describes a 640x360 picture of textured tiles. The zero value is the empty scene.
type Scene struct {
	Shift   image.Point       // of the tiles, as when the camera moves
	Seed    int               // selects another view
	Objects []image.Rectangle // dark
	// Light maps the luma of each pixel, or is nil.
	Light          func(point image.Point, luma float64) float64
	NoiseAmplitude float64 // uniform, in luma levels each way
}

// Render draws the scene with noise from random.
func (s Scene) Render(random *rand.Rand) detector.Picture {
	size := image.Pt(640, 360)
	picture := detector.Picture{Size: size, Data: bytes.Repeat([]byte{128}, detector.ComputeDataSize(size))}
	for index := range size.X * size.Y {
		point := image.Pt(index%size.X, index/size.X)
		x, y := point.X-s.Shift.X+1000+s.Seed*17, point.Y-s.Shift.Y+1000+s.Seed*29
		tile := (x/50*(37+s.Seed) + y/70*53) % 110
		luma := float64(90 + tile + (x/6*7+y/6*3)%5*(tile%3)*4)
		for _, object := range s.Objects {
			if point.In(object) {
				luma = 40
			}
		}
		if s.Light != nil {
			luma = s.Light(point, luma)
		}
		if s.NoiseAmplitude > 0 {
			luma += s.NoiseAmplitude * (2*random.Float64() - 1)
		}
		picture.Data[index] = byte(min(max(luma, 16), 235))
	}
	return picture
}
