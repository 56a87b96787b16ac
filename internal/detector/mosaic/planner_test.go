package mosaic

import (
	"image"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/change"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

var lowerHalf = []cluster.Zone{{{0, 0.5}, {1, 0.5}, {1, 1}, {0, 1}}}

// testCamera runs the parts of the package as a lane does.
type testCamera struct {
	*Planner
	changes     *change.Detector
	background  Background
	captureTime clock.Time
	pixelCount  int // of all model inputs
}

func startCamera() *testCamera {
	c := &testCamera{Planner: NewPlanner(lowerHalf), changes: change.NewDetector(nil), captureTime: clock.Time(time.Hour)}
	for range 5*backgroundInterval/2/detector.SlotDuration + 2 {
		c.analyzeScene(mediatest.Scene{})
	}
	c.pixelCount = 0
	return c
}

// planScene returns nil if the model is not needed.
func (c *testCamera) planScene(scene mediatest.Scene) (*Mosaic, detector.Picture) {
	picture, background := scene.Render(nil), c.background
	c.captureTime = c.captureTime.Add(detector.SlotDuration)
	c.background.ObservePicture(c.captureTime, picture)
	if c.AddChanges(c.captureTime, picture.Size, c.changes.ObservePicture(picture)); c.IsCurrent(c.captureTime) {
		return nil, picture
	}
	return c.PlanMosaic(c.captureTime, background, false), picture
}

// analyzeScene returns the pixel bounds of the objects.
func (c *testCamera) analyzeScene(scene mediatest.Scene) (objects []image.Rectangle) {
	if planned, picture := c.planScene(scene); planned != nil {
		c.pixelCount += planned.CountPixels()
		c.ApplyResult(c.captureTime, planned, findObjects(planned, scene.Objects, picture.Size))
	}
	for _, found := range c.GetDetections() {
		objects = append(objects, found.Box.ToPixels(c.pictureSize))
	}
	return objects
}

// findObjects is a model that reports the visible part of each object in each crop.
func findObjects(m *Mosaic, objects []image.Rectangle, size image.Point) (detections []detector.Detection) {
	for _, next := range m.crops {
		for _, object := range objects {
			if visible := object.Intersect(next.source); !visible.Empty() {
				box, from, to := detector.MakeBox(visible, size), detector.MakeBox(next.source, size), detector.MakeBox(next.destination, m.size)
				for axis := range 2 {
					box[axis], box[axis+2] = to[axis]+(box[axis]-from[axis])*to[axis+2]/from[axis+2], box[axis+2]*to[axis+2]/from[axis+2]
				}
				detections = append(detections, detector.Detection{Box: box, Confidence: 1})
			}
		}
	}
	return detections
}

func makeScene(objects ...image.Rectangle) mediatest.Scene { return mediatest.Scene{Objects: objects} }

var stander, walker = image.Rect(100, 200, 124, 260), image.Rect(400, 220, 424, 280)

func TestOnlyChangesNearZonesAreExaminedAndOtherObjectsAreKept(t *testing.T) {
	c := startCamera()
	require.Empty(t, c.analyzeScene(makeScene(image.Rect(0, 0, 40, 100))))
	require.Empty(t, c.analyzeScene(makeScene()))
	require.Zero(t, c.pixelCount)
	require.Equal(t, []image.Rectangle{stander}, c.analyzeScene(makeScene(stander)))
	for step := range 10 {
		moved := walker.Add(image.Pt(8*step, 0))
		require.ElementsMatch(t, []image.Rectangle{stander, moved}, c.analyzeScene(makeScene(stander, moved)))
	}
	require.LessOrEqual(t, c.pixelCount, 11*64*96)
	require.Equal(t, []image.Rectangle{stander}, c.analyzeScene(makeScene(stander)))
}

func TestChangeInWhichNobodyIsFoundIsExaminedAgainWithMoreContext(t *testing.T) {
	c, person := startCamera(), image.Rect(300, 200, 352, 296)
	first, _ := c.planScene(makeScene(person))
	c.ApplyResult(c.captureTime, first, nil)
	second, _ := c.planScene(makeScene(person))
	require.False(t, first.containsRegion(person.Inset(-person.Dy()/2)))
	require.True(t, second.containsRegion(person.Inset(-person.Dy()/2)))
}

func TestChangeOfADroppedPictureIsInTheNextMosaic(t *testing.T) {
	c := startCamera()
	for range 5 {
		planned, _ := c.planScene(makeScene(stander))
		require.NotNil(t, planned)
	}
	require.ElementsMatch(t, []image.Rectangle{stander, walker}, c.analyzeScene(makeScene(stander, walker)))
}

func TestObjectThatLeavesTheZonesIsForgotten(t *testing.T) {
	c := startCamera()
	for step := range 18 {
		c.analyzeScene(makeScene(walker.Add(image.Pt(0, -12*step))))
	}
	require.Empty(t, c.GetDetections())
}

func TestPartlyChangedObjectIsExaminedWhole(t *testing.T) {
	c, tall := startCamera(), image.Rect(300, 100, 380, 330)
	planned, picture := c.planScene(makeScene(image.Rect(320, 200, 340, 220)))
	require.Empty(t, c.ApplyResult(c.captureTime, planned, findObjects(planned, []image.Rectangle{tall}, picture.Size)), "its feet are unknown")
	for count := 0; !c.IsCurrent(c.captureTime) && count < 10; count++ {
		planned = c.PlanMosaic(c.captureTime, c.background, false)
		c.ApplyResult(c.captureTime, planned, findObjects(planned, []image.Rectangle{tall}, picture.Size))
	}
	require.Len(t, c.GetDetections(), 1)
	require.Equal(t, tall, c.GetDetections()[0].Box.ToPixels(picture.Size))
}

func TestRefreshFindsAnObjectThatChangedNothing(t *testing.T) {
	c := startCamera()
	c.captureTime = c.captureTime.Add(refreshInterval)
	planned, picture := c.planScene(makeScene())
	detections := c.ApplyResult(c.captureTime, planned, findObjects(planned, []image.Rectangle{stander}, picture.Size))
	require.Len(t, detections, 1)
	require.False(t, detections[0].HasChanged)
	c.analyzeScene(makeScene(walker))
	require.True(t, c.GetDetections()[0].HasChanged)
}

func TestFaintObjectIsAmplified(t *testing.T) {
	planned, picture := startCamera().planScene(mediatest.Scene{Light: func(point image.Point, luma float64) float64 {
		if point.In(stander) {
			luma -= 20
		}
		return luma
	}})
	getLevel := func(input detector.Picture) int {
		point := stander.Min.Add(stander.Max).Div(2).Sub(planned.crops[0].source.Min)
		part := cutPicture(input, planned.crops[0].source)
		planned.background.amplifyDifference(part, planned.crops[0].source,
			planned.background.computeGain(input, planned.crops[0].source, planned.changes))
		return int(part.Data[point.Y*part.Size.X+point.X])
	}
	require.Equal(t, 20*maxGain, getLevel(mediatest.Scene{}.Render(nil))-getLevel(picture))
}

func TestAnyChangesGiveAValidMosaicThatContainsThem(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		size := []image.Point{{640, 360}, {360, 640}, {640, 64}, {640, 526}, {70, 640}}[random.IntN(5)]
		p, picture := NewPlanner(nil), detector.NewPicture(size)
		p.AddChanges(1, size, nil)
		p.ApplyResult(1, nil, nil)
		var regions []image.Rectangle
		for range 1 + random.IntN(1+random.IntN(40)) {
			corner := image.Pt(random.IntN(size.X), random.IntN(size.Y))
			regions = append(regions, image.Rectangle{corner, corner.Add(image.Pt(1+random.IntN(60), 1+random.IntN(150)))}.Intersect(image.Rectangle{Max: size}))
		}
		p.AddChanges(2, size, regions)
		planned := p.PlanMosaic(2, Background{}, random.IntN(2) == 0)
		input := planned.Render(picture)
		_, err := detector.ParsePicture(input.Encode(input.Size).Bytes)
		require.NoError(t, err)
		require.Zero(t, input.Size.X%sizeStep+input.Size.Y%sizeStep)
		for index, next := range planned.crops {
			for _, other := range planned.crops[:index] {
				require.False(t, next.destination.Overlaps(other.destination))
			}
		}
		for _, region := range regions {
			require.True(t, planned.containsRegion(region), "%v is not in %v", region, planned.crops)
		}
	}
}

