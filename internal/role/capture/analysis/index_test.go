package analysis

import (
	"bytes"
	"image"
	"image/jpeg"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/activity"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

const indexStart = clock.Time(24 * time.Hour)

var indexKey = make([]byte, 32)

// indexScene shows a lane eight seconds, in the sixth of which an object appears at the top left of the upright picture.
func indexScene(owner string, spec cluster.CameraSpec) (files map[activity.Kind][]byte) {
	node := newSimulation(0).nodes[0]
	lane := node.dispatcher.OpenLane(cluster.Camera{Owner: owner, Spec: spec})
	lane.index, lane.pictures.hasPicture = activity.NewBuilder(indexKey, ""), true // It asks no peer for a scene.
	for second := range 9 {
		scene := mediatest.Scene{}
		if second > 5 {
			scene.Objects = []image.Rectangle{image.Rect(40, 40, 80, 140)}
		}
		lane.pictures.Emit(indexStart.Add(time.Duration(second)*time.Second), scene.Render(nil).RotateInto(new([]byte), spec.Detection.Rotation), true)
	}
	lane.index.Close()
	chunks, _ := lane.index.TakeChunks()
	files = map[activity.Kind][]byte{}
	for _, chunk := range chunks {
		files[chunk.Key.Kind] = append(files[chunk.Key.Kind], chunk.Data...)
	}
	return files
}

// searchFirstSeconds returns the bits of the first eight seconds.
func searchFirstSeconds(file []byte, region detector.Box, needsPerson bool) [2]byte {
	result := activity.NewDayResult(indexStart)
	activity.NewCipher(indexKey, "").SearchFile(file,
		&activity.Query{Interval: clock.Interval{End: clock.MaxTime}, Region: activity.MakeGrid(region), NeedsPerson: needsPerson}, result)
	return [2]byte{result.Matches[0], result.Decided[0]}
}

func TestOwnerIndexesChangesOutsideTheZonesInTheCamerasCoordinates(t *testing.T) {
	for _, rotation := range []cluster.Rotation{0, 90} {
		spec := cluster.CameraSpec{Detector: cluster.DetectorNone, Zones: []cluster.Zone{{{0.4, 0.4}, {0.6, 0.4}, {0.6, 0.6}}}}
		spec.Detection.Rotation = rotation
		require.Empty(t, indexScene("b", spec), "on a standby")
		files, corner := indexScene("a", spec), detector.Box(rotation.RotateBox([4]float64{0, 0, 0.3, 0.5}))
		require.Equal(t, [2]byte{0b01100000, 0xff}, searchFirstSeconds(files[activity.KindSeconds], corner, false))
		require.Equal(t, [2]byte{0, 0xff}, searchFirstSeconds(files[activity.KindSeconds], rotation.RotateBox([4]float64{0.3, 0, 0.7, 1}), false))
		require.Zero(t, searchFirstSeconds(files[activity.KindSeconds], corner, true), "no model has looked")

		var thumbnail activity.Thumbnail
		activity.NewCipher(indexKey, "").FindThumbnail(files[activity.KindThumbnail], activity.ThumbnailQuery{Interval: clock.Interval{End: clock.MaxTime}}, &thumbnail)
		decoded, err := jpeg.Decode(bytes.NewReader(thumbnail.JPEG))
		require.NoError(t, err)
		require.Equal(t, map[cluster.Rotation]image.Point{0: {160, 90}, 90: {90, 160}}[rotation], decoded.Bounds().Max)
	}
}

func TestSecondOfAnAlertMatchesAlthoughItsObjectHasStopped(t *testing.T) {
	node := newSimulation(0).nodes[0]
	lane := node.dispatcher.OpenLane(cluster.Camera{Owner: node.name, Spec: cluster.CameraSpec{Detector: cluster.DetectorMotion}})
	lane.index = activity.NewBuilder(indexKey, "")
	scene := mediatest.Scene{}
	for slot := range 5 { // The object appears at 0.8 s.
		lane.pictures.Emit(indexStart.Add(time.Duration(slot+3)*slotDuration), scene.Render(nil), false)
		scene.Objects = []image.Rectangle{image.Rect(100, 100, 140, 200)}
	}
	lane.index.Close()
	chunks, _ := lane.index.TakeChunks()
	alert := node.publisher.events[0]
	require.Equal(t, time.Second, alert.Time.Sub(indexStart).Truncate(time.Second))
	require.Equal(t, byte(0b11), searchFirstSeconds(chunks[0].Data, alert.Alert.Box, false)[0])
}

func TestOnlyConfidentPeopleAreIndexed(t *testing.T) {
	node := newSimulation(0).nodes[0]
	spec := cluster.CameraSpec{Detector: cluster.DetectorInference, Detection: cluster.DetectionOptions{Classes: []int{0, 6}}}
	lane, box := node.dispatcher.OpenLane(cluster.Camera{Owner: node.name, Spec: spec}), detector.Box{0.1, 0.1, 0.1, 0.2}
	lane.index = activity.NewBuilder(indexKey, "")
	for second, found := range []detector.Detection{
		{Object: "person", Confidence: 0.9}, {Object: "person", Confidence: 0.2}, {Object: "train", Confidence: 0.9},
	} {
		found.Box = box
		lane.indexDetections(analysisFrame{time: indexStart.Add(time.Duration(second) * time.Second), isPicture: true}, []detector.Detection{found})
	}
	lane.index.Close()
	chunks, _ := lane.index.TakeChunks()
	require.Equal(t, byte(1), searchFirstSeconds(chunks[0].Data, box, true)[0])
}
