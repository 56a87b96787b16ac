package control

import (
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

const (
	// duplicateWarningPeriod is how long the status names a refused process after its last heartbeat.
	duplicateWarningPeriod = time.Minute
	// addressReservationPeriod lets a running node reach a new leader. It ends early enough for a record node with a new
	// address to take part in the choice of the clock at a cold start.
	addressReservationPeriod = coldStartGracePeriod / 2
)

// duplicateState tells a restart of a node from a second process with its name, as on a cloned machine.
type duplicateState struct {
	// replacedIncarnation had the name until replacedAt.
	replacedIncarnation string
	replacedAt          time.Time
	refusedIncarnation  string
	refusedAddress      string
	refusedAt           time.Time
}

// checkDuplicate refuses a heartbeat of a second process while the one that has the name is alive. A process with the
// same address counts as a restart, unless the process that it replaced sends heartbeats again.
func (h *nodeHealth) checkDuplicate(heartbeat *controlclient.Heartbeat) *controlclient.Error {
	if h == nil || heartbeat.Registration == nil || heartbeat.Incarnation == h.incarnation {
		return nil
	}
	state, address := &h.duplicate, heartbeat.Registration.Address
	isContested := h.isAlive() && !h.report.Stopping
	switch {
	case isContested && heartbeat.Incarnation == state.replacedIncarnation && address == h.registration.Address:
		if time.Since(state.replacedAt) < controlclient.GetHeartbeatInterval(h.role) {
			return controlclient.ErrUnavailable // It may have been sent before the restart.
		}
		*state = duplicateState{refusedIncarnation: h.incarnation}
	case isContested && (address != h.registration.Address || heartbeat.Incarnation == state.refusedIncarnation):
		state.refusedIncarnation, state.refusedAddress, state.refusedAt = heartbeat.Incarnation, address, time.Now()
		return controlclient.ErrDuplicate.WithMessage("node %q is already running at %s: if this machine is a clone, "+
			"delete its faircam directories and join it under a name of its own", heartbeat.Name, h.registration.Address)
	default:
		state.replacedIncarnation, state.replacedAt = h.incarnation, time.Now()
	}
	return nil
}

// admitHeartbeat records heartbeat unless its name is reserved. stored is the node with that name in the control state.
func (m *monitor) admitHeartbeat(heartbeat *controlclient.Heartbeat, stored cluster.Node) controlclient.HeartbeatReply {
	if m.isNameReserved(heartbeat, stored) {
		return controlclient.HeartbeatReply{Err: controlclient.ErrUnavailable}
	}
	if err := m.checkWitness(heartbeat, stored); err != nil {
		return controlclient.HeartbeatReply{Err: err}
	}
	return m.recordHeartbeat(heartbeat)
}

// isNameReserved reports whether heartbeat must wait for the process at stored.Address.
// A new leader has heard from no process, so checkDuplicate alone would give the name to the first one.
func (m *monitor) isNameReserved(heartbeat *controlclient.Heartbeat, stored cluster.Node) bool {
	if heartbeat.Registration == nil || heartbeat.Name == m.leaderName || stored.Address == "" ||
		stored.Address == heartbeat.Registration.Address || stored.DownSince != 0 || stored.IsAbsentSinceRestore {
		return false
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	health := m.nodes[heartbeat.Name]
	return (health == nil || health.registration == nil) && time.Since(m.resumedAt) < addressReservationPeriod
}

func addDuplicateWarning(status *statusBuilder, name string, health *nodeHealth) {
	if time.Since(health.duplicate.refusedAt) < duplicateWarningPeriod {
		status.addWarning("duplicate_node", name, "a second process at %s uses the name %s and is refused: stop it, and "+
			"join its machine under a name of its own", health.duplicate.refusedAddress, name)
	}
}
