package capture

import (
	"context"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/capture/device"
	"github.com/faircam/faircam/internal/simulation/simulator"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

// refusingProxy forwards one stream until refuseSessions, and then closes every connection.
type refusingProxy struct {
	refusal chan struct{}
	once    sync.Once
}

func (r *refusingProxy) refuseSessions() { r.once.Do(func() { close(r.refusal) }) }

func (r *refusingProxy) forwardConnection(client, camera net.Conn) {
	select {
	case <-r.refusal:
		_, _ = client.Read(make([]byte, 4096))
		return
	default:
	}
	go func() { _, _ = io.Copy(client, camera) }()
	go func() { _, _ = io.Copy(camera, client) }()
	<-r.refusal
}

// startClusterWithRefusingProxy puts the proxy before the main stream or the substream of a camera without a session limit.
func startClusterWithRefusingProxy(t *testing.T, priority cluster.Priority, isMain bool) (*testCluster, *refusingProxy) {
	source, proxy := startRTSPCamera(t, shortGOP, simulator.Behavior{}), &refusingProxy{refusal: make(chan struct{})}
	context.AfterFunc(t.Context(), proxy.refuseSessions)
	c := startTestCluster(t, priority, cameraModel{})
	c.updateCamera(func(camera *cluster.Camera) {
		spec := &camera.Spec
		spec.MainURL, spec.SubURL, spec.Detector = source.MainURL, source.SubURL, cluster.DetectorSynthetic
		proxiedURL := &spec.SubURL
		if isMain {
			proxiedURL = &spec.MainURL
		}
		*proxiedURL = startCameraProxy(t, *proxiedURL, proxy.forwardConnection)
	})
	return c, proxy
}

func TestOwnerKeepsTheSubstreamOfACameraThatRefusesItsMainStream(t *testing.T) {
	for _, isRefusedFromStart := range []bool{false, true} {
		clocktest.Run(t, func(t *testing.T) {
			c, proxy := startClusterWithRefusingProxy(t, cluster.PriorityNormal, true)
			if isRefusedFromStart {
				proxy.refuseSessions()
			}
			c.assignCamera("capture-0", "")
			owner := c.startRTSPPipeline("capture-0")
			time.Sleep(2 * time.Second)
			require.Equal(t, !isRefusedFromStart, owner.hasBothStreams())
			sessionStart := owner.sub.reception.getState().sessionStart
			proxy.refuseSessions()
			time.Sleep(yieldTestDuration)
			require.True(t, owner.ranks.isMainStreamRefused.Load())
			require.NoError(t, owner.sub.reception.getFailure())
			require.Equal(t, sessionStart, owner.sub.reception.getState().sessionStart)
		})
	}
}

func TestStandbyKeepsTheMainStreamOfACameraThatRefusesItsSubstream(t *testing.T) {
	for _, isRefusedFromStart := range []bool{false, true} {
		clocktest.Run(t, func(t *testing.T) {
			c, proxy := startClusterWithRefusingProxy(t, cluster.PriorityCritical, false)
			if isRefusedFromStart {
				proxy.refuseSessions()
			}
			c.assignCamera("capture-0", "capture-1")
			c.startRTSPPipeline("capture-0")
			standby := c.startRTSPPipeline("capture-1")
			waitUntil(t, "the standby has video", standby.reception.isStreaming)
			streamingSince := standby.reception.getStreamingSince()
			time.Sleep(5 * time.Second)
			require.Equal(t, !isRefusedFromStart, standby.hasBothStreams())
			proxy.refuseSessions()
			time.Sleep(yieldTestDuration)
			require.Equal(t, device.Conflict{Exists: true, MayYield: true}, standby.ranks.getMainStreamConflict())
			require.Equal(t, streamingSince, standby.reception.getStreamingSince())
		})
	}
}

func TestStandbyThatYieldsItsMainStreamIsNotReportedLate(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, proxy := startClusterWithRefusingProxy(t, cluster.PriorityCritical, false)
		proxy.refuseSessions()
		c.updateCamera(func(camera *cluster.Camera) {
			camera.Spec.MainURL = (&sessionLimiter{}).startProxy(t, "main", camera.Spec.MainURL)
		})
		c.assignCamera("capture-0", "capture-1")
		c.startRTSPPipeline("capture-0")
		standby := c.startRTSPPipeline("capture-1")
		waitUntil(t, "the standby has video", standby.reception.isStreaming)
		stream := standby.reception.getState().stream
		waitUntil(t, "the standby has yielded", func() bool {
			return stream.HasYieldedWithin(time.Hour) && standby.reception.getReceiveDelay(c.clock.Now()) > 2*cluster.MaxTimelyDelay
		})
		require.True(t, stream.HasYieldedWithin(0))
		require.Zero(t, standby.getSessionReport(c.clock.Now()).ReceiveDelay)
		waitUntil(t, "the standby has video again", standby.reception.isStreaming)
	})
}
