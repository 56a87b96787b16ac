package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// electAfterAttempts elects a follower at which the running nodes that isHeard accepts have retried for a second.
func (h *harness) electAfterAttempts(isHeard func(name string) bool) {
	var attempts heartbeatAttempts
	for range 4 {
		for name, heartbeat := range h.running {
			if isHeard(name) {
				attempts.recordAttempt(&controlclient.Heartbeat{Name: name, CallerRole: heartbeat.Registration.Role})
			}
		}
		time.Sleep(250 * time.Millisecond)
	}
	h.earlySilences = attempts.findSilentNodes(h.store.getLayout().ListNodes(cluster.RoleCapture))
	h.electLeader(h.store.clone())
}

func TestNodeThatFailsWithTheLeaderIsDeadHalfASecondAfterTheElection(t *testing.T) {
	runHalls(t, false, func(t *testing.T, h *harness) {
		h.stopNodes(func(node cluster.Node) bool { return node.Machine == "machine-0" })
		h.electAfterAttempts(func(string) bool { return true })
		h.advanceTime(maxEarlySilence)
		require.Empty(t, h.listDownNodes())
		h.advanceTime(tickInterval)
		require.Equal(t, []string{"capture-0"}, h.listDownNodes())
	})
}

func TestRelayedRetryGivesANodeThatWasSilentInTheElectionTheUsualTimeout(t *testing.T) {
	runHalls(t, false, func(t *testing.T, h *harness) {
		relayed := h.running["capture-0"]
		delete(h.running, "capture-0")
		h.electAfterAttempts(func(string) bool { return true })
		h.advanceTime(electionGracePeriod)
		retry := *relayed
		retry.IsRetry = true
		h.monitor.recordHeartbeat(&retry)
		h.advanceTime(900 * time.Millisecond)
		require.Empty(t, h.listDownNodes())
	})
}

func TestNodeThatAnswersTheNewLeaderGetsTheUsualTimeout(t *testing.T) {
	runHalls(t, false, func(t *testing.T, h *harness) {
		delete(h.running, "capture-0") // its heartbeats go to the deposed leader
		h.electAfterAttempts(func(string) bool { return true })
		h.monitor.cancelEarlySilence("capture-0")
		h.advanceTime(electionGracePeriod + 900*time.Millisecond)
		require.Empty(t, h.listDownNodes())
	})
}

func TestFollowerThatHeardAMinorityShortensNoTimeout(t *testing.T) {
	runHalls(t, false, func(t *testing.T, h *harness) {
		heard := []string{"capture-1", "capture-2", "capture-3", "capture-4"}
		h.electAfterAttempts(func(name string) bool { return slices.Contains(heard, name) })
		require.Empty(t, h.earlySilences)
	})
}
