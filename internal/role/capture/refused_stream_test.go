package capture

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/simulation/simulator"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

// refusingProxy forwards one stream until refuseSessions, and then closes every connection.
type refusingProxy struct {
	refusedCount atomic.Int64
	refusal      chan struct{}
	once         sync.Once
}

func (r *refusingProxy) refuseSessions() { r.once.Do(func() { close(r.refusal) }) }

func (r *refusingProxy) forwardConnection(client, camera net.Conn) {
	select {
	case <-r.refusal:
		r.refusedCount.Add(1)
		_, _ = client.Read(make([]byte, 4096))
		return
	default:
	}
	go func() { _, _ = io.Copy(client, camera) }()
	go func() { _, _ = io.Copy(camera, client) }()
	<-r.refusal
}

// waitPastFirstYield waits for twice as many refusals of each of nodeCount nodes as precede the first yield.
func (r *refusingProxy) waitPastFirstYield(t *testing.T, nodeCount int64) {
	waitUntil(t, "the refusal has lasted", func() bool {
		return r.refusedCount.Load() > 2*nodeCount*int64((stallThreshold+yieldDuration)/redialInterval)
	})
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

func (y *substreamYield) hasYielded() bool { return y.getRemainingTime() > -time.Hour }

func TestOwnerKeepsTheSubstreamOfACameraThatHasServedBothStreams(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, proxy := startClusterWithRefusingProxy(t, cluster.PriorityNormal, true)
		c.assignCamera("capture-0", "")
		owner := c.startRTSPPipeline("capture-0")
		waitUntil(t, "the owner has both streams", owner.arbiter.hasHadBothStreams.Load)
		proxy.refuseSessions()
		proxy.waitPastFirstYield(t, 1)
		require.False(t, owner.arbiter.ownerYield.hasYielded())
	})
}

func TestOwnerKeepsTheSubstreamOfACameraThatRefusesItsMainStreamFromTheStart(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, proxy := startClusterWithRefusingProxy(t, cluster.PriorityNormal, true)
		proxy.refuseSessions()
		c.assignCamera("capture-0", "")
		owner := c.startRTSPPipeline("capture-0")
		waitUntil(t, "the owner has yielded, or has been refused for 20 s", func() bool {
			return owner.arbiter.ownerYield.hasYielded() || proxy.refusedCount.Load() > int64(20*time.Second/redialInterval)
		})
		knownbug.ExpectFailure(t, "one-stream-refused", func(t knownbug.T) { require.False(t, owner.arbiter.ownerYield.hasYielded()) })
	})
}

func TestStandbyKeepsTheMainStreamOfACameraThatHasServedThreeSessions(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, proxy := startClusterWithRefusingProxy(t, cluster.PriorityCritical, false)
		c.assignCamera("capture-0", "capture-1")
		c.startRTSPPipeline("capture-0")
		standby := c.startRTSPPipeline("capture-1")
		waitUntil(t, "the camera serves three sessions", standby.arbiter.hasHadThirdSession.Load)
		proxy.refuseSessions()
		proxy.waitPastFirstYield(t, 2)
		require.False(t, standby.arbiter.mainStreamYield.hasYielded())
	})
}

func TestStandbyThatYieldsItsMainStreamIsNotReportedLate(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, proxy := startClusterWithRefusingProxy(t, cluster.PriorityCritical, false)
		proxy.refuseSessions()
		c.assignCamera("capture-0", "capture-1")
		c.startRTSPPipeline("capture-0")
		standby := c.startRTSPPipeline("capture-1")
		waitUntil(t, "the standby has yielded", func() bool {
			return standby.arbiter.mainStreamYield.hasYielded() && standby.reception.getReceiveDelay(c.clock.Now()) > 2*cluster.MaxTimelyDelay
		})
		require.Positive(t, standby.arbiter.mainStreamYield.getRemainingTime())
		require.Zero(t, standby.getSessionReport(c.clock.Now()).ReceiveDelay)
		waitUntil(t, "the standby has video again", func() bool { return standby.reception.getStreamingSince() != 0 })
	})
}
