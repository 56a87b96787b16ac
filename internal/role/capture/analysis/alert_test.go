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
	"github.com/faircam/faircam/internal/testutil/eventlogtest"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

func TestEachObjectRaisesOneAlert(t *testing.T) {
	c := newTestCluster(t, 1)
	lane := c.openLane(c.startDispatcher("capture-0"), "camera", cluster.DetectorSynthetic)
	var onsets []clock.Time
	for _, picture := range []string{"A", "AB", "", "A"} {
		if picture != "" {
			onsets = append(onsets, lane.captureTime.Add(slotDuration))
		}
		lane.analyzeFrames(12, picture)
	}
	alerts := c.waitForEvents(cluster.EventAlert, 3)
	require.Len(t, alerts, 3)
	for index, alert := range alerts {
		require.Equal(t, onsets[index], alert.Time)
		require.Equal(t, index > 0, alert.Alert.Onset == alert.Time, "the first object is in the first frame")
	}
	require.Equal(t, [4]float64(objectBoxes['B']), alerts[1].Alert.Box)
}

func TestZoneAlertsOnceItIsArmed(t *testing.T) {
	// The lane's first frame is at 16:00 UTC on a Wednesday, which is 01:00 on Thursday in Tokyo.
	tokyo := time.FixedZone("JST", 9*60*60)
	armedAt := clock.Time(1000*time.Hour + time.Minute)
	for name, change := range map[string]func(*cluster.Camera){
		"disarmed": func(camera *cluster.Camera) { camera.DisarmedUntil = map[int]clock.Time{0: armedAt} },
		"scheduled": func(camera *cluster.Camera) {
			camera.Spec.ZoneSettings[0].Schedule = []cluster.ArmedPeriod{
				{Days: []time.Weekday{time.Thursday}, StartMinute: 61, EndMinute: 120},
			}
		},
	} {
		c := newTestCluster(t, 1)
		c.Update(func(state *eventlogtest.State) { state.SiteLocations = map[string]*time.Location{"east": tokyo} })
		lane := c.openLane(c.startDispatcher("capture-0"), "camera", cluster.DetectorSynthetic)
		camera := lane.camera
		camera.Spec.Site, camera.Spec.ZoneSettings = "east", []cluster.ZoneSettings{{Name: "Track"}}
		change(&camera)
		lane.Update(camera)
		lane.captureTime = armedAt.Add(-5 * slotDuration)
		lane.analyzeFrames(8, intrusionPicture)
		alert := c.waitForEvents(cluster.EventAlert, 1)[0]
		require.Equal(t, armedAt, alert.Time, name)
		require.Equal(t, "Track", alert.Alert.ZoneName)
	}
}

// analyzePictures bypasses the decoder.
func (l *testLane) analyzePictures(count int, scene mediatest.Scene) {
	picture := scene.Render(nil)
	for range count {
		l.captureTime = l.captureTime.Add(slotDuration)
		l.pictures.Emit(l.captureTime, picture, false)
		l.waitUntilAnalyzed()
	}
}

var occupiedScene = mediatest.Scene{Objects: []image.Rectangle{image.Rect(300, 200, 340, 300)}}

func TestMotionNeedsNoDetectNode(t *testing.T) {
	c := newTestCluster(t, 0)
	lane := c.openLane(c.startDispatcher("capture-0"), "camera", cluster.DetectorMotion)
	lane.analyzePictures(2, mediatest.Scene{})
	lane.analyzePictures(4, occupiedScene)
	alert := c.waitForEvents(cluster.EventAlert, 1)[0]
	require.Equal(t, "motion", alert.Alert.Object)
	c.waitUntil(func() bool {
		snapshot, _ := c.query.ReadSnapshot(t.Context(), &alert, true)
		config, err := jpeg.DecodeConfig(bytes.NewReader(snapshot))
		return err == nil && config.Width == 640 && config.Height == 360
	})
}

func TestModelSkipsUnchangedZonesAndKeepsStandingPerson(t *testing.T) {
	c := newTestCluster(t, 1)
	lane := c.openLane(c.startDispatcher("capture-0"), "camera", cluster.DetectorInference)
	camera := lane.camera
	camera.Spec.Zones, camera.Spec.Detection.DwellMillis = []cluster.Zone{{{0, 0.5}, {1, 0.5}, {1, 1}, {0, 1}}}, 3000
	lane.Update(camera)
	lane.analyzePictures(10, mediatest.Scene{})
	lane.analyzePictures(5, mediatest.Scene{Objects: []image.Rectangle{image.Rect(0, 0, 40, 100)}})
	initialCount := c.detectors[0].receivedCount.Load()
	require.EqualValues(t, 2, initialCount)
	onset := lane.captureTime.Add(slotDuration)
	lane.analyzePictures(settledCount+int(5*time.Second/slotDuration), occupiedScene)
	require.EqualValues(t, initialCount+settledCount, c.detectors[0].receivedCount.Load(), "the change, and one refresh")
	require.Equal(t, onset.Add(3*time.Second), c.waitForEvents(cluster.EventAlert, 1)[0].Time)
}

func TestPictureIsConvertedForEachDetectNode(t *testing.T) {
	picture := occupiedScene.Render(nil)
	for bounds, expected := range map[[2]int]image.Point{
		{}: {640, 360}, {416, 416}: {416, 234}, {1280, 1280}: {640, 360},
	} {
		data := (&request{frame: analysisFrame{data: picture.Encode(picture.Size), isPicture: true}, pictureBounds: bounds}).convertFrame()
		converted, err := detector.ParsePicture(data.Bytes)
		require.NoError(t, err)
		require.Equal(t, expected, converted.Size)
		require.InDelta(t, 40, converted.Data[expected.Y*7/10*expected.X+expected.X/2], 2)
	}
}

func TestOwnerReportsBlindCamera(t *testing.T) {
	c := newTestCluster(t, 0)
	dispatcher := c.startDispatcher("capture-0")
	covered := c.openLane(dispatcher, "covered", cluster.DetectorMotion)
	covered.analyzePictures(60, mediatest.Scene{Light: func(image.Point, float64) float64 { return 90 }})
	covered.receivedAt.Store(readMonotonicTime())
	c.openLane(dispatcher, "silent", cluster.DetectorSynthetic).receivedAt.Add(-int64(time.Minute))
	require.Equal(t, map[string]cluster.BlindCause{"covered": cluster.BlindCovered, "silent": cluster.BlindNoSubstream},
		dispatcher.GetReport().BlindCameras)
	require.Equal(t, cluster.BlindCovered.GetMessage(), covered.GetStatus().Message)
}

func TestAlertsOfOnePictureShareASnapshotThatEmitEncodes(t *testing.T) {
	node := newSimulation(0).nodes[0]
	lane := node.dispatcher.OpenLane(cluster.Camera{Owner: node.name, Spec: cluster.CameraSpec{Detector: cluster.DetectorMotion}})
	scene := mediatest.Scene{}
	for slot := range 4 {
		lane.pictures.Emit(clock.Time(time.Hour+time.Duration(slot)*slotDuration), scene.Render(nil), false)
		scene.Objects = []image.Rectangle{image.Rect(100, 200, 140, 300), image.Rect(300, 200, 340, 300)}
	}
	require.EqualValues(t, 2, node.publisher.GetPosition())
	require.Same(t, &node.publisher.events[0].Snapshot[0], &node.publisher.events[1].Snapshot[0])
}
