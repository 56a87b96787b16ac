package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// runElectionWithSecondAddress elects a leader, and passes test a heartbeat of record-0 from its stored address and one
// from another address. Neither has been sent.
func runElectionWithSecondAddress(t *testing.T, test func(h *harness, original, second *controlclient.Heartbeat)) {
	runHarness(t, 0, 0, 0, func(_ *testing.T, h *harness) {
		original := h.startNode("record-0", cluster.RoleRecord)
		original.Registration.Address = "original:1"
		h.advanceTime(time.Second)
		second := *original
		second.Incarnation, second.Registration = "second", new(*original.Registration)
		second.Registration.Address = "second:1"
		delete(h.running, "record-0")
		h.electLeader(h.store.clone())
		test(h, original, &second)
	})
}

func TestCloneThatReachesANewLeaderFirstDoesNotGetTheName(t *testing.T) {
	runElectionWithSecondAddress(t, func(h *harness, original, clone *controlclient.Heartbeat) {
		h.monitor.admitHeartbeat(clone, h.store.nodes["record-0"])
		h.advanceTime(time.Second)
		require.Equal(h.t, "original:1", h.store.nodes["record-0"].Address)
		require.Nil(h.t, h.monitor.admitHeartbeat(original, h.store.nodes["record-0"]).Err)
		require.ErrorIs(h.t, h.monitor.admitHeartbeat(clone, h.store.nodes["record-0"]).Err, controlclient.ErrDuplicate)
	})
}

func TestNodeWithANewAddressRegistersWithANewLeaderBeforeItIsSuspected(t *testing.T) {
	runElectionWithSecondAddress(t, func(h *harness, _, moved *controlclient.Heartbeat) {
		h.advanceTime(addressReservationPeriod)
		require.Zero(h.t, h.store.nodes["record-0"].DownSince)
		require.Nil(h.t, h.monitor.admitHeartbeat(moved, h.store.nodes["record-0"]).Err)
		h.advanceTime(time.Second)
		require.Equal(h.t, "second:1", h.store.nodes["record-0"].Address)
	})
}
