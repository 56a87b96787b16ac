package analysis

import (
	"image"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector/tracking"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

func TestStandbyPublishesOnlyWhatItsOwnerDidNot(t *testing.T) {
	for _, fault := range []string{"crash", "stall"} {
		c := newTestCluster(t, 1)
		owner := c.openLane(c.startDispatcher("owner"), "camera", cluster.DetectorSynthetic)
		standby := c.openCamera(c.startDispatcher("standby"), owner.camera)
		standby.captureTime = standby.dispatcher.config.Clock.Now().Add(-time.Minute)
		owner.captureTime = standby.captureTime
		for _, lane := range []*testLane{owner, standby} {
			lane.analyzeFrames(2, "")
			lane.analyzeFrames(10, "A")
			c.waitForEvents(cluster.EventAlert, 1)
		}
		c.waitUntil(func() bool {
			standby.dispatcher.mutex.Lock()
			defer standby.dispatcher.mutex.Unlock()
			return len(standby.alerts.held) == 0
		})
		if fault == "crash" {
			c.captureEnvs[0].Close()
		}
		standby.analyzeFrames(1, "AB")
		alerts := c.waitForEvents(cluster.EventAlert, 2)
		require.Len(t, alerts, 2)
		require.Equal(t, []string{"owner", "standby"}, []string{alerts[0].Alert.Node, alerts[1].Alert.Node}, fault)
		require.Equal(t, standby.captureTime, alerts[1].Alert.Onset)
	}
}

func TestSuccessorOfCrashedOwnerLinksOnlyTheReportedObject(t *testing.T) {
	c := newTestCluster(t, 1)
	owner := c.openLane(c.startDispatcher("owner"), "camera", cluster.DetectorSynthetic)
	owner.analyzeFrames(1, "")
	owner.analyzeFrames(int(2*cluster.MaxMatchDistance/slotDuration), "A")
	first := c.waitForEvents(cluster.EventAlert, 1)[0]
	c.waitUntilStaysAreCopied(owner)
	c.captureEnvs[0].Close()
	camera := owner.camera
	camera.Owner, camera.LastMove = "successor", cluster.Move{From: "owner", Reason: cluster.MoveOwnerDead, Time: 1}
	successor := c.openCamera(c.startDispatcher("successor"), camera)
	c.waitUntil(successor.hasExchangedStays)
	successor.captureTime = owner.captureTime.Add(2 * time.Second)
	successor.analyzeFrames(1, "BA")
	for _, alert := range c.waitForEvents(cluster.EventAlert, 3)[1:] {
		isLinked := cluster.MatchPositions(&first, &alert) || alert.Alert.PossiblySameAs == first.ID
		require.Equal(t, alert.Alert.Box == objectBoxes['A'], isLinked)
		require.False(t, cluster.MatchOnsets(&first, &alert))
	}
}

func (l *testLane) hasExchangedStays() bool {
	writerCount := len(l.dispatcher.prepareExchange().writers)
	l.dispatcher.mutex.Lock()
	defer l.dispatcher.mutex.Unlock()
	return writerCount == 0 && l.alerts.copiedReport != nil
}

func (c *testCluster) waitUntilStaysAreCopied(owner *testLane) {
	c.waitUntil(owner.hasExchangedStays)
	// The exchange returns at the first answer, and the successor can read the other member.
	owner.dispatcher.mutex.Lock()
	exchange := eventlog.StayExchange{Node: "owner", Reports: map[string][]byte{"camera": owner.alerts.copiedReport}}
	owner.dispatcher.mutex.Unlock()
	for _, member := range c.ListNodes(cluster.RoleRecord) {
		_, err := eventlog.ExchangeStaysMethod.Call(c.t.Context(), owner.dispatcher.config.Client, member.Address, exchange)
		require.NoError(c.t, err)
	}
}

func TestObjectThatContinuesElsewhereAfterOutageIsLinked(t *testing.T) {
	for _, outage := range []time.Duration{20 * time.Second, time.Hour} {
		c := newTestCluster(t, 1)
		lane := c.openLane(c.startDispatcher("owner"), "camera", cluster.DetectorSynthetic)
		lane.analyzeFrames(5, "A")
		lane.offerFrame(outage, "B")
		alerts := c.waitForEvents(cluster.EventAlert, 2)
		require.Equal(t, alerts[0].ID, alerts[1].Alert.PossiblySameAs, outage)
	}
}

func TestNewLaneAlertsOnStillPersonAtArming(t *testing.T) {
	for _, isSameNode := range []bool{false, true} {
		c := newTestCluster(t, 0)
		owner := c.openLane(c.startDispatcher("owner"), "camera", cluster.DetectorMotion)
		camera, dispatcher := owner.camera, owner.dispatcher
		camera.DisarmedUntil = map[int]clock.Time{0: owner.captureTime.Add(2 * time.Second)}
		owner.Update(camera)
		owner.analyzePictures(2, mediatest.Scene{})
		owner.analyzePictures(4, occupiedScene)
		owner.Close()
		if !isSameNode {
			camera.Owner, camera.LastMove, dispatcher = "successor", cluster.Move{From: "owner", Time: 1},
				c.startDispatcher("successor")
		}
		successor := c.openCamera(dispatcher, camera)
		successor.captureTime = owner.captureTime
		c.waitUntil(func() bool {
			successor.analyzePictures(1, occupiedScene)
			page, _ := c.query.List(t.Context(), eventlog.ListOptions{Type: cluster.EventAlert})
			return len(page.Events) == 1
		})
	}
}

func TestLongStayIsOmittedOrLinkedAfterCrash(t *testing.T) {
	for _, outage := range []time.Duration{time.Second, 20 * time.Second} {
		c := newTestCluster(t, 1)
		owner := c.openLane(c.startDispatcher("owner"), "camera", cluster.DetectorSynthetic)
		owner.analyzeFrames(1, "")
		owner.analyzeFrames(50, "A")
		first := c.waitForEvents(cluster.EventAlert, 1)[0]
		c.waitUntilStaysAreCopied(owner)
		c.captureEnvs[0].Close()
		camera := owner.camera
		camera.Owner, camera.LastMove = "successor", cluster.Move{From: "owner", Reason: cluster.MoveOwnerDead, Time: 1}
		successor := c.openCamera(c.startDispatcher("successor"), camera)
		c.waitUntil(successor.hasExchangedStays)
		successor.captureTime = owner.captureTime.Add(outage)
		successor.analyzeFrames(10, "A")
		successor.analyzeFrames(1, "AB")
		expectedLinks := []string{"", ""}
		if outage > 2*time.Second {
			expectedLinks = []string{"", first.ID, ""}
		}
		var links []string
		for _, alert := range c.waitForEvents(cluster.EventAlert, len(expectedLinks)) {
			links = append(links, alert.Alert.PossiblySameAs)
			require.Equal(t, len(links) == len(expectedLinks), alert.Alert.Box == objectBoxes['B'])
		}
		require.Equal(t, expectedLinks, links)
	}
}

func TestAlertAfterOutageOfAnalysisIsLinked(t *testing.T) {
	c := newTestCluster(t, 1)
	lane := c.openLane(c.startDispatcher("owner"), "camera", cluster.DetectorSynthetic)
	lane.analyzeFrames(30, "A")
	lane.offerFrame(8*time.Second, "A")
	alerts := c.waitForEvents(cluster.EventAlert, 2)
	require.Equal(t, alerts[0].ID, alerts[1].Alert.PossiblySameAs)
}

func TestNewLaneAcceptsNoTurnedAwayView(t *testing.T) {
	c := newTestCluster(t, 0)
	first := c.openLane(c.startDispatcher("owner"), "camera", cluster.DetectorMotion)
	first.analyzePictures(1, mediatest.Scene{})
	first.Close()
	second := c.openCamera(first.dispatcher, first.camera)
	for range 13 {
		second.captureTime = second.captureTime.Add(time.Second)
		second.analyzePictures(1, mediatest.Scene{Seed: 3})
	}
	second.receivedAt.Store(readMonotonicTime())
	require.Equal(t, cluster.BlindTurnedAway, second.GetStatus().BlindCause)
}

func TestSuccessorOfCrashedOwnerInheritsItsScene(t *testing.T) {
	for _, isTurnedAway := range []bool{false, true} {
		c := newTestCluster(t, 0)
		owner := c.openLane(c.startDispatcher("owner"), "camera", cluster.DetectorMotion)
		owner.analyzePictures(2, mediatest.Scene{})
		dispatcher := c.startDispatcher("successor")
		c.waitUntil(func() bool {
			copied, _ := dispatcher.readSceneCopy(t.Context(), "camera")
			return copied.Background != nil
		})
		c.captureEnvs[0].Close()
		camera := owner.camera
		camera.Owner, camera.LastMove = "successor", cluster.Move{From: "owner", Reason: cluster.MoveOwnerDead, Time: 1}
		successor := c.openCamera(dispatcher, camera)
		c.waitUntil(func() bool {
			if isTurnedAway {
				successor.captureTime = successor.captureTime.Add(time.Second)
				successor.analyzePictures(1, mediatest.Scene{Seed: 3})
				successor.receivedAt.Store(readMonotonicTime())
				return successor.GetStatus().BlindCause == cluster.BlindTurnedAway
			}
			successor.analyzePictures(1, occupiedScene)
			page, _ := c.query.List(t.Context(), eventlog.ListOptions{Type: cluster.EventAlert})
			return len(page.Events) == 1
		})
	}
}

func TestNodeThatGetsItsCameraBackInheritsTheCrashedOwnersScene(t *testing.T) {
	litter := image.Rect(40, 300, 70, 320)
	for _, objects := range [][]image.Rectangle{nil, {litter}} {
		c := newTestCluster(t, 0)
		owner := c.openLane(c.startDispatcher("owner"), "camera", cluster.DetectorMotion)
		owner.analyzePictures(2, mediatest.Scene{})
		dispatcher := c.startDispatcher("successor")
		c.waitUntil(func() bool {
			copied, _ := dispatcher.readSceneCopy(t.Context(), "camera")
			return copied.Background != nil
		})
		camera := owner.camera
		camera.DisarmedUntil = map[int]clock.Time{0: owner.captureTime.Add(time.Hour)}
		closed := c.openCamera(dispatcher, camera)
		closed.analyzePictures(2, mediatest.Scene{})
		closed.analyzePictures(4, mediatest.Scene{Objects: objects})
		closed.Close()
		c.captureEnvs[0].Close()
		camera.Owner, camera.LastMove = "successor", cluster.Move{From: "owner", Reason: cluster.MoveOwnerDead, Time: 1}
		camera.DisarmedUntil = nil
		successor := c.openCamera(dispatcher, camera)
		c.waitUntil(func() bool {
			successor.analyzePictures(1, mediatest.Scene{Objects: slices.Concat(objects, occupiedScene.Objects)})
			page, _ := c.query.List(t.Context(), eventlog.ListOptions{Type: cluster.EventAlert})
			return len(page.Events) == 1+len(objects)
		})
	}
}

func TestOpenStaysAreBoundedAndKeepTheLatest(t *testing.T) {
	state := alertState{openStays: map[string]tracking.Stay{}}
	for index := range 1000 {
		state.recordOpenStay(strconv.Itoa(index), tracking.Stay{Last: tracking.Position{Time: clock.Time(index + 1)}, IsOngoing: true})
	}
	require.Len(t, state.openStays, maxAlertCount)
	require.Contains(t, state.openStays, strconv.Itoa(1000-maxAlertCount))
}
