package analysis

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/eventlog"
	eventpublisher "github.com/faircam/faircam/internal/eventlog/publisher"
	eventstore "github.com/faircam/faircam/internal/eventlog/store"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/role/detect"
	"github.com/faircam/faircam/internal/testutil/eventlogtest"
)

const (
	slotDuration     = detector.SlotDuration
	emptyPicture     = "empty"
	intrusionPicture = "A"
)

var objectBoxes = map[byte]detector.Box{'A': {0.1, 0.6, 0.1, 0.2}, 'B': {0.7, 0.6, 0.1, 0.2}}

// testDetector reports the objects that a frame names by their keys in objectBoxes. In a picture it reports
// object A if the pixel in the middle of occupiedScene's object is dark.
type testDetector struct {
	env           *node.Env
	receivedCount atomic.Int64
	failing       atomic.Bool
	gate          sync.RWMutex // a batch waits while it is locked
}

func (d *testDetector) Detect(_ context.Context, inputs []detector.Input) []detector.Result {
	d.receivedCount.Add(int64(len(inputs)))
	d.gate.RLock()
	defer d.gate.RUnlock()
	results := make([]detector.Result, len(inputs))
	for index, input := range inputs {
		if d.failing.Load() {
			results[index].Err = errors.New("model server is down")
			continue
		}
		if picture, err := detector.ParsePicture(input.Data); err == nil {
			input.Data = []byte(map[bool]string{true: intrusionPicture}[picture.Data[250*640+320] < 60])
		}
		for _, key := range input.Data {
			if box, isObject := objectBoxes[key]; isObject {
				results[index].Detections = append(results[index].Detections, detector.Detection{Box: box, Confidence: 1})
			}
		}
	}
	return results
}

type testCluster struct {
	eventlogtest.Control
	t           testing.TB
	detectors   []*testDetector
	captureEnvs []*node.Env
	query       *eventlog.Client
	scenePath   string // of the dispatchers that start from now on
}

func newTestCluster(t testing.TB, detectorCount int) *testCluster {
	c := &testCluster{t: t}
	for index := range 2 {
		env := c.AddNode(t, fmt.Sprint("record-", index), cluster.RoleRecord)
		c.UpdateNode(env.Config.Name, func(added *cluster.Node) { added.JoinedAt = env.Clock.Now() })
		store := eventstore.Open(env.GetEventEnvironment(), c, eventstore.Options{Directory: t.TempDir()})
		t.Cleanup(func() { require.NoError(t, store.Close()) })
	}
	for index := range detectorCount {
		fake := &testDetector{env: c.AddNode(t, fmt.Sprint("detect-", index), cluster.RoleDetect)}
		methods := map[cluster.Detector]detector.Detector{cluster.DetectorSynthetic: fake, cluster.DetectorInference: fake}
		t.Cleanup(detect.NewServer(fake.env, methods, 1, 400).Close)
		c.detectors = append(c.detectors, fake)
	}
	c.query = eventlog.NewClient(c.AddNode(t, "gateway-0", cluster.RoleGateway).Client, c)
	t.Cleanup(c.query.Close)
	return c
}

func (c *testCluster) waitUntil(condition func() bool) {
	c.t.Helper()
	require.Eventually(c.t, condition, 20*time.Second, 2*time.Millisecond)
}

func (c *testCluster) startDispatcher(name string, options ...func(*node.Config)) *Dispatcher {
	env := c.AddNode(c.t, name, cluster.RoleCapture, options...)
	publisher := eventpublisher.New(env.GetEventEnvironment(), c)
	c.t.Cleanup(publisher.Close)
	dispatcher := NewDispatcher(Config{
		NodeName: name, Clock: env.Clock, Client: env.Client, Server: env.Server, Metrics: env.Metrics, Logger: env.Logger,
		Scheduler: env.Config.Scheduler, ScenePath: c.scenePath,
	}, c, publisher)
	c.captureEnvs = append(c.captureEnvs, env)
	c.t.Cleanup(dispatcher.Close)
	return dispatcher
}

// waitForEvents returns the stored events of a type once there are at least count.
func (c *testCluster) waitForEvents(eventType cluster.EventType, count int) (events []cluster.Event) {
	c.t.Helper()
	c.waitUntil(func() bool {
		page, _ := c.query.List(c.t.Context(), eventlog.ListOptions{Type: eventType})
		events = page.Events
		return len(events) >= count
	})
	return events
}

// testLane feeds a lane with frames whose capture times do not depend on the test's speed.
type testLane struct {
	*Lane
	cluster     *testCluster
	captureTime clock.Time
}

func (c *testCluster) openLane(dispatcher *Dispatcher, cameraID string, detector cluster.Detector) *testLane {
	return c.openCamera(dispatcher, cluster.Camera{
		ID: cameraID, Owner: dispatcher.config.NodeName, Spec: cluster.CameraSpec{Detector: detector},
	})
}

func (c *testCluster) openCamera(dispatcher *Dispatcher, camera cluster.Camera) *testLane {
	lane := dispatcher.OpenLane(camera)
	c.t.Cleanup(lane.Close)
	c.waitUntil(func() bool { return dispatcher.GetReport().UsableDetectCount == len(c.detectors) })
	return &testLane{lane, c, clock.Time(1000 * time.Hour)}
}

// offerFrame does not wait for dispatchDelay, so the frame is in flight on return if a connection has credit.
func (l *testLane) offerFrame(interval time.Duration, picture string) {
	l.captureTime = l.captureTime.Add(interval)
	l.Offer(media.Frame{Time: l.captureTime, Data: []byte(picture)})
	l.dispatcher.mutex.Lock()
	defer l.dispatcher.mutex.Unlock()
	l.pool.dispatchFrames(time.Now())
}

func (l *testLane) waitUntilAnalyzed() {
	l.cluster.t.Helper()
	l.cluster.waitUntil(func() bool {
		status := l.GetStatus()
		stage := status.Stages[len(status.Stages)-1]
		return status.NewestAnalyzed == l.captureTime && stage.InFlight+stage.QueueDepth == 0
	})
}

func (l *testLane) analyzeFrames(frameCount int, picture string) {
	l.cluster.t.Helper()
	for range frameCount {
		l.offerFrame(slotDuration, picture)
		l.waitUntilAnalyzed()
	}
}
