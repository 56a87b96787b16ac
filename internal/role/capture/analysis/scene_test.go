package analysis

import (
	"bytes"
	"context"
	"image"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/testutil/knownbug"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

// waitForCurrentCopy returns once the event group has the lane's background, which takes less than sceneCopyInterval.
func (l *testLane) waitForCurrentCopy() {
	l.cluster.t.Helper()
	l.cluster.waitUntil(func() bool {
		copied, _ := l.dispatcher.readSceneCopy(l.cluster.t.Context(), l.camera.ID)
		l.pictures.mutex.Lock()
		defer l.pictures.mutex.Unlock()
		analyzer := l.pictures.motion // An export would mark the lane's own analyzer as copied.
		return bytes.Equal(copied.Background, analyzer.ExportBackground())
	})
}

// openSuccessor moves the camera of l to a new node, after a crash of the first node or a planned close of l.
func (l *testLane) openSuccessor(hasCrashed bool) *testLane {
	camera, dispatcher := l.camera, l.cluster.startDispatcher("successor")
	camera.Owner, camera.LastMove = "successor", cluster.Move{From: l.camera.Owner, Time: 1}
	if hasCrashed {
		camera.LastMove.Reason = cluster.MoveOwnerDead
		l.cluster.captureEnvs[0].Close()
	} else {
		l.Close()
	}
	successor := l.cluster.openCamera(dispatcher, camera)
	successor.captureTime = l.captureTime
	return successor
}

func (c *testCluster) hasAlertOfNode(name string) bool {
	page, _ := c.query.List(c.t.Context(), eventlog.ListOptions{Type: cluster.EventAlert})
	return slices.ContainsFunc(page.Events, func(event cluster.Event) bool { return event.Alert.Node == name })
}

func TestWalkerInTheFirstCopyHidesNoStillPersonAfterCrash(t *testing.T) {
	t.Parallel()
	c, walker := newTestCluster(t, 0), image.Rect(280, 260, 304, 320)
	owner := c.openLane(c.startDispatcher("owner"), "camera", cluster.DetectorMotion)
	owner.analyzePictures(1, mediatest.Scene{Objects: []image.Rectangle{walker}})
	owner.waitForCurrentCopy()
	owner.analyzePictures(3, mediatest.Scene{})
	owner.waitForCurrentCopy()
	successor := owner.openSuccessor(true)
	c.waitUntil(func() bool {
		successor.analyzePictures(1, mediatest.Scene{Objects: []image.Rectangle{walker.Add(image.Pt(8, 0))}})
		return c.hasAlertOfNode("successor")
	})
}

func TestCopyFollowsADriftingCamera(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 0)
	owner := c.openLane(c.startDispatcher("owner"), "camera", cluster.DetectorMotion)
	for _, drift := range []int{0, 4} {
		owner.analyzePictures(1, mediatest.Scene{Shift: image.Pt(drift, 0)})
		owner.waitForCurrentCopy()
	}
}

func TestNewOwnerAlertsOnAbsorbedPersonAtRearming(t *testing.T) {
	t.Parallel()
	emitPictures := func(lane *testLane, duration time.Duration, scene mediatest.Scene) {
		picture := detector.NewPicture(image.Pt(128, 72))
		scene.Render(nil).ScaleInto(picture)
		for range duration / slotDuration {
			lane.captureTime = lane.captureTime.Add(slotDuration)
			lane.pictures.Emit(lane.captureTime, picture, false)
		}
	}
	for _, hasCrashed := range []bool{false, true} {
		c := newTestCluster(t, 0)
		owner := c.openLane(c.startDispatcher("owner"), "camera", cluster.DetectorMotion)
		emitPictures(owner, time.Second, mediatest.Scene{})
		emitPictures(owner, 5*time.Minute+10*time.Second, occupiedScene)
		owner.waitForCurrentCopy()
		successor := owner.openSuccessor(hasCrashed)
		emitPictures(successor, slotDuration, occupiedScene)
		c.waitUntil(func() bool {
			successor.dispatcher.mutex.Lock()
			defer successor.dispatcher.mutex.Unlock()
			return successor.sceneCopy.isInherited && successor.alerts.isPublisher
		})
		emitPictures(successor, 5*time.Second, occupiedScene)
		require.Empty(t, successor.tracker.ListEnteredTracks(), "the move alone repeats no alert")

		camera := successor.camera
		camera.DisarmedUntil = map[int]clock.Time{0: successor.captureTime.Add(3 * time.Second)}
		successor.Update(camera)
		emitPictures(successor, 5*time.Second, occupiedScene)
		knownbug.ExpectFailure(t, "still-person-at-rearming", func(t knownbug.T) { require.NotEmpty(t, successor.tracker.ListEnteredTracks()) })
	}
}

