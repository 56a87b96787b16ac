package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

func TestTrialRestoreAnnouncesItsLeaderToNoNode(t *testing.T) {
	runHarness(t, 1, 3, 0, func(t *testing.T, h *harness) {
		require.Empty(t, h.store.listAnnouncementRecipients())
		delete(h.running, "record-0")
		h.advanceTime(time.Minute)
		require.Equal(t, []cluster.Node{h.store.nodes["record-0"]}, h.store.listAnnouncementRecipients())

		h.restoreBackup(h.store.clone())
		h.advanceTime(time.Minute)
		require.NotZero(t, h.store.nodes["record-0"].DownSince)
		require.Empty(t, h.store.listAnnouncementRecipients())
	})
}

// The trial has a copy of record-0, and the other nodes of the backup still run in production.
func TestRestoreAnnouncesItsLeaderOnlyToNodesThatHaveRegisteredSince(t *testing.T) {
	runHarness(t, 1, 3, 0, func(t *testing.T, h *harness) {
		snapshot := h.buildControlSnapshot("record-0")
		clear(h.running)
		h.restoreBackup(h.store.clone())
		h.startNode("record-0", cluster.RoleRecord)
		h.advanceTime(time.Second)
		h.merger.mergeControlSnapshot("record-0", snapshot)
		h.recovery.finishRestore()
		h.advanceTime(time.Minute)
		require.NotZero(t, h.store.nodes["capture-0"].DownSince)
		require.Empty(t, h.store.listAnnouncementRecipients())

		h.startNode("capture-0", cluster.RoleCapture)
		h.advanceTime(time.Second)
		delete(h.running, "capture-0")
		h.electLeader(h.store.clone())
		h.advanceTime(time.Minute)
		require.Equal(t, []cluster.Node{h.store.nodes["capture-0"]}, h.store.listAnnouncementRecipients())
	})
}
