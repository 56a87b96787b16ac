package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

// runBesideLeader gives ten cameras to a capture node in each of domains. capture-0 is on the leader's machine.
func runBesideLeader(t *testing.T, domains []string, test func(*testing.T, *harness)) {
	runHarness(t, 0, 2, 0, func(t *testing.T, h *harness) {
		h.startNode("control-0", cluster.RoleControl).Registration.Domain = domains[0]
		for index, domain := range domains {
			h.startNode(fmt.Sprint("capture-", index), cluster.RoleCapture).Registration.Domain = domain
		}
		for name, machine := range map[string]string{"capture-0": "control-0", "record-0": "control-0", "record-1": "capture-1"} {
			h.running[name].Registration.Machine = machine
		}
		h.running["record-0"].Registration.Domain, h.running["record-1"].Registration.Domain = domains[0], domains[1]
		h.advanceTime(time.Second)
		for index := range 10 * len(domains) {
			h.putCamera(fmt.Sprint(index), cluster.CameraSpec{BitrateMbps: 4})
		}
		h.advanceTime(2 * stablePeriod)
		h.requireOwnedCount(10, "capture-0", "capture-1")
		test(t, h)
	})
}

// delayHeartbeats advances the time by duration, in which the heartbeats of the named nodes arrive after their timeout.
func (h *harness) delayHeartbeats(duration time.Duration, names ...string) {
	h.delayHeartbeatsBy(600*time.Millisecond, duration, names...)
}

// delayHeartbeatsBy is delayHeartbeats for any delay. Heartbeats within their timeout are no retries.
func (h *harness) delayHeartbeatsBy(delay, duration time.Duration, names ...string) {
	for _, name := range names {
		heartbeat := h.running[name]
		delete(h.running, name)
		defer func() { h.running[name] = heartbeat }()
		late := *heartbeat
		late.IsRetry, late.Synchronized = delay > 400*time.Millisecond, true
		go func() {
			for range duration / delay {
				time.Sleep(delay - time.Millisecond)
				late.Time = h.clock.Now().Add(-delay)
				h.monitor.recordHeartbeat(&late)
			}
		}()
	}
	h.advanceTime(duration)
}

func (h *harness) requireOwnedCount(expected int, names ...string) {
	h.t.Helper()
	for _, name := range names {
		require.Equal(h.t, expected, h.store.load.GetOwnedCount(name), name)
	}
}

func TestCongestedLeaderSuspectsNoNodeBehindItsLink(t *testing.T) {
	for name, test := range map[string]struct{ domains, lateNodes []string }{
		"machine":                  {[]string{"", "", ""}, []string{"capture-1", "capture-2", "record-1"}},
		"rack":                     {[]string{"a", "b", "c", "a"}, []string{"capture-1", "capture-2", "record-1"}},
		"machine in the only rack": {[]string{"a", "a", "a"}, []string{"capture-1", "capture-2", "record-1"}},
	} {
		t.Run(name, func(t *testing.T) {
			runBesideLeader(t, test.domains, func(t *testing.T, h *harness) {
				h.delayHeartbeats(30*time.Second, test.lateNodes...)
				h.requireOwnedCount(10, "capture-1", "capture-2")
				require.Zero(t, h.store.nodes["record-1"].DownSince)

				retransmitting := h.running["capture-2"]
				delete(h.running, "capture-2")
				h.advanceTime(maxRetransmissionWait)
				h.running["capture-2"] = retransmitting
				h.advanceTime(stablePeriod)
				h.requireOwnedCount(10, "capture-1", "capture-2")

				delete(h.running, "capture-2")
				h.advanceTime(time.Second + tickInterval)
				h.requireOwnedCount(0, "capture-2")
			})
		})
	}
}

func TestFailoverBesideTheLeaderTakesOneSecondWithoutCongestion(t *testing.T) {
	const failoverTime = time.Second + tickInterval
	for name, test := range map[string]struct{ domains, deadNodes, lateNodes []string }{
		"the only other machine dies": {domains: []string{"", ""}, deadNodes: []string{"capture-1", "record-1"}},
		"the only other rack dies":    {domains: []string{"a", "b", "b"}, deadNodes: []string{"capture-1", "capture-2", "record-1"}},
		"one machine is late":         {domains: []string{"", "", ""}, lateNodes: []string{"capture-1", "record-1"}},
		"one other rack is late":      {domains: []string{"a", "b", "b"}, lateNodes: []string{"capture-1", "capture-2", "record-1"}},
		"two are late and one timely": {domains: []string{"a", "b", "b", "c"}, lateNodes: []string{"capture-1", "capture-2", "record-1"}},
	} {
		t.Run(name, func(t *testing.T) {
			runBesideLeader(t, test.domains, func(_ *testing.T, h *harness) {
				for _, name := range test.deadNodes {
					delete(h.running, name)
				}
				h.delayHeartbeats(failoverTime, test.lateNodes...)
				h.requireOwnedCount(0, "capture-1")
			})
		})
	}
}

func TestDeadNodeFailsOverWhileTheLeaderIsCongested(t *testing.T) {
	runBesideLeader(t, []string{"", "", "", ""}, func(_ *testing.T, h *harness) {
		delete(h.running, "capture-3")
		h.delayHeartbeats(maxExcusedSilence+maxRetransmissionWait+time.Second+tickInterval, "capture-1", "capture-2", "record-1")
		h.requireOwnedCount(0, "capture-3")
		require.Zero(t, h.store.nodes["capture-1"].DownSince+h.store.nodes["capture-2"].DownSince)
	})
}

func TestDelayAtTheLeaderPostponesNoFailoverWithoutNeed(t *testing.T) {
	for name, delay := range map[string]time.Duration{
		"heartbeats are answered": 260 * time.Millisecond, "no capture node is beside the leader": 380 * time.Millisecond,
	} {
		t.Run(name, func(t *testing.T) {
			runBesideLeader(t, []string{"", "", "", ""}, func(_ *testing.T, h *harness) {
				lateNodes := []string{"capture-1", "capture-2", "record-1"}
				if name == "no capture node is beside the leader" {
					moved := h.running["capture-0"]
					moved.Registration = new(*moved.Registration)
					moved.Registration.Machine, lateNodes = "capture-0", append(lateNodes, "capture-0")
					h.advanceTime(stablePeriod)
				}
				delete(h.running, "capture-3")
				h.delayHeartbeatsBy(delay, 3*time.Second, lateNodes...)
				h.requireOwnedCount(0, "capture-3")
			})
		})
	}
}

func TestCongestedLeaderOfTwoMachinesLeavesTheOthersCameras(t *testing.T) {
	runBesideLeader(t, []string{"", ""}, func(t *testing.T, h *harness) {
		report := h.running["capture-0"].Report.Capture
		for id, camera := range h.store.cameras {
			if camera.Owner == "capture-0" {
				report.Sessions = append(report.Sessions, cluster.SessionReport{Camera: id, IsConnected: true, ReceiveDelay: time.Second})
			}
		}
		h.delayHeartbeats(3*time.Second, "capture-1", "record-1")
		knownbug.ExpectFailure(t, "congested-leader-takes-cameras", func(t knownbug.T) {
			require.GreaterOrEqual(t, h.store.load.GetOwnedCount("capture-1"), 10)
		})
	})
}
