package retention

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/record/coded"
	"github.com/faircam/faircam/internal/role/record/volume"
	"github.com/faircam/faircam/internal/testutil/videologtest"
)

func TestInventoryListsTheStoredPartsOfALostTail(t *testing.T) {
	store, err := volume.Open(volume.Options{
		Directories: []string{t.TempDir()}, QuotaBytes: volume.MinDiskQuota, FS: vfs.OS{Buffered: true},
		Now: func() clock.Time { return 100 }, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	defer store.Close()
	for index, interval := range []clock.Interval{{Start: 20, End: 30}, {Start: 38, End: 50}} {
		stored, result := videologtest.BuildSegment("camera", interval, []byte("frame")), make(chan error, 1)
		stored.Epoch, stored.Sequence = 2, uint64(index+1)
		store.Append(stored, func(err error) { result <- err })
		require.NoError(t, <-result)
	}
	follower, err := NewFollower("record-0", store, coded.NewIndex(store))
	require.NoError(t, err)
	answer := follower.ListInventories([]controlclient.InventoryQuery{{Camera: "camera", Epoch: 2, LostTail: clock.Interval{Start: 10, End: 40}}})[0]
	require.Len(t, answer.Runs, 1, "a run spans the hole")
	require.Equal(t, []clock.Interval{{Start: 20, End: 30}, {Start: 38, End: 40}}, answer.StoredInLostTail)
}
