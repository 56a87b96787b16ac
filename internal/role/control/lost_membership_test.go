package control

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

// buildControlSnapshots returns the record of each record node by name.
func (h *harness) buildControlSnapshots() map[string]*controlclient.ControlSnapshot {
	snapshots := map[string]*controlclient.ControlSnapshot{}
	for _, node := range h.store.getLayout().ListNodes(cluster.RoleRecord) {
		snapshots[node.Name] = h.buildControlSnapshot(node.Name)
	}
	return snapshots
}

// stopAndMerge stops the missing nodes, and merges the records of the others.
func (h *harness) stopAndMerge(snapshots map[string]*controlclient.ControlSnapshot, missing []string) {
	for name, snapshot := range snapshots {
		if slices.Contains(missing, name) {
			delete(h.running, name)
		} else {
			h.merger.mergeControlSnapshot(name, snapshot)
		}
	}
}

// addImport stores a sealed import of camera 0 that fills a gap from a minute ago, on two record nodes.
func (h *harness) addImport() cluster.Epoch {
	number, err := h.epochs.openEpoch("capture-0", &controlclient.OpenEpochRequest{Camera: "0", Import: true, RequestID: 1 << 50})
	require.Nil(h.t, err)
	camera, epoch, _ := h.store.copyEpoch("0", number)
	start := h.clock.Now().Add(-time.Minute)
	epoch.Nodeset, epoch.Seal = epoch.Nodeset[:2], &cluster.Seal{LastSequence: 1, Start: start, End: start.Add(time.Second)}
	h.store.storeCamera(camera)
	return *epoch
}

var stateLosses = map[string]func(*harness, state){
	"restore":  (*harness).restoreBackup,
	"recovery": func(h *harness, image state) { h.electSoleLeader(image, Config{controlGeneration: 1}) },
	"old disk": func(h *harness, image state) { h.electSoleLeader(image, Config{}) },
}

func TestLostImportOnMissingNodesIsUnavailableAndReturnsAfterManyElections(t *testing.T) {
	for name, loseState := range stateLosses {
		t.Run(name, func(t *testing.T) {
			runHarness(t, 1, 7, 1, func(t *testing.T, h *harness) {
				image := h.store.clone()
				lost := h.addImport()
				snapshots := h.buildControlSnapshots()
				loseState(h, image)
				h.stopAndMerge(snapshots, lost.Nodeset)
				h.advanceTime(stablePeriod)
				_, err := h.openNextEpoch("0")
				require.Equal(t, errSnapshotsUnmerged, err)
				require.NotZero(t, h.store.getEpochsLostSince())
				require.LessOrEqual(t, h.store.getEpochsLostSince(), lost.Seal.Start)

				for range 2 * maxSkippedRanges {
					_, _ = h.store.takeEntries()
					h.electSoleLeader(h.store.state, h.recovery.config)
				}
				h.merger.mergeControlSnapshot(lost.Nodeset[0], snapshots[lost.Nodeset[0]])
				returned, _ := h.store.cameras["0"].GetEpoch(lost.Number)
				require.Equal(t, lost, returned)
			})
		})
	}
}

func TestGatewayViewShowsTheMergeThatReturnsAnOldImport(t *testing.T) {
	for name, loseState := range stateLosses {
		t.Run(name, func(t *testing.T) {
			runHarness(t, 1, 7, 1, func(t *testing.T, h *harness) {
				image := h.store.clone()
				lost := h.addImport()
				snapshots := h.buildControlSnapshots()
				getSettings := func() cluster.Settings {
					return newWatcher("gateway-0", cluster.RoleGateway, controlclient.WatchRequest{}).
						buildUpdate(&h.store.state, h.store.getLayout().Topology, cameraIndex{}).Settings
				}
				loseState(h, image)
				for name, snapshot := range snapshots {
					if !slices.Contains(lost.Nodeset, name) {
						h.merger.mergeControlSnapshot(name, snapshot)
					}
				}
				settings := getSettings()
				require.True(t, settings.AreSnapshotsMerging || settings.EpochsLostSince == 1)

				h.merger.mergeControlSnapshot(lost.Nodeset[0], snapshots[lost.Nodeset[0]])
				require.False(t, h.recovery.mayLackEpochs())
				require.False(t, getSettings().AreSnapshotsMerging)
			})
		})
	}
}

