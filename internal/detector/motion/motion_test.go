package motion

import (
	"bytes"
	"image"
	"image/color"
	"image/jpeg"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/ffmpeg"
)

var (
	lowerRightTriangle = cluster.Zone{{1, 0}, {1, 1}, {0, 1}}
	insideObject       = image.Rect(480, 240, 512, 312)
	outsideObject      = image.Rect(80, 60, 112, 132)
)

// scene is a picture of tiles of different brightness, with an optional dark object.
type scene struct {
	gainChange, offset float64
	noiseAmplitude     float64 // uniform, in luma levels each way
	object             image.Rectangle
}

func (s scene) render(random *rand.Rand) []byte {
	picture := bytes.Repeat([]byte{128}, ffmpeg.RawSize)
	for index := range lumaSize {
		point := image.Pt(index%ffmpeg.Width, index/ffmpeg.Width)
		luma := float64(90 + (point.X/50*37+point.Y/70*53)%110)
		if point.In(s.object) {
			luma = 40
		}
		picture[index] = byte(min(max(luma*(1+s.gainChange)+s.offset+s.noiseAmplitude*(2*random.Float64()-1), 16), 235))
	}
	return picture
}

// detectScenes returns the detections of each scene in turn.
func detectScenes(t *testing.T, input detector.Input, scenes ...scene) [][]detector.Detection {
	var model backgroundModel
	var detections [][]detector.Detection
	random := rand.New(rand.NewPCG(1, 2))
	for _, current := range scenes {
		foreground := model.findForeground(current.render(random))
		input.Data = foreground.encode()
		result := Detector{}.Detect(t.Context(), []detector.Input{input})[0]
		require.NoError(t, result.Err)
		detections = append(detections, result.Detections)
	}
	return detections
}

func TestOnlyObjectInsideZoneIsDetected(t *testing.T) {
	input := detector.Input{Zones: []cluster.Zone{{{0, 0}, {0.05, 0}, {0, 0.05}}, lowerRightTriangle}}
	detections := detectScenes(t, input, scene{}, scene{object: outsideObject}, scene{object: insideObject}, scene{})
	require.Empty(t, detections[1])
	require.Len(t, detections[2], 1)
	require.Equal(t, 1, detections[2][0].Zone)
	require.InDeltaSlice(t, []float64{0.75, 0.667, 0.05, 0.2}, detections[2][0].Box[:], 0.001)
	require.Empty(t, detections[3])
}

func TestMinObjectArea(t *testing.T) {
	small := scene{object: image.Rect(480, 240, 492, 252)}
	require.Empty(t, detectScenes(t, detector.Input{}, scene{}, small)[1])
	require.Len(t, detectScenes(t, detector.Input{Options: cluster.DetectionOptions{MinObjectArea: 0.0005}}, scene{},
		small)[1], 1)
}

func TestOnScreenClockCountsOnlyInsideExplicitZone(t *testing.T) {
	digits := scene{object: image.Rect(500, 336, 620, 352)}
	require.Empty(t, detectScenes(t, detector.Input{}, scene{}, digits)[1])
	require.Len(t, detectScenes(t, detector.Input{Zones: []cluster.Zone{lowerRightTriangle}}, scene{}, digits)[1], 1)
}

func TestNoiseAndLightingHideNoObjectAndAreNone(t *testing.T) {
	for name, changed := range map[string]scene{
		"noise": {noiseAmplitude: 45}, "brighter": {offset: 60}, "darker": {offset: -50},
		"dimmed":      {gainChange: -0.55, noiseAmplitude: 10},
		"overexposed": {gainChange: 0.6}, "lower_contrast": {gainChange: -0.4, offset: 70},
	} {
		occupied := changed
		occupied.object = insideObject
		detections := detectScenes(t, detector.Input{}, scene{noiseAmplitude: changed.noiseAmplitude}, changed, scene{},
			changed, occupied)
		require.Equal(t, make([][]detector.Detection, 4), detections[:4], name)
		require.Len(t, detections[4], 1, name)
	}
}

func TestDepartedObjectLeavesNoDetection(t *testing.T) {
	detections := detectScenes(t, detector.Input{}, scene{object: insideObject}, scene{}, scene{object: insideObject})
	require.Empty(t, detections[1])
	require.Len(t, detections[2], 1)
}

func TestStationaryObjectIsDetectedForOneMinute(t *testing.T) {
	var model backgroundModel
	random := rand.New(rand.NewPCG(1, 2))
	model.findForeground(scene{}.render(random))
	occupied := scene{object: insideObject, offset: 20}.render(random)
	for range maxForegroundAge {
		require.NotZero(t, model.findForeground(occupied))
	}
	require.Zero(t, model.findForeground(occupied))
}

func TestSnapshotShowsTheAnalyzedPicture(t *testing.T) {
	var source maskDecoder
	random := rand.New(rand.NewPCG(1, 2))
	source.retainPicture(1, scene{object: insideObject}.render(random))
	source.retainPicture(2, scene{}.render(random))
	snapshot, err := source.EncodeSnapshot(1, nil)
	require.NoError(t, err)
	picture, err := jpeg.Decode(bytes.NewReader(snapshot))
	require.NoError(t, err)
	require.InDelta(t, 28, color.GrayModel.Convert(picture.At(496, 276)).(color.Gray).Y, 3)
	_, err = source.EncodeSnapshot(3, nil)
	require.Error(t, err)
}

func FuzzDetectObjects(f *testing.F) {
	f.Add(bytes.Repeat([]byte{maskVersion}, 1+len(mask{})))
	f.Fuzz(func(t *testing.T, data []byte) {
		detections, _ := detectObjects(detector.Input{Data: data, Zones: []cluster.Zone{lowerRightTriangle}})
		for _, found := range detections {
			require.LessOrEqual(t, max(found.Box[0]+found.Box[2], found.Box[1]+found.Box[3]), 1.0001)
		}
	})
}

func BenchmarkFindForeground(b *testing.B) {
	var model backgroundModel
	picture := scene{noiseAmplitude: 5}.render(rand.New(rand.NewPCG(1, 2)))
	for b.Loop() {
		model.findForeground(picture)
	}
}
