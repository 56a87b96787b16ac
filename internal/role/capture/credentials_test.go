package capture

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/simulation/simulator"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

// startCandidate runs a pipeline that receives a simulated camera over RTSP and stores nothing.
func startCandidate(t *testing.T, behavior simulator.Behavior, password string) *pipeline {
	camera := startRTSPCamera(t, shortGOP, behavior)
	env := nodetest.NewMemoryNetwork(t).NewEnv(t, "candidate", cluster.RoleCapture)
	shared := &services{
		env: env, config: Config{SegmentDuration: time.Second}, counters: newCounters(env.Metrics), dialSocket: dialMemory,
		encoder: newEncoder(2, env.Config.Scheduler, env.Work),
		spool:   newSpool(vfs.NewMemory(), "spool", 0, env.Cipher, env.Logger),
	}
	ctx, stopEncoder := context.WithCancel(context.Background())
	go shared.encoder.run(ctx)
	finished := make(chan *pipeline)
	p := startPipeline(shared, cluster.Camera{ID: testCameraID, Owner: "owner", Candidate: "candidate",
		Spec: cluster.CameraSpec{
			MainURL: camera.MainURL, Username: "operator", Password: password, BitrateMbps: 1,
		}}, newBacklog(testCameraID, shared.spool, &shared.budget), finished)
	t.Cleanup(func() {
		p.stop()
		<-finished
		stopEncoder()
	})
	return p
}

func (p *pipeline) setPassword(password string) {
	camera := *p.assignment.getCamera()
	camera.Spec.Password = password
	p.update(camera)
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, 10*time.Millisecond, description)
}

func TestChangedCredentialsKeepTheSessionAndArePendingUntilAccepted(t *testing.T) {
	for name, test := range map[string]struct {
		behavior        simulator.Behavior
		expectedPending bool
	}{
		"rejected": {simulator.Behavior{Username: "operator", Password: "old"}, true},
		"accepted": {simulator.Behavior{}, false},
	} {
		t.Run(name, func(t *testing.T) {
			clocktest.Run(t, func(t *testing.T) {
				p := startCandidate(t, test.behavior, "old")
				waitUntil(t, "video arrives", func() bool { return p.reception.getStreamingSince() != 0 })
				since := p.reception.getStreamingSince()
				p.setPassword("new")
				changedAt := p.env.Clock.Now()
				waitUntil(t, "video continues", func() bool {
					return p.reception.segmenter.hasCertainlyPassed(changedAt.Add(time.Second)) &&
						p.getStatus(changedAt, false).HasPendingCredentials == test.expectedPending
				})
				require.Equal(t, since, p.reception.getStreamingSince())
				require.EqualValues(t, 1, p.counters.sessions.Load())
			})
		})
	}
}

func TestNewCredentialsReplaceRejectedOnes(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		p := startCandidate(t, simulator.Behavior{Username: "operator", Password: "new"}, "old")
		waitUntil(t, "the login fails", func() bool { return p.observer.gaps.getState().Cause == cluster.CauseAuthenticationFailed })
		p.setPassword("new")
		waitUntil(t, "video arrives", func() bool { return p.reception.getStreamingSince() != 0 })
		require.False(t, p.dialer.hasPendingCredentials())
	})
}