func TestRecoveryWaitsForTheRecordNodesThatOnlyTheLostStateKnew(t *testing.T) {
	runHarness(t, 1, 3, 1, func(t *testing.T, h *harness) {
		image, added := h.store.clone(), []string{"record-3", "record-4"}
		for _, name := range added {
			h.startNode(name, cluster.RoleRecord)
		}
		h.advanceTime(time.Second)
		snapshots := h.buildControlSnapshots()
		stateLosses["recovery"](h, image)
		h.stopAndMerge(snapshots, added)
		_, err := h.openNextEpoch("0")
		require.Equal(t, errSnapshotsUnmerged, err)
		require.Equal(t, clock.Time(1), h.store.getEpochsLostSince())
		for _, resolve := range []func(){h.recovery.finishRestore, func() { h.merger.mergeControlSnapshot(added[0], snapshots[added[0]]) }} {
			waiting, mergedNodes := h.store.clone(), maps.Clone(h.recovery.mergedNodes)
			resolve()
			require.False(t, h.recovery.mayLackEpochs())
			h.store.state, h.recovery.mergedNodes = waiting, mergedNodes
		}
	})
}

func TestRestoreWaitsForNoRecordNodeThatWasRemovedOrEmptied(t *testing.T) {
	runHarness(t, 1, 9, 1, func(t *testing.T, h *harness) {
		backup := h.store.clone()
		for _, name := range []string{"record-7", "record-8"} {
			h.changeNodeState(name, cluster.NodeDecommissioning)
		}
		snapshots := h.buildControlSnapshots()
		h.restoreBackup(backup)
		h.stopAndMerge(snapshots, []string{"record-5", "record-6", "record-7", "record-8"})
		require.True(t, h.recovery.mayLackEpochs())
		h.startNode("record-5", cluster.RoleRecord).Report.Record = &cluster.RecordReport{StoredRevision: h.store.header.Revision}
		h.advanceTime(time.Second)
		require.False(t, h.recovery.mayLackEpochs())
	})
}

func TestLostOpenEpochReturnsAfterItsPredecessorWasPruned(t *testing.T) {
	runHarness(t, 1, 3, 1, func(t *testing.T, h *harness) {
		backup := h.store.clone()
		number, _ := h.openNextEpoch("0")
		predecessorEnd := h.clock.Now().Add(time.Second)
		h.advanceTime(time.Minute)
		h.store.markChanged(headerKey)
		snapshot := h.buildControlSnapshot("record-0")
		snapshot.Cameras[0].Epochs = snapshot.Cameras[0].Epochs[1:]
		h.restoreBackup(backup)
		h.recovery.finishRestore()
		_, err := h.openNextEpoch("0")
		require.Nil(t, err)
		camera := *h.store.cameras["0"]
		camera.Epochs, camera.ExpiredBefore = camera.Epochs[1:], predecessorEnd
		h.store.storeCamera(camera)
		h.merger.mergeControlSnapshot("record-0", snapshot)
		_, isFound := h.store.cameras["0"].GetEpoch(number)
		require.True(t, isFound)
	})
}

// The restored state gets the same backup and records as if the removal had never happened and record-2 were lost.
func TestRestoreCountsNoNodeThatWasRemovedWhileMostRecordNodesWereDown(t *testing.T) {
	runHarness(t, 1, 3, 0, func(t *testing.T, h *harness) {
		secret := []byte("secret")
		h.access.setAccessKey(secret)
		token := &controlclient.Document{Kind: "token", Key: "a", Value: []byte("1"), Revision: controlclient.AnyRevision}
		require.Nil(t, h.administer(controlclient.Request{PutDocument: token}).Err)
		backup, snapshots := h.store.clone(), h.buildControlSnapshots()
		for _, snapshot := range snapshots {
			snapshot.AccessCopies = buildUpload(h.store.state).Documents
		}
		for index := range 2 {
			delete(h.running, fmt.Sprint("record-", index))
			h.startNode(fmt.Sprint("record-", index+3), cluster.RoleRecord)
		}
		h.advanceTime(stablePeriod)
		h.changeNodeState("record-0", cluster.NodeDecommissioning)
		require.Nil(t, h.administer(controlclient.Request{DeleteDocument: token}).Err)
		newerRecord := h.buildControlSnapshot("record-3")
		newerRecord.AccessCopies = buildUpload(h.store.state).Documents
		isTokenAccepted := func() bool { // as a gateway decides
			_, exists := h.store.documents[getDocumentID(token)]
			return exists && !h.store.header.Settings.AreCredentialsSuspended
		}

		h.restoreBackup(backup)
		h.access.setAccessKey(secret)
		require.False(t, isTokenAccepted())
		h.stopAndMerge(snapshots, []string{"record-2"})
		knownbug.ExpectFailure(t, "restore-from-stale-majority", func(t knownbug.T) { require.False(t, isTokenAccepted()) })
		h.merger.mergeControlSnapshot("record-3", newerRecord)
		require.NotContains(t, h.store.documents, getDocumentID(token))
	})
}