func TestFirstLargePersonIsFoundInASmallZone(t *testing.T) {
	c, person := startCamera(), image.Rect(250, 30, 390, 330)
	c.Planner = NewPlanner([]cluster.Zone{{{0.49, 0.88}, {0.51, 0.88}, {0.51, 0.95}, {0.49, 0.95}}})
	c.analyzeScene(makeScene())
	require.Equal(t, []image.Rectangle{person}, c.analyzeScene(makeScene(person)))
}

func TestDoubtfulObjectWithoutAChangeNeedsASecondResult(t *testing.T) {
	c := startCamera()
	c.captureTime = c.captureTime.Add(refreshInterval)
	for _, isFirst := range []bool{true, false} {
		planned, picture := c.planScene(makeScene())
		detections := findObjects(planned, []image.Rectangle{stander}, picture.Size)
		detections[0].Confidence = 0.6
		found := c.ApplyResult(c.captureTime, planned, detections)[0]
		require.Equal(t, []bool{isFirst, false}, []bool{found.IsUnconfirmed, found.HasChanged})
	}
	require.True(t, c.IsCurrent(c.captureTime))
}

func TestDoubtfulObjectThatDoublesInHeightNeedsASecondResult(t *testing.T) {
	c, person, joined := startCamera(), image.Rect(300, 200, 320, 250), image.Rect(300, 200, 320, 300)
	c.analyzeScene(makeScene(person))
	for _, isFirst := range []bool{true, false} {
		planned, picture := c.planScene(makeScene(joined))
		detections := findObjects(planned, []image.Rectangle{joined}, picture.Size)
		detections[0].Confidence = 0.6
		require.Equal(t, isFirst, c.ApplyResult(c.captureTime, planned, detections)[0].IsUnconfirmed)
	}
}

func TestPersonWhoHasLeftIsNotAmplified(t *testing.T) {
	occupied, faint := makeScene(stander).Render(nil), image.Rect(130, 200, 140, 260)
	background := Background{pictures: [3]detector.Picture{occupied, occupied, occupied}}
	picture := mediatest.Scene{Light: func(point image.Point, luma float64) float64 {
		return luma - map[bool]float64{true: 20}[point.In(faint)]
	}}.Render(nil)
	require.Greater(t, background.computeGain(picture, faint.Inset(-4), []image.Rectangle{faint}), 2.0)
	require.InDelta(t, 1, background.computeGain(picture, faint.Union(stander), []image.Rectangle{faint}), 0.1)
}
