package control

import (
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

func TestRetriedOpenEpochOpensOneEpoch(t *testing.T) {
	runHarness(t, 1, 2, 1, func(t *testing.T, h *harness) {
		for _, call := range []struct{ requestID, expectedNumber uint64 }{{1001, 2}, {1001, 2}, {1002, 3}} {
			number, err := h.epochs.openEpoch("capture-0", &controlclient.OpenEpochRequest{Camera: "0", RequestID: call.requestID})
			require.Nil(t, err)
			assert.EqualValues(t, call.expectedNumber, number)
		}
	})
}

func TestEpochIsPlannedAfterADrainButNotAfterACrash(t *testing.T) {
	runHarness(t, 3, 2, 1, func(t *testing.T, h *harness) {
		getLatestEpoch := func() cluster.Epoch {
			h.advanceTime(time.Minute)
			camera, _ := h.store.copyCamera("0")
			epoch, _ := camera.GetLatestEpoch()
			return epoch
		}
		h.changeNodeState(getLatestEpoch().Owner, cluster.NodeDraining)
		assert.True(t, getLatestEpoch().IsPlanned)
		delete(h.running, getLatestEpoch().Owner)
		assert.False(t, getLatestEpoch().IsPlanned)
	})
}

func TestOnlyAFinalSealInRangeReplacesAProvisionalOne(t *testing.T) {
	provisional := &cluster.Seal{LastSequence: 5, End: 50, ExtendableUntil: 80}
	assert.True(t, (&cluster.Seal{LastSequence: 8, End: 80}).CanReplace(provisional))
	assert.False(t, (&cluster.Seal{LastSequence: 9, End: 81}).CanReplace(provisional))
	assert.False(t, (&cluster.Seal{LastSequence: 4, End: 40}).CanReplace(provisional))
	assert.False(t, (&cluster.Seal{LastSequence: 6, End: 60, ExtendableUntil: 80}).CanReplace(provisional))
	assert.False(t, (&cluster.Seal{}).CanReplace(&cluster.Seal{}))
}

func TestNodesetsFollowRecordNodes(t *testing.T) {
	runHarness(t, 2, 2, 100, func(t *testing.T, h *harness) {
		require.ErrorIs(t, h.members.setNodeState(&controlclient.NodeStateRequest{Node: "record-0",
			State: cluster.NodeDecommissioning}), controlclient.ErrConflict)
		h.startNode("record-2", cluster.RoleRecord)
		h.startNode("record-3", cluster.RoleRecord)
		h.advanceTime(2 * time.Second)
		require.Equal(t, 100, h.store.load.GetCameraCount("record-3"), "a small cluster uses every record machine")
		h.startNode("record-4", cluster.RoleRecord)
		h.advanceTime(2 * time.Minute)
		require.Empty(t, h.store.load.GetRecordImbalance(h.store.getLayout().Topology))

		expectedCount := h.store.load.GetCameraCount("record-4")
		delete(h.running, "record-4")
		h.advanceTime(memberDownTimeout)
		require.Equal(t, expectedCount, h.store.load.GetCameraCount("record-4"), "a short outage costs no epoch")
		h.advanceTime(2 * scanInterval)
		require.Zero(t, h.store.load.GetCameraCount("record-4"))

		h.changeNodeState("record-3", cluster.NodeDecommissioning)
		h.advanceTime(time.Minute)
		require.Zero(t, h.store.load.GetCameraCount("record-3"))
		for id, camera := range h.store.cameras {
			for _, epoch := range camera.Epochs[:len(camera.Epochs)-1] {
				require.Nil(t, h.epochs.shrinkNodeset(&controlclient.NodesetRequest{Camera: id, Epoch: epoch.Number, Member: "record-3"}))
			}
		}
		h.advanceTime(time.Second)
		require.Equal(t, cluster.NodeDecommissioning, h.store.nodes["record-3"].State)
		h.running["record-3"].Report.Evacuated = true
		h.advanceTime(time.Second)
		assert.Equal(t, cluster.NodeRemoved, h.store.nodes["record-3"].State)

		expectedCommitCount := h.commitCount
		h.advanceTime(5 * time.Minute)
		assert.Equal(t, expectedCommitCount, h.commitCount, "the nodesets have converged")
	})
}

func TestCameraLifecycle(t *testing.T) {
	runHarness(t, 1, 2, 0, func(t *testing.T, h *harness) {
		spec := cluster.CameraSpec{BitrateMbps: 4, Password: "secret"}
		results := h.admission.putCameras(&controlclient.PutCamerasRequest{DryRun: true, Puts: []controlclient.CameraPut{
			{ID: "a", Spec: spec}, {ID: "b", Spec: cluster.CameraSpec{BitrateMbps: math.NaN()}},
		}})
		require.True(t, results[0].Created)
		require.ErrorIs(t, results[1].Err, controlclient.ErrInvalid)
		require.Empty(t, h.store.cameras)

		require.True(t, h.putCamera("a", spec).Created)
		h.advanceTime(time.Second)
		unchanged := controlclient.CameraPut{
			ID: "a", Spec: cluster.CameraSpec{BitrateMbps: 4, Zones: []cluster.Zone{}}, KeepPassword: true,
		}
		require.False(t,
			h.admission.putCameras(&controlclient.PutCamerasRequest{Puts: []controlclient.CameraPut{unchanged}})[0].Changed)
		require.Nil(t, h.admission.removeCamera("a"))
		require.Zero(t, h.store.load.Total)
		require.Len(t, h.putCamera("a", spec).Camera.Removals, 1)

		require.Nil(t, h.admission.removeCamera("a"))
		h.store.header.Settings.Retention = time.Minute
		h.auditor.fetchInventories = answerWithNothing
		h.advanceTime(minEpochLifetime + 3*fullAuditInterval)
		require.Empty(t, h.store.cameras)
		h.putCamera("a", spec)
		h.advanceTime(time.Second)
		assert.EqualValues(t, 2, h.store.cameras["a"].Epochs[0].Number, "an epoch number is never reused")
	})
}

func TestChangingZonesArmsThem(t *testing.T) {
	runHarness(t, 1, 2, 0, func(t *testing.T, h *harness) {
		zones := []cluster.Zone{{{0, 0}, {1, 0}, {1, 1}}, {{0, 0}, {0, 1}, {1, 1}}}
		h.putCamera("a", cluster.CameraSpec{Zones: zones})
		require.Nil(t, h.admission.disarmZone(&controlclient.DisarmRequest{Camera: "a", Until: h.clock.Now().Add(time.Hour)}))
		assert.Len(t, h.putCamera("a", cluster.CameraSpec{Name: "renamed", Zones: zones}).Camera.DisarmedUntil, 1)
		assert.Empty(t, h.putCamera("a", cluster.CameraSpec{Zones: zones[1:]}).Camera.DisarmedUntil)
	})
}

func TestEveryRecordNodeWhoseProjectionChangesIsAffected(t *testing.T) {
	names := []string{"a", "b", "c", "d"}
	generateCamera := rapid.Custom(func(t *rapid.T) *cluster.Camera {
		camera := &cluster.Camera{Holds: make([]cluster.Hold, rapid.SampledFrom([]int{0, 0, 0, 1}).Draw(t, "holdCount"))}
		for number := range rapid.IntRange(0, 3).Draw(t, "epochCount") {
			if rapid.IntRange(0, 4).Draw(t, "pruned") < 4 {
				camera.Epochs = append(camera.Epochs, cluster.Epoch{
					Number: uint32(number), Nodeset: names[number : number+rapid.IntRange(1, 2).Draw(t, "size")],
					Seal: rapid.SampledFrom([]*cluster.Seal{nil, {End: 1}, {End: 2}}).Draw(t, "seal"),
				})
			}
		}
		return camera
	})
	rapid.Check(t, func(t *rapid.T) {
		previous, next := generateCamera.Draw(t, "previous"), generateCamera.Draw(t, "next")
		for _, name := range names {
			isChanged := !reflect.DeepEqual(projectCamera(previous, name, cluster.RoleRecord),
				projectCamera(next, name, cluster.RoleRecord))
			require.Equal(t, isChanged, slices.Contains(listAffectedNodes(previous, next), name))
		}
	})
}
