package analysis

import (
	"bytes"
	"image"
	"image/jpeg"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/tracking"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

// listAlertsOfObjects shows a lane an empty picture, and then the objects. Both are turned by the spec's rotation.
func listAlertsOfObjects(spec cluster.CameraSpec, objects ...image.Rectangle) (_ []cluster.Event, demand detector.Demand) {
	node := newSimulation(0).nodes[0]
	lane := node.dispatcher.OpenLane(cluster.Camera{Owner: node.name, Spec: spec})
	scene := mediatest.Scene{}
	for slot := range 5 {
		picture := scene.Render(nil).RotateInto(new([]byte), spec.Detection.Rotation)
		demand = lane.pictures.Emit(clock.Time(time.Hour+time.Duration(slot)*slotDuration), picture, slot == 0)
		scene.Objects = objects
	}
	return node.publisher.events, demand
}

func TestRotatedCameraAlertsByTheFeetAndReportsItsOwnCoordinates(t *testing.T) {
	// Only the feet of the first are in the zone, and only the head of the second.
	zones := []cluster.Zone{{{0, 0.5}, {1, 0.5}, {1, 0.6}, {0, 0.6}}}
	inside, outside := image.Rect(100, 100, 140, 200), image.Rect(400, 190, 440, 290)
	for _, rotation := range []cluster.Rotation{0, 90, 180, 270} {
		spec := cluster.CameraSpec{Detector: cluster.DetectorMotion, Zones: rotation.RotateZones(zones)}
		spec.Detection.Rotation = rotation
		alerts, _ := listAlertsOfObjects(spec, inside, outside)
		require.Len(t, alerts, 1, rotation)
		expected, feet := detector.MakeBox(inside, image.Pt(640, 360)), rotation.RotatePoint([2]float64{120.0 / 640, 200.0 / 360})
		require.InDeltaSlice(t, expected[:], new(tracking.MakeStay(&alerts[0]).Last.Box)[:], 0.01)
		require.InDeltaSlice(t, feet[:], new(rotation.GetFootPosition(alerts[0].Alert.Box))[:], 0.01)
		snapshot, err := jpeg.Decode(bytes.NewReader(alerts[0].Snapshot))
		require.NoError(t, err)
		bounds := detector.Box(alerts[0].Alert.Box).ToPixels(snapshot.Bounds().Max)
		require.Equal(t, rotation%180 == 0, bounds.Dy() > bounds.Dx())
		center := bounds.Min.Add(bounds.Max).Div(2)
		require.Less(t, snapshot.(*image.YCbCr).YCbCrAt(center.X, center.Y).Y, uint8(40), "the box is on the object")
	}
}

func TestIgnoredRegionHidesOnlyWhatIsInIt(t *testing.T) {
	clockFace, person := image.Rect(20, 150, 80, 200), image.Rect(300, 200, 340, 300)
	spec := cluster.CameraSpec{Detector: cluster.DetectorMotion}
	spec.Detection.IgnoreRegions = []cluster.Zone{{{0, 0.3}, {0.2, 0.3}, {0.2, 0.7}, {0, 0.7}}}
	alerts, _ := listAlertsOfObjects(spec, clockFace, person)
	require.Len(t, alerts, 1)
	require.Equal(t, person, detector.Box(alerts[0].Alert.Box).ToPixels(image.Pt(640, 360)))

	spec.Detector = cluster.DetectorInference
	poster, passer := detector.Box{0.02, 0.35, 0.1, 0.3}, detector.Box{0.02, 0.5, 0.1, 0.4}
	sightings := tracking.LocateObjects(&spec, []detector.Detection{{Box: poster}, {Box: passer}}, func(int) bool { return true })
	require.Len(t, sightings, 1)
	require.Equal(t, passer, sightings[0].Box)
}

func TestDetectorNoneWatchesForBlindnessOnly(t *testing.T) {
	alerts, demand := listAlertsOfObjects(cluster.CameraSpec{Detector: cluster.DetectorNone}, occupiedScene.Objects...)
	require.Empty(t, alerts)
	require.Equal(t, detector.DemandNone, demand)

	c := newTestCluster(t, 0)
	lane := c.openLane(c.startDispatcher("capture-0"), "covered", cluster.DetectorNone)
	lane.analyzePictures(60, mediatest.Scene{Light: func(image.Point, float64) float64 { return 90 }})
	lane.receivedAt.Store(readMonotonicTime())
	require.Equal(t, cluster.BlindCovered, lane.GetStatus().BlindCause)
}
