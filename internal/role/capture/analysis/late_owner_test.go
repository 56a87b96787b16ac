package analysis

import (
	"image"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/eventlogtest"
	"github.com/faircam/faircam/internal/testutil/knownbug"
	"github.com/faircam/faircam/internal/testutil/mediatest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

// lateOwnerCluster runs in virtual time. Its camera has moved from a node that is down and has the only copy of the
// empty scene.
type lateOwnerCluster struct {
	eventlogtest.Control
	t         *testing.T
	network   *nodetest.MemoryNetwork
	saved     savedScene
	successor *Lane
}

func startLateOwnerCluster(t *testing.T) *lateOwnerCluster {
	c := &lateOwnerCluster{t: t, network: nodetest.NewMemoryNetwork(t)}
	camera := cluster.Camera{ID: "camera", Owner: "before-restart", Spec: cluster.CameraSpec{Detector: cluster.DetectorMotion}}
	owner := c.startDispatcher(camera.Owner)
	lane := owner.OpenLane(camera)
	emitScene(lane, 3*time.Second, mediatest.Scene{})
	lane.Close()
	now := owner.config.Clock.Now()
	c.saved = savedScene{owner.savedScenes.getScene(camera.ID, now), now}
	require.NotEmpty(t, c.saved.Scene.Background)

	c.Update(func(state *eventlogtest.State) { state.Nodes = []cluster.Node{{Name: "owner", Address: "owner"}} })
	camera.Owner, camera.LastMove = "successor", cluster.Move{From: "owner", Time: 1, Reason: cluster.MoveOwnerDead}
	c.successor = c.startDispatcher("successor").OpenLane(camera)
	t.Cleanup(c.successor.Close)
	return c
}

// startDispatcher gives the node an event group without scene copies.
func (c *lateOwnerCluster) startDispatcher(name string) *Dispatcher {
	env := c.network.NewEnv(c.t, name, cluster.RoleCapture)
	env.Clock.Adjust(0, 0)
	dispatcher := NewDispatcher(Config{
		NodeName: name, Clock: env.Clock, Client: env.Client, Server: env.Server, Metrics: env.Metrics, Logger: env.Logger,
	}, c, &memoryPublisher{stays: &eventlog.StayCache{}, isCutOff: func() bool { return false }})
	c.t.Cleanup(dispatcher.Close)
	return dispatcher
}

func (c *lateOwnerCluster) startFormerOwner() {
	c.startDispatcher("owner").savedScenes.setScene("camera", c.saved)
}

func (c *lateOwnerCluster) countAlerts() int {
	publisher, ids := c.successor.dispatcher.publisher.(*memoryPublisher), map[string]bool{}
	publisher.mutex.Lock()
	defer publisher.mutex.Unlock()
	for _, event := range publisher.events {
		if event.Type == cluster.EventAlert {
			ids[event.ID] = true
		}
	}
	return len(ids)
}

func emitScene(lane *Lane, duration time.Duration, scene mediatest.Scene) {
	picture := detector.NewPicture(image.Pt(128, 72))
	scene.Render(nil).ScaleInto(picture)
	for range duration / slotDuration {
		time.Sleep(slotDuration)
		lane.pictures.Emit(lane.dispatcher.config.Clock.Now(), picture, false)
	}
}

func TestStillPersonAlertsWhenTheFormerOwnerReturns(t *testing.T) {
	countAlertsAfter := func(downtime time.Duration) (alertCount int) {
		clocktest.Run(t, func(t *testing.T) {
			c := startLateOwnerCluster(t)
			emitScene(c.successor, downtime, occupiedScene)
			c.startFormerOwner()
			emitScene(c.successor, 20*time.Second, occupiedScene)
			alertCount = c.countAlerts()
		})
		return alertCount
	}
	require.Equal(t, 1, countAlertsAfter(30*time.Second))
	alertCount := countAlertsAfter(6 * time.Minute)
	knownbug.ExpectFailure(t, "still-person-after-crash", func(t knownbug.T) { require.Equal(t, 1, alertCount) })
}

func TestReturnOfTheFormerOwnerRepeatsNoAlertOfAnAbsorbedPerson(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c := startLateOwnerCluster(t)
		emitScene(c.successor, 5*time.Second, mediatest.Scene{})
		emitScene(c.successor, 6*time.Minute, occupiedScene)
		require.Equal(t, 1, c.countAlerts())
		c.startFormerOwner()
		emitScene(c.successor, 20*time.Second, occupiedScene)
		require.Equal(t, 1, c.countAlerts())
	})
}
