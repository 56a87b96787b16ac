package control

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

func (h *harness) openNextEpoch(cameraID string) (uint32, *controlclient.Error) {
	camera := h.store.cameras[cameraID]
	return h.epochs.openEpoch(camera.Owner, &controlclient.OpenEpochRequest{Camera: cameraID, RequestID: 1<<40 + uint64(camera.LastEpoch)})
}

// buildControlSnapshot returns what a record node stores of the current state.
func (h *harness) buildControlSnapshot(name string) *controlclient.ControlSnapshot {
	snapshot := &controlclient.ControlSnapshot{Revision: h.store.header.Revision, Settings: h.store.header.Settings}
	for _, camera := range h.store.cameras {
		if projected := projectCamera(camera, name, cluster.RoleRecord); projected != nil {
			snapshot.Cameras = append(snapshot.Cameras, projected)
		}
	}
	return snapshot
}

// electSoleLeader replaces the state as a recovery or, with restoreCredentialVersion set in config, a restore does.
func (h *harness) electSoleLeader(loaded state, config Config) {
	time.Sleep(time.Second)
	h.electLeader(newState())
	config.NodesetSize = h.recovery.config.NodesetSize
	h.controller = newController(loaded.clone(), config, h.monitor, h.metrics,
		func() map[string]bool { return map[string]bool{"control-0": true} })
}

func (h *harness) restoreBackup(backup state) {
	h.electSoleLeader(newState(), Config{restoreCredentialVersion: 1})
	request := buildUpload(backup)
	request.FromBackup, request.Retention = true, &backup.header.Settings.Retention
	require.Nil(h.t, h.merger.recoverObjects(request, true))
}

func buildUpload(view state) *controlclient.RecoverRequest {
	request := &controlclient.RecoverRequest{Revision: view.header.Revision, Generation: view.header.Settings.Generation}
	for _, camera := range view.cameras {
		request.Cameras, request.CameraIDs = append(request.Cameras, camera), append(request.CameraIDs, camera.ID)
	}
	for _, node := range view.nodes {
		request.Nodes = append(request.Nodes, node)
	}
	for _, document := range view.documents {
		request.Documents = append(request.Documents, document)
	}
	return request
}

func TestStaleStateNeitherReusesALostEpochNorLeavesItOpen(t *testing.T) {
	runHarness(t, 1, 2, 1, func(t *testing.T, h *harness) {
		image := h.store.clone()
		var numbers []uint32
		var snapshots []*controlclient.ControlSnapshot
		for range 3 {
			number, err := h.openNextEpoch("0")
			require.Nil(t, err)
			require.NotContains(t, numbers, number)
			numbers, snapshots = append(numbers, number), append(snapshots, h.buildControlSnapshot("record-0"))
			h.electSoleLeader(image, Config{})
			h.advanceTime(5 * time.Second)
		}
		_, err := h.openNextEpoch("0")
		require.Nil(t, err)
		require.True(t, h.merger.mergeControlSnapshot("record-0", snapshots[0]))
		latest, _ := h.store.cameras["0"].GetLatestEpoch()
		require.True(t, latest.Outdated)
	})
}

func TestSoleVoterOpensNoEpochBeforeTheRunningRecordNodesHaveMerged(t *testing.T) {
	runHarness(t, 1, 3, 1, func(t *testing.T, h *harness) {
		snapshot := h.buildControlSnapshot("record-0")
		for index := range 3 {
			heartbeat := h.running[fmt.Sprint("record-", index)]
			heartbeat.Registration.FormatVersion = cluster.FormatVersion
			heartbeat.Report.Record = &cluster.RecordReport{StoredRevision: snapshot.Revision}
		}
		h.electSoleLeader(h.store.state, Config{})
		h.advanceTime(5 * time.Second)
		for index := range 2 {
			_, err := h.openNextEpoch("0")
			require.ErrorIs(t, err, controlclient.ErrUnavailable)
			h.merger.mergeControlSnapshot(fmt.Sprint("record-", index), snapshot)
		}
		_, err := h.openNextEpoch("0")
		require.Nil(t, err)
	})
}

func TestRestoreWaitsForTheRecordNodesThatJoinedAfterTheBackup(t *testing.T) {
	const recordCount = 12
	runHarness(t, 1, 2, 1, func(t *testing.T, h *harness) {
		backup := h.store.clone()
		for index := 2; index < recordCount; index++ {
			h.startNode(fmt.Sprint("record-", index), cluster.RoleRecord)
		}
		h.advanceTime(time.Second)
		snapshot := h.buildControlSnapshot("")
		h.restoreBackup(backup)
		for mergedCount := range recordCount {
			require.Equal(t, mergedCount < 7, h.store.header.Settings.AreCredentialsSuspended, "%d merged", mergedCount)
			_, err := h.openNextEpoch("0")
			require.Equal(t, mergedCount < 11, err.Is(controlclient.ErrUnavailable), "%d merged", mergedCount)
			h.merger.mergeControlSnapshot(fmt.Sprint("record-", mergedCount), snapshot)
		}
	})
}

