package control

import (
	"context"
	"log/slog"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

func TestRepeatedlyStalledLeaderSuspectsOnlyTheDeadNode(t *testing.T) {
	runHarness(t, 3, 2, 30, func(t *testing.T, h *harness) {
		running := h.running
		delete(running, "capture-0")
		for range 3 { // The leader runs for 1.5 s between the first stall and the end.
			require.Equal(t, 10, h.store.load.GetOwnedCount("capture-0"))
			time.Sleep(time.Second)
			h.running = nil
			h.advanceTime(3 * tickInterval)
			h.running = running
			h.advanceTime(3 * tickInterval)
		}
		require.Equal(t, 15, h.store.load.GetOwnedCount("capture-1"))
		require.Equal(t, 15, h.store.load.GetOwnedCount("capture-2"))
	})
}

func TestLastNodeToReturnFromASharedSilenceKeepsItsCameras(t *testing.T) {
	runHarness(t, 3, 2, 30, func(t *testing.T, h *harness) {
		running, expected := h.running, h.store.clone().cameras
		h.running = nil
		h.advanceTime(1200 * time.Millisecond)
		h.running = maps.Clone(running)
		delete(h.running, "capture-0")
		h.advanceTime(electionGracePeriod)
		h.running = running
		h.advanceTime(time.Second)
		for id, camera := range h.store.cameras {
			require.Equal(t, expected[id].Epochs, camera.Epochs)
		}
	})
}

// runWithSkewedLeader runs test with a leader that has just started with a wall clock 1 h ahead, and
// then requires that it has chosen the true time.
func runWithSkewedLeader(t *testing.T, test func(*monitor)) {
	clocktest.Run(t, func(t *testing.T) {
		leaderClock := clock.New()
		leaderClock.SetWallSkew(time.Hour)
		leaderClock.AssumeWallOffset(0)
		monitor := newMonitor("leader", "leader", leaderClock, slog.New(slog.DiscardHandler))
		test(monitor)
		require.True(t, monitor.timekeeping.isChosen)
		require.Zero(t, time.Since(leaderClock.Now().Std()))
	})
}

func buildClockHeartbeat(name string, isSynchronized bool) *controlclient.Heartbeat {
	return &controlclient.Heartbeat{
		Name: name, Registration: &cluster.Node{Machine: name, FormatVersion: cluster.FormatVersion}, Time: clock.FromStd(time.Now()), Synchronized: isSynchronized,
	}
}

func runChecks(m *monitor, duration time.Duration) {
	for range duration / tickInterval {
		time.Sleep(tickInterval)
		m.checkNodes()
	}
}

func TestStallDoesNotCountTowardTheClockChoiceTimeout(t *testing.T) {
	runWithSkewedLeader(t, func(m *monitor) {
		m.requireClock()
		time.Sleep(time.Minute)
		runChecks(m, clockChoiceTimeout)
		m.recordHeartbeat(buildClockHeartbeat("a", true))
	})
}

func TestRequestAheadOfItsNodesHeartbeatDoesNotChooseTheClock(t *testing.T) {
	runWithSkewedLeader(t, func(m *monitor) {
		ctx, cancel := context.WithCancel(context.Background())
		cancel()
		(&leader{monitor: m}).submitRequest(ctx, &controlclient.Request{CallerRole: cluster.RoleGateway})
		runChecks(m, time.Minute)
		m.recordHeartbeat(buildClockHeartbeat("a", true))
	})
}

func TestHeartbeatsHeldByAStallDoNotChooseTheClock(t *testing.T) {
	for _, isSynchronized := range []bool{false, true} {
		for _, checkDuration := range []time.Duration{0, tickInterval} {
			runWithSkewedLeader(t, func(m *monitor) {
				first, second := buildClockHeartbeat("a", isSynchronized), buildClockHeartbeat("b", isSynchronized)
				time.Sleep(time.Minute)
				runChecks(m, checkDuration)
				m.recordHeartbeat(first)
				m.recordHeartbeat(second)
				runChecks(m, tickInterval+electionGracePeriod)
				m.recordHeartbeat(buildClockHeartbeat("a", isSynchronized))
				m.recordHeartbeat(buildClockHeartbeat("b", isSynchronized))
			})
		}
	}
}

func TestDelayedRetryDoesNotChooseTheClock(t *testing.T) {
	runWithSkewedLeader(t, func(m *monitor) {
		retry := buildClockHeartbeat("a", true)
		retry.IsRetry = true
		runChecks(m, 3*tickInterval)
		m.recordHeartbeat(retry)
		m.recordHeartbeat(buildClockHeartbeat("a", true))
	})
}
