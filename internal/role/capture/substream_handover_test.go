package capture

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog/publisher"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/role/capture/analysis"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/eventlogtest"
)

func TestPlannedMoveWaitsForSubstreamKeyframe(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
		env, control := nodes[1].env, &eventlogtest.Control{}
		eventEnv := env.GetEventEnvironment()
		eventEnv.DataDir = t.TempDir()
		events := publisher.New(eventEnv, control)
		defer events.Close()
		dispatcher := analysis.NewDispatcher(analysis.Config{Clock: env.Clock, Server: env.Server}, control, events)
		defer dispatcher.Close()
		lane := dispatcher.OpenLane(cluster.Camera{})
		c.assignCamera("capture-0", "")
		time.Sleep(5 * time.Second)
		move := c.runTrial(nodes[1], cluster.MoveDrain, time.Minute)
		c.moveCamera("capture-1", "", move)
		nodes[1].getPipeline(testCameraID).sub.reception.setLane(lane)
		time.Sleep(9 * time.Second)
		require.NotNil(t, nodes[0].getPipeline(testCameraID))
		lane.Offer(media.Frame{Keyframe: true})
		time.Sleep(9 * time.Second)
		require.Nil(t, nodes[0].getPipeline(testCameraID))
		c.requireEveryFrame(c.getFrameIndex() - 50)
	})
}
