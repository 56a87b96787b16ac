package analysis

import (
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/testutil/eventlogtest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

// memoryPublisher stores its events when storeEvents is called.
type memoryPublisher struct {
	mutex       sync.Mutex
	events      []cluster.Event
	storedCount int
}

func (p *memoryPublisher) Publish(event cluster.Event) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.events = append(p.events, event)
}

func (p *memoryPublisher) GetPosition() clock.Time {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return clock.Time(len(p.events))
}

func (p *memoryPublisher) GetStoredPosition() clock.Time      { return clock.Time(p.storedCount) }
func (*memoryPublisher) HasSubscriber(cluster.EventType) bool { return false }

// steppedLane is a lane whose frames, polls and storage the test runs one at a time.
type steppedLane struct {
	*Lane
	publisher *memoryPublisher
}

func newSteppedLane(name string, clusterClock *clock.Clock) steppedLane {
	publisher := &memoryPublisher{}
	d := &Dispatcher{
		config:    Config{NodeName: name, Clock: clusterClock, Logger: slog.New(slog.DiscardHandler)},
		publisher: publisher, metrics: newMetrics(prometheus.NewRegistry()), pools: map[cluster.Detector]*pool{},
		lanes: map[*Lane]struct{}{}, closedReports: map[string]retainedReport{}, control: &eventlogtest.Control{},
	}
	return steppedLane{d.OpenLane(makeOwnedCamera("first")), publisher}
}

func makeOwnedCamera(owner string) cluster.Camera {
	return cluster.Camera{ID: "camera", Owner: owner, Spec: cluster.CameraSpec{Detector: cluster.DetectorSynthetic}}
}

func (l steppedLane) runLocked(step func()) {
	l.dispatcher.mutex.Lock()
	step()
	l.dispatcher.mutex.Unlock()
	l.dispatcher.group.Wait()
}

func (l steppedLane) poll(peer steppedLane, isReachable bool) {
	var report alertReport
	if isReachable {
		peer.runLocked(func() { report = peer.makeAlertReport() })
	}
	if l.alerts.peer != "" {
		l.runLocked(func() { l.applyPeerReport(report, isReachable, time.Now()) })
	}
}

// Persons enter at random while the camera's first owner works, is drained, crashes or is falsely suspected.
func TestEveryPersonHasAnAlertThroughAnyHandover(t *testing.T) {
	clusterClock := nodetest.NewEnv(t, "clock", cluster.RoleCapture).Clock
	rapid.Check(t, func(t *rapid.T) {
		const slotCount, staySlotCount = 60, 15
		entrySlots := rapid.SliceOfN(rapid.IntRange(1, 40), 1, 4).Draw(t, "entry slots")
		fault := rapid.SampledFrom([]string{"none", "drain", "crash", "suspected"}).Draw(t, "fault")
		faultSlot, secondStartSlot := rapid.IntRange(6, 45).Draw(t, "fault slot"), 0
		if fault == "drain" {
			secondStartSlot = faultSlot - rapid.IntRange(1, 5).Draw(t, "overlap")
		}
		viewDelay, skew := rapid.IntRange(-3, 3).Draw(t, "view delay"), rapid.IntRange(0, 70).Draw(t, "skew in ms")
		first, second, start := newSteppedLane("first", clusterClock), newSteppedLane("second", clusterClock),
			clusterClock.Now()
		for slot := range slotCount {
			hasCrashed := fault == "crash" && slot >= faultSlot
			if fault == "drain" && slot == faultSlot {
				second.Update(makeOwnedCamera("second"))
			}
			if fault == "drain" && slot == faultSlot+viewDelay {
				first.Update(makeOwnedCamera("second"))
			}
			var detections []detector.Detection
			for person, entrySlot := range entrySlots {
				if slot >= entrySlot && slot < entrySlot+staySlotCount {
					detections = append(detections, detector.Detection{Box: detector.Box{0.25 * float64(person), 0.5, 0.04, 0.1}})
				}
			}
			for index, lane := range []steppedLane{first, second} {
				if index == 0 && hasCrashed || index == 1 && slot < secondStartSlot {
					continue
				}
				captureTime := start.Add(time.Duration(slot)*slotDuration + time.Duration(index*skew)*time.Millisecond)
				lane.runLocked(func() {
					lane.applyDetections(analysisFrame{time: captureTime, data: bufferpool.Get(1)}, detections)
				})
				if slot == slotCount-1 || rapid.Bool().Draw(t, "stores") {
					lane.publisher.storedCount = len(lane.publisher.events)
				}
			}
			second.poll(first, !hasCrashed && (fault != "suspected" || slot < faultSlot || slot > faultSlot+10))
			first.poll(second, true)
		}
		// A crash loses what is not stored.
		stored := slices.Concat(first.publisher.events[:first.publisher.storedCount], second.publisher.events)
		for person := range entrySlots {
			alerts := slices.DeleteFunc(slices.Clone(stored), func(alert cluster.Event) bool {
				return alert.Alert.Box[0] != 0.25*float64(person)
			})
			require.NotEmpty(t, alerts, "person %d", person)
			if len(alerts) > 1 {
				require.Equal(t, "suspected", fault)
				require.True(t, len(alerts) == 2 && cluster.MatchAlerts(&alerts[0], &alerts[1]))
			}
		}
	})
}

