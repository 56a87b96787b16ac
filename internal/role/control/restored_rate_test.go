package control

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/pki"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/record/coded"
	"github.com/faircam/faircam/internal/role/record/retention"
	"github.com/faircam/faircam/internal/role/record/volume"
)

// storingNode is record-0 of a harness with a real store. It gets its view from the product's watcher.
type storingNode struct {
	*harness
	disk     vfs.FS
	store    *volume.Store
	follower *retention.Follower
}

// GetControlSnapshot implements retention.Control.
func (n *storingNode) GetControlSnapshot() controlclient.ControlSnapshot {
	index := cameraIndex{}
	for _, camera := range n.harness.store.cameras {
		index.replaceCamera(nil, camera)
	}
	update := newWatcher("record-0", cluster.RoleRecord, controlclient.WatchRequest{}).
		buildUpdate(&n.harness.store.state, n.harness.store.getLayout().Topology, index)
	return controlclient.ControlSnapshot{Revision: update.Revision, Settings: update.Settings, Cameras: update.Cameras}
}

// MergeControlSnapshot implements retention.Control.
func (n *storingNode) MergeControlSnapshot(_ context.Context, snapshot controlclient.ControlSnapshot) error {
	n.merger.mergeControlSnapshot("record-0", &snapshot)
	return nil
}

func (n *storingNode) openStore() {
	var err error
	n.store, err = volume.Open(volume.Options{Directories: []string{"/disk"}, QuotaBytes: 20 << 20, FS: n.disk, Now: n.clock.Now})
	require.NoError(n.t, err)
	n.follower, err = retention.NewFollower("record", n.store, coded.NewIndex(n.store))
	require.NoError(n.t, err)
	n.updateView()
}

func (n *storingNode) updateView() {
	require.NoError(n.t, n.follower.Update(n.t.Context(), n))
	synctest.Wait()
}

// fillDisk records camera 0 at 3 Mbit/s until under 4% of the disk is available.
func (n *storingNode) fillDisk(epoch uint32) {
	start := n.clock.Now()
	for sequence := uint64(1); ; sequence++ {
		if disk := n.store.GetStatus()[0]; disk.AvailableBytes < disk.CapacityBytes/25 {
			return
		}
		n.advanceTime(500 * time.Millisecond)
		end := n.clock.Now()
		require.NoError(n.t, appendSegment(segment.Header{
			Camera: "0", Epoch: epoch, Sequence: sequence, Watermark: sequence - 1, Start: start, End: end,
			FirstKeyframe: start, Size: 187_500,
		}, n.store.Append))
		start = end
		synctest.Wait()
	}
}

// leaderChanges return control to the state of backup, except for the election.
var leaderChanges = map[string]func(h *harness, backup state){
	"restore": func(h *harness, backup state) {
		generation := time.Now().UnixMicro()
		h.electSoleLeader(newState(), Config{restoreCredentialVersion: pki.CredentialVersion(generation), controlGeneration: generation})
		request := buildUpload(backup)
		request.FromBackup, request.Retention = true, &backup.header.Settings.Retention
		require.Nil(h.t, h.merger.recoverObjects(request, true))
	},
	"recover-quorum": func(h *harness, backup state) {
		h.electSoleLeader(backup, Config{controlGeneration: time.Now().UnixMicro()})
	},
	"old disk": func(h *harness, backup state) { h.electSoleLeader(backup, Config{}) },
	// The camera has never declared its rate, and its excess must still be evicted.
	"election": func(h *harness, _ state) { h.electSoleLeader(h.store.state, Config{}) },
}

func TestVideoOfARateThatControlLostIsNotExcess(t *testing.T) {
	for name, replaceLeader := range leaderChanges {
		for _, isRestarted := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s, restarted %t", name, isRestarted), func(t *testing.T) {
				runHarness(t, 1, 2, 1, func(t *testing.T, h *harness) {
					require.Nil(t, h.retention.setRetention(100*time.Second, true))
					h.putCamera("0", cluster.CameraSpec{BitrateMbps: 0.5})
					h.advanceTime(time.Second)
					n := &storingNode{harness: h, disk: vfs.NewMemory()}
					n.openStore()
					defer func() { require.NoError(t, n.store.Close()) }()
					backup, epoch := h.store.clone(), h.store.cameras["0"].LastEpoch
					if name != "election" {
						h.putCamera("0", cluster.CameraSpec{BitrateMbps: 3})
					}
					if isRestarted { // Otherwise the node is cut off from control, and never sees the higher rate.
						n.updateView()
					}
					n.store.SetPolicyStale(!isRestarted && name != "election")
					n.fillDisk(epoch)
					n.store.SetPolicyStale(false)
					partnerSnapshot := h.buildControlSnapshot("record-1")

					replaceLeader(h, backup)
					h.merger.mergeControlSnapshot("record-1", partnerSnapshot)
					n.updateView()
					h.advanceTime(time.Second)
					if isRestarted {
						require.NoError(t, n.store.Close())
						h.store.markChanged(headerKey)
						n.openStore()
					}
					require.InDelta(t, 0.5, h.store.cameras["0"].Spec.BitrateMbps, 0)
					n.store.SetSpaceShort(true)
					time.Sleep(10 * time.Second)
					require.Equal(t, name == "election", n.store.GetEviction("0").End != 0)
				})
			})
		}
	}
}

func TestVideoFromAfterControlLostItsStateIsExcess(t *testing.T) {
	for name, replaceLeader := range leaderChanges {
		t.Run(name, func(t *testing.T) {
			runHarness(t, 1, 2, 1, func(t *testing.T, h *harness) {
				require.Nil(t, h.retention.setRetention(100*time.Second, true))
				h.putCamera("0", cluster.CameraSpec{BitrateMbps: 0.5})
				h.advanceTime(time.Second)
				n := &storingNode{harness: h, disk: vfs.NewMemory()}
				n.openStore()
				defer func() { require.NoError(t, n.store.Close()) }()
				backup, epoch := h.store.clone(), h.store.cameras["0"].LastEpoch
				h.putCamera("1", cluster.CameraSpec{BitrateMbps: 0.5})
				n.updateView()
				partnerSnapshot := h.buildControlSnapshot("record-1")
				replaceLeader(h, backup)
				h.merger.mergeControlSnapshot("record-1", partnerSnapshot)
				n.updateView()

				n.fillDisk(epoch)
				require.NoError(t, n.store.Close())
				h.store.markChanged(headerKey)
				h.advanceTime(time.Second)
				n.openStore()
				n.store.SetSpaceShort(true)
				time.Sleep(10 * time.Second)
				require.NotZero(t, n.store.GetEviction("0").End)
			})
		})
	}
}
