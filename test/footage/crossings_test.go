package footage

import (
	"bytes"
	"image"
	"io"
	"math"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

// A clip of crossings shows one real person at a time on the empty campus, so its labels are exact. It has each height in
// pixels at each speed in heights a second.
var crossingHeights, crossingSpeeds = []float64{20, 32, 60}, []float64{0.1, 0.8, 3}

const (
	crossingDuration, crossingVisibility = 8.0, 7.0 // seconds
	stripWidth                           = 64       // of the zone, in pixels
	rgbFrameSize                         = 3 * clipWidth * clipHeight
)

// crossings describes one clip.
type crossings struct {
	personIndex int
	opacity     float64
	entryPoint  image.Point // where the feet enter the zone, from the left
}

func (c crossings) getZone() api.Zone {
	x, y := float64(c.entryPoint.X), float64(c.entryPoint.Y)
	return makeRectangle(x/clipWidth, (y-40)/clipHeight, (x+stripWidth)/clipWidth, (y+24)/clipHeight)
}

// getBox returns the person's box, which is empty between two crossings, and the distance walked in heights.
func (c crossings) getBox(time float64) (box detector.Box, distance float64) {
	index := int(time / crossingDuration)
	time -= float64(index) * crossingDuration
	if time >= crossingVisibility {
		return box, 0
	}
	height, speed := crossingHeights[index/len(crossingSpeeds)], crossingSpeeds[index%len(crossingSpeeds)]
	entryTime := 3 + rand.New(rand.NewPCG(uint64(index), uint64(float64(c.personIndex*10)+c.opacity*5))).Float64()
	x := float64(c.entryPoint.X) + (time-entryTime)*speed*height
	return detector.Box{
		(x - 0.2*height) / clipWidth, (float64(c.entryPoint.Y) - height) / clipHeight, 0.4 * height / clipWidth, height / clipHeight,
	}, time * speed
}

func (crossings) getDuration() float64 {
	return crossingDuration * float64(len(crossingHeights)*len(crossingSpeeds))
}

func (c crossings) listTracks() []track {
	var positions track
	for time := 0.0; time < c.getDuration(); time += 0.04 {
		if box, _ := c.getBox(time); box.GetArea() > 0 {
			positions = append(positions, position{time, box})
		}
	}
	return []track{positions}
}

// cutSprites returns the pictures of the person with the personIndex-th longest walk apart from others. A pixel is opaque
// if it is between two of its row that differ from the background, and near one.
func cutSprites(t *testing.T, campusPath string, background []byte, personIndex int) (sprites []*image.NRGBA) {
	tracks := readTracks(t, "campus")
	var walks []track
	for index, person := range tracks {
		others := slices.Concat(slices.Delete(slices.Clone(tracks), index, index+1)...)
		walks = append(walks, slices.DeleteFunc(slices.Clone(person), func(next position) bool {
			x, height := next.box[0]*clipWidth, next.box[3]*clipHeight
			isClear := (x > 20 && x < 290 || x > 380 && x < 590) && next.box[1]*clipHeight+height < 260 // of the pole and edges
			return !isClear || height <= 55 || height >= 90 || slices.ContainsFunc(others, func(other position) bool {
				return other.time == next.time && math.Abs(other.box[0]*clipWidth-x) <= 45
			})
		}))
	}
	slices.SortStableFunc(walks, func(a, b track) int { return len(b) - len(a) })
	frames := mediatest.RunFFmpeg(t, "-i", campusPath, "-vf", "framestep=2", "-pix_fmt", "rgb24", "-f", "rawvideo", "-")
	for _, next := range walks[personIndex] {
		frame := frames[min(int(math.Round(next.time*5)), len(frames)/rgbFrameSize-1)*rgbFrameSize:]
		sprite := image.NewNRGBA(next.box.ToPixels(image.Pt(clipWidth, clipHeight)).Inset(-1))
		differs := func(x, y int) bool {
			offset := 3 * (y*clipWidth + x)
			return !slices.EqualFunc(frame[offset:offset+3], background[offset:offset+3], func(a, b byte) bool {
				return max(a, b)-min(a, b) <= 30
			})
		}
		for y := sprite.Rect.Min.Y; y < sprite.Rect.Max.Y; y++ {
			for x := sprite.Rect.Min.X; x < sprite.Rect.Max.X; x++ {
				pixel := sprite.Pix[sprite.PixOffset(x, y):]
				copy(pixel[:3], frame[3*(y*clipWidth+x):])
				if differs(x, y) || (differs(x-1, y) || differs(x-2, y)) && (differs(x+1, y) || differs(x+2, y)) {
					pixel[3] = 255
				}
			}
		}
		sprites = append(sprites, sprite)
	}
	return sprites
}

// drawSprite scales sprite to the height of box, with 4x4 samples a pixel.
func drawSprite(frame []byte, sprite *image.NRGBA, box detector.Box, opacity float64) {
	const sampleCount = 4
	scale := float64(sprite.Rect.Dy()) / (box[3] * clipHeight)
	left, top := (box[0]+box[2]/2)*clipWidth-float64(sprite.Rect.Dx())/scale/2, box[1]*clipHeight
	for y := int(top); y < int(top+box[3]*clipHeight)+1; y++ {
		for x := max(int(left), 0); x < min(int(left+float64(sprite.Rect.Dx())/scale)+1, clipWidth); x++ {
			pixel := frame[3*(y*clipWidth+x):][:3]
			var changes [3]float64
			for sample := range sampleCount * sampleCount {
				color := sprite.NRGBAAt(
					sprite.Rect.Min.X+int(math.Floor((float64(x)+(float64(sample%sampleCount)+0.5)/sampleCount-left)*scale)),
					sprite.Rect.Min.Y+int(math.Floor((float64(y)+(float64(sample/sampleCount)+0.5)/sampleCount-top)*scale)))
				for channel, level := range [3]byte{color.R, color.G, color.B} {
					changes[channel] += (float64(level) - float64(pixel[channel])) * float64(color.A) / 255
				}
			}
			for channel, change := range changes {
				pixel[channel] = byte(float64(pixel[channel]) + change*opacity/(sampleCount*sampleCount) + 0.5)
			}
		}
	}
}

func (c crossings) encodeClip(t *testing.T, clips *library, path string) {
	background := mediatest.RunFFmpeg(t, "-i", clips.getBackground(), "-pix_fmt", "rgb24", "-f", "rawvideo", "-")
	sprites := cutSprites(t, clips.getPath("campus"), background, c.personIndex)
	command := exec.Command("ffmpeg", append(strings.Fields("-v error -f rawvideo -pix_fmt rgb24 -s 640x360 -r 25 -i - "+
		"-vf format=yuv420p,"+sensorNoise+" "+constantBitrate+" "+commonOptions), path)...)
	reader, writer := io.Pipe()
	defer reader.Close()
	command.Stdin = reader
	go func() {
		defer writer.Close()
		for index := range int(c.getDuration() * 25) {
			frame := bytes.Clone(background)
			if box, distance := c.getBox(float64(index) / 25); box.GetArea() > 0 {
				drawSprite(frame, sprites[int(distance*6)%len(sprites)], box, c.opacity)
			}
			_, _ = writer.Write(frame) // An error is ffmpeg's.
		}
	}()
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