func TestStandbyHoldsUnstoredAlertUntilItsOwnerFails(t *testing.T) {
	clusterClock := nodetest.NewEnv(t, "clock", cluster.RoleCapture).Clock
	owner, standby := newSteppedLane("first", clusterClock), newSteppedLane("second", clusterClock)
	standby.alerts.openedAt = 0
	start := clusterClock.Now().Add(-time.Minute)
	for _, lane := range []steppedLane{owner, standby} {
		for slot := range 2 * time.Minute / slotDuration {
			frame := analysisFrame{time: start.Add(slot * slotDuration), data: bufferpool.Get(1)}
			lane.runLocked(func() { lane.applyDetections(frame, []detector.Detection{{Box: objectBoxes['A']}}) })
		}
	}
	standby.alerts.held[0].heldAt = start.Std()
	standby.poll(owner, true)
	require.Empty(t, standby.publisher.events)
	standby.poll(owner, false)
	require.Len(t, standby.publisher.events, 1)
}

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
	dispatcher := c.startDispatcher("successor")
	owner.analyzeFrames(1, "")
	owner.analyzeFrames(int(2*cluster.MaxPositionMatchDistance/slotDuration), "A")
	c.waitUntil(func() bool {
		replica, _ := dispatcher.getReplica(t.Context(), "camera")
		return replica.Progress == owner.captureTime
	})
	first := c.waitForEvents(cluster.EventAlert, 1)[0]
	c.captureEnvs[0].Close()
	camera := makeOwnedCamera("successor")
	camera.LastMove = cluster.Move{From: "owner", Reason: cluster.MoveOwnerDead, Time: dispatcher.config.Clock.Now()}
	successor := c.openCamera(dispatcher, camera)
	c.waitUntil(func() bool {
		dispatcher.mutex.Lock()
		defer dispatcher.mutex.Unlock()
		return successor.alerts.peerReport.Progress != 0
	})
	successor.captureTime = owner.captureTime.Add(2 * time.Second)
	successor.analyzeFrames(1, "BA")
	for _, alert := range c.waitForEvents(cluster.EventAlert, 3)[1:] {
		require.Equal(t, alert.Alert.Box == objectBoxes['A'], cluster.MatchAlerts(&first, &alert))
		require.False(t, cluster.MatchOnsets(&first, &alert))
	}
}

func TestRepeatedDrainsRepeatNoAlert(t *testing.T) {
	clusterClock := nodetest.NewEnv(t, "clock", cluster.RoleCapture).Clock
	captureTime := clusterClock.Now()
	analyzeFrame := func(lanes ...steppedLane) {
		captureTime = captureTime.Add(slotDuration)
		for _, lane := range lanes {
			frame := analysisFrame{time: captureTime, data: bufferpool.Get(1)}
			lane.runLocked(func() { lane.applyDetections(frame, []detector.Detection{{Box: objectBoxes['A']}}) })
		}
	}
	owner := newSteppedLane("first", clusterClock)
	for _, name := range []string{"second", "third"} {
		successor := newSteppedLane(name, clusterClock)
		analyzeFrame(owner, successor)
		owner.Close()
		successor.Update(makeOwnedCamera(name))
		successor.poll(owner, true)
		require.True(t, successor.alerts.isPublishing)
		require.Empty(t, successor.publisher.events, name)
		owner = successor
	}
}