func TestRecoveryWithoutALogSuspendsCredentials(t *testing.T) {
	runHarness(t, 1, 3, 0, func(t *testing.T, h *harness) {
		snapshot := h.buildControlSnapshot("")
		h.electSoleLeader(newState(), Config{controlGeneration: 1})
		for index := range 2 {
			require.True(t, h.store.header.Settings.AreCredentialsSuspended)
			require.NotZero(t, h.store.header.getMinCredentialVersion())
			h.merger.mergeControlSnapshot(fmt.Sprint("record-", index), snapshot)
		}
		require.False(t, h.store.header.isRestoring())
	})
}

func TestRecoveredStateOpensNoEpochBesideAWriterInAnUnreachableRoom(t *testing.T) {
	for name, resolve := range map[string]func(h *harness, member string, heartbeat *controlclient.Heartbeat){
		"the room returns": func(h *harness, member string, heartbeat *controlclient.Heartbeat) {
			h.running[member] = heartbeat
		},
		"the room is decommissioned": func(h *harness, member string, _ *controlclient.Heartbeat) {
			h.changeNodeState(member, cluster.NodeDecommissioning)
		},
	} {
		runHarness(t, 1, 8, 1, func(t *testing.T, h *harness) {
			image, heartbeats := h.store.clone(), maps.Clone(h.running)
			_, err := h.openNextEpoch("0")
			require.Nil(t, err)
			lost, _ := h.store.cameras["0"].GetLatestEpoch()
			for _, member := range lost.Nodeset {
				delete(h.running, member)
			}
			h.electSoleLeader(image, Config{controlGeneration: 1})
			h.advanceTime(stablePeriod)
			_, err = h.openNextEpoch("0")
			require.Equal(t, errSnapshotsUnmerged, err)

			h.controller = newController(h.store.state, h.recovery.config, h.monitor, h.metrics, func() map[string]bool { return nil })
			for _, member := range lost.Nodeset[1:] {
				_, err = h.openNextEpoch("0")
				require.Equal(t, errSnapshotsUnmerged, err, "a later leader waits too")
				require.True(t, slices.ContainsFunc(h.reporter.buildStatus().Warnings, func(warning controlclient.Warning) bool {
					return warning.Code == "restore_incomplete"
				}))
				resolve(h, member, heartbeats[member])
				h.advanceTime(tickInterval)
			}
			_, err = h.openNextEpoch("0")
			require.Nil(t, err, name)
			require.False(t, h.store.header.IsRecoveryUnmerged)
		})
	}
}

func TestSoleVoterOnAnOldDiskOpensNoEpochBesideAWriterInAnUnreachableRoom(t *testing.T) {
	runHarness(t, 1, 8, 1, func(t *testing.T, h *harness) {
		image := h.store.clone()
		_, err := h.openNextEpoch("0")
		require.Nil(t, err)
		lost, _ := h.store.cameras["0"].GetLatestEpoch()
		for _, member := range lost.Nodeset {
			delete(h.running, member)
		}
		h.electSoleLeader(image, Config{})
		h.advanceTime(stablePeriod)
		_, err = h.openNextEpoch("0")
		// No reachable node has a later record, so this is also what a plain restart with those nodes down looks like.
		knownbug.ExpectFailure(t, "second-writer-in-cut-off-room", func(t knownbug.T) { require.NotNil(t, err) })
	})
}

func TestRestoreOpensNoEpochBesideASmallNodesetInAnUnreachableRoom(t *testing.T) {
	runHarness(t, 1, 7, 1, func(t *testing.T, h *harness) {
		backup, snapshot, heartbeats := h.store.clone(), h.buildControlSnapshot(""), maps.Clone(h.running)
		others := []string{"record-2", "record-3", "record-4", "record-5", "record-6"}
		for _, name := range others {
			delete(h.running, name)
		}
		h.advanceTime(stablePeriod)
		_, err := h.openNextEpoch("0")
		require.Nil(t, err)
		lost, _ := h.store.cameras["0"].GetLatestEpoch()
		require.Len(t, lost.Nodeset, 3)
		h.running = heartbeats
		for _, member := range lost.Nodeset {
			delete(h.running, member)
		}
		h.restoreBackup(backup)
		h.advanceTime(stablePeriod)
		for _, name := range others {
			if !slices.Contains(lost.Nodeset, name) {
				h.merger.mergeControlSnapshot(name, snapshot)
			}
		}
		_, err = h.openNextEpoch("0")
		require.Equal(t, errSnapshotsUnmerged, err)

		for _, member := range lost.Nodeset[1:] {
			require.NotZero(t, h.store.getEpochsLostSince())
			h.changeNodeState(member, cluster.NodeDecommissioning)
		}
		_, err = h.openNextEpoch("0")
		require.Nil(t, err)
		require.Zero(t, h.store.getEpochsLostSince())
	})
}
