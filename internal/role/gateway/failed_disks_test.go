package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/gateway/gapindex"
	"github.com/faircam/faircam/internal/videolog"
)

func TestLostVideoOnAFailedDiskIsNotListedAsStored(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	_, failed := f.control.Connect(t, "record-3", cluster.RoleRecord, controlclient.Options{})
	failed.SetCapacity(cluster.Capacity{DiskBytes: 1, HasFailedDisk: true})
	waitUntil(t, "the gateway knows of the failed disk", func() bool {
		member, _ := f.server.control.GetNode("record-3")
		return member.Capacity.HasFailedDisk
	})
	lost, run := clock.Interval{Start: 20, End: 30}, segment.Run{Epoch: 1, First: 1, Last: 4, Start: 10, End: 50}
	segments := []videolog.SegmentInfo{{Header: segment.Header{Epoch: 1, Start: lost.Start, End: lost.End}}}
	camera := &cluster.Camera{
		Epochs: []cluster.Epoch{{Number: 1, Nodeset: []string{"record-0", "record-1"}}},
		Losses: []cluster.Loss{{Interval: lost, Cause: cluster.CauseDataLost}},
	}
	log := gapindex.Log{Runs: []segment.Run{run}}
	f.server.recordings.excludeFailedVideo(camera, &log)
	require.Equal(t, gapindex.Log{Runs: []segment.Run{run}}, log, "the disks have returned")
	require.NoError(t, f.server.recordings.checkNoneIsOnFailedDisks(camera, segments))

	camera.Epochs[0].Nodeset[1] = "record-3"
	f.server.recordings.excludeFailedVideo(camera, &log)
	require.Equal(t, []gapindex.Gap{{Interval: lost, Cause: cluster.CauseDataLost}}, log.Unreadable)
	require.Len(t, log.Runs, 2)
	require.Equal(t, lost, clock.Interval{Start: log.Runs[0].End, End: log.Runs[1].Start})
	require.ErrorContains(t, f.server.recordings.checkNoneIsOnFailedDisks(camera, segments), "only on failed disks")
}