func TestStillPersonAlertsAfterRestartOfAllNodes(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "scenes")
	require.NoError(t, os.WriteFile(path, []byte("damaged"), 0o600))
	startLane := func() *testLane {
		c := newTestCluster(t, 0)
		c.scenePath = path
		return c.openLane(c.startDispatcher("owner"), "camera", cluster.DetectorMotion)
	}
	first := startLane()
	first.analyzePictures(2, mediatest.Scene{})
	first.waitForCurrentCopy()
	first.dispatcher.saveScenes()

	second := startLane()
	second.cluster.waitUntil(func() bool {
		second.analyzePictures(1, occupiedScene)
		return second.cluster.hasAlertOfNode("owner")
	})
}

func TestOtherOwnerFindsStillPersonAfterRestartOfAllNodes(t *testing.T) {
	t.Parallel()
	before, path := newTestCluster(t, 0), filepath.Join(t.TempDir(), "scenes")
	before.scenePath = path
	owner := before.openLane(before.startDispatcher("owner"), "camera", cluster.DetectorMotion)
	owner.analyzePictures(2, mediatest.Scene{})
	owner.waitForCurrentCopy()
	owner.dispatcher.saveScenes()

	after, camera := newTestCluster(t, 0), owner.camera
	after.AddNode(t, "owner", cluster.RoleCapture).Close()
	camera.Owner, camera.LastMove = "successor", cluster.Move{From: "owner", Time: 1, Reason: cluster.MoveOwnerDead}
	successor := after.openCamera(after.startDispatcher("successor"), camera)
	successor.analyzePictures(1, occupiedScene)
	after.waitUntil(func() bool {
		successor.dispatcher.mutex.Lock()
		defer successor.dispatcher.mutex.Unlock()
		return successor.sceneCopy.isInherited
	})
	after.scenePath = path
	after.startDispatcher("owner")
	after.waitUntil(func() bool {
		successor.analyzePictures(1, occupiedScene)
		return after.hasAlertOfNode("successor")
	})
}

func TestAlertDoesNotWaitForTheSavedSceneOfAPredecessor(t *testing.T) {
	t.Parallel()
	for _, hasBlockingHandler := range []bool{false, true} {
		c := newTestCluster(t, 0)
		predecessor := c.AddNode(t, "predecessor", cluster.RoleCapture)
		var requestCount atomic.Int32
		if hasBlockingHandler {
			getSavedScene.Handle(predecessor.Server, rpc.FromCapture, func(ctx context.Context, _ string) (scene, error) {
				requestCount.Add(1)
				<-ctx.Done()
				return scene{}, ctx.Err()
			})
		}
		lane := c.openLane(c.startDispatcher("owner"), "camera", cluster.DetectorMotion)
		camera := lane.camera
		camera.LastMove = cluster.Move{From: "predecessor", Time: 1, Reason: cluster.MoveOwnerDead}
		lane.Update(camera)
		lane.analyzePictures(2, mediatest.Scene{})
		lane.waitForCurrentCopy()
		c.waitUntil(func() bool { return !hasBlockingHandler || requestCount.Load() > 0 })
		lane.analyzePictures(5, occupiedScene)
		c.waitForEvents(cluster.EventAlert, 1)
	}
}

func TestSavedSceneExpires(t *testing.T) {
	var saved, loaded sceneFile
	path, start := filepath.Join(t.TempDir(), "scenes"), clock.Time(1000*time.Hour)
	require.NoError(t, saved.load(path))
	saved.setScene("camera", savedScene{scene{SpecChecksum: 1}, start})
	require.NoError(t, saved.save(start))
	require.NoError(t, loaded.load(path))
	require.NotZero(t, loaded.getScene("camera", start.Add(sceneCopyRetention)))
	require.Zero(t, loaded.getScene("camera", start.Add(2*sceneCopyRetention)))
	require.NoError(t, saved.save(start.Add(2*sceneCopyRetention)))
	require.NoError(t, loaded.load(path))
	require.Empty(t, loaded.scenes)
}

func TestFirstRefreshCycleIsNotTheReferenceView(t *testing.T) {
	sink, random := pictureSink{spec: cluster.CameraSpec{IntraRefresh: new(true)}}, rand.New(rand.NewPCG(1, 2))
	for second := range 40 {
		view := mediatest.Scene{NoiseAmplitude: 6}
		if second < 2 {
			view.Seed = 1
		}
		require.Empty(t, sink.checkBlindness(mediatest.Origin.Add(time.Duration(second)*time.Second), view.Render(random)))
		sink.hasPicture = true
	}
	require.NotEmpty(t, sink.blindness.GetView().Edges)
}
