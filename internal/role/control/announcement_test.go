package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

func TestTrialRestoreAnnouncesItsLeaderToNoNode(t *testing.T) {
	runHarness(t, 1, 3, 0, func(t *testing.T, h *harness) {
		require.Empty(t, h.listAnnouncementRecipients())
		delete(h.running, "record-0")
		h.advanceTime(time.Minute)
		require.Equal(t, []cluster.Node{h.nodes["record-0"]}, h.listAnnouncementRecipients())

		h.restoreBackup(h.clone())
		h.advanceTime(time.Minute)
		require.NotZero(t, h.nodes["record-0"].DownSince)
		require.Empty(t, h.listAnnouncementRecipients())
	})
}
