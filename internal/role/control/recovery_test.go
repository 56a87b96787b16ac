package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// administer executes a gateway's request in a transaction of its own.
func (h *harness) administer(request controlclient.Request) controlclient.Response {
	request.Caller, request.CallerRole = "gateway", cluster.RoleGateway
	response := h.executeRequest(&request)
	h.advanceTime(tickInterval)
	return response
}

// setOutput deletes the document if value is empty.
func (h *harness) setOutput(key, value string) {
	document := &controlclient.Document{Kind: "output", Key: key, Value: []byte(value), Revision: controlclient.AnyRevision}
	request := controlclient.Request{PutDocument: document}
	if value == "" {
		request = controlclient.Request{DeleteDocument: document}
	}
	require.Nil(h.t, h.administer(request).Err)
}

func (h *harness) listOutputs() map[string]string {
	values := map[string]string{}
	for _, document := range h.store.documents {
		values[document.Key] = string(document.Value)
	}
	return values
}

func (h *harness) uploadView(view state) {
	request := buildUpload(view)
	request.LostAfter, request.HasAllDocuments = h.store.header.Skipped[len(h.store.header.Skipped)-1].After, true
	request.ParentGeneration, request.ParentRevision = view.header.Settings.ParentGeneration,
		view.header.Settings.ParentRevision
	require.Nil(h.t, h.administer(controlclient.Request{Recover: request}).Err)
}

func TestViewsReturnEveryLaterAdministrativeChangeInAnyOrder(t *testing.T) {
	for _, isRestore := range []bool{false, true} {
		for _, order := range [][]int{{0, 1, 2}, {2, 1, 0}, {1, 2, 0}} {
			runHarness(t, 3, 2, 3, func(t *testing.T, h *harness) {
				h.setOutput("deleted before the image", "1")
				h.setOutput("deleted", "1")
				h.setOutput("changed", "1")
				views := []state{h.store.clone()}
				h.setOutput("deleted before the image", "")
				image := h.store.clone()
				h.setOutput("temporary", "1")
				h.setOutput("deleted after the loss", "1")
				views = append(views, h.store.clone())
				h.putCamera("0", cluster.CameraSpec{BitrateMbps: 4, Site: "south"})
				require.Nil(t, h.admission.removeCamera("1"))
				require.Nil(t, h.admission.removeCamera("2"))
				h.store.deleteCamera("2")
				h.changeNodeState("capture-2", cluster.NodeDraining)
				h.setOutput("temporary", "")
				h.setOutput("deleted", "")
				h.setOutput("changed", "2")
				views = append(views, h.store.clone())

				if isRestore {
					h.restoreBackup(image)
					h.recovery.finishRestore()
				} else {
					h.electSoleLeader(image, Config{})
					for _, camera := range h.store.cameras { // as a failover does
						h.store.storeCamera(*camera)
					}
				}
				h.advanceTime(time.Second)
				h.setOutput("deleted after the loss", "2")
				h.setOutput("deleted after the loss", "")
				for _, index := range order {
					h.uploadView(views[index])
				}
				assert.Equal(t, map[string]string{"changed": "2"}, h.listOutputs(), "restore %t, order %v", isRestore, order)
				assert.Equal(t, "south", h.store.cameras["0"].Spec.Site)
				assert.Zero(t, h.store.cameras["0"].RemovedAt)
				assert.NotZero(t, h.store.cameras["1"].RemovedAt)
				assert.NotZero(t, h.store.cameras["2"].RemovedAt)
				assert.Equal(t, cluster.NodeDraining, h.store.nodes["capture-2"].State)
			})
		}
	}
}

func TestRecordNodesReturnALostRemovalAndRetention(t *testing.T) {
	runHarness(t, 1, 2, 2, func(t *testing.T, h *harness) {
		backup := h.store.clone()
		require.Nil(t, h.admission.removeCamera("0"))
		require.Nil(t, h.admission.removeCamera("1"))
		require.Nil(t, h.retention.setRetention(time.Hour, true))
		snapshot := h.buildControlSnapshot("record-0")
		h.restoreBackup(backup)
		h.putCamera("1", cluster.CameraSpec{BitrateMbps: 5})
		h.merger.mergeControlSnapshot("record-0", snapshot)
		assert.NotZero(t, h.store.cameras["0"].RemovedAt)
		assert.Equal(t, backup.cameras["0"].Spec, h.store.cameras["0"].Spec)
		assert.Zero(t, h.store.cameras["1"].RemovedAt, "it was declared again later")
		assert.Equal(t, time.Hour, h.store.header.Settings.Retention)
	})
}

func TestBackupDoesNotOutrankAChangeWhoseDeclaredRevisionWasDropped(t *testing.T) {
	runHarness(t, 1, 2, 1, func(t *testing.T, h *harness) {
		request := buildUpload(h.store.state)
		request.FromBackup = true
		h.putCamera("0", cluster.CameraSpec{BitrateMbps: 4, Site: "south"})
		h.store.cameras["0"].DeclaredRevision = 0
		require.Nil(t, h.merger.recoverObjects(request, true))
		assert.Equal(t, "south", h.store.cameras["0"].Spec.Site)
	})
}

func TestRevisionsOfASupersededLeaderThatContinuedAreAnotherHistory(t *testing.T) {
	runHarness(t, 1, 2, 1, func(t *testing.T, h *harness) {
		snapshot, sharedRevision := h.buildControlSnapshot("record-0"), h.store.header.Revision
		h.electSoleLeader(h.store.state, Config{})
		h.advanceTime(time.Second)
		h.setOutput("later", "1")
		snapshot.Revision = h.store.header.Revision
		_, isLost := h.merger.findLostRange(snapshot)
		assert.True(t, isLost)
		for revision, expectedCount := range map[int64]int{sharedRevision: 0, snapshot.Revision: 1} {
			watcher := newWatcher("gateway", cluster.RoleGateway,
				controlclient.WatchRequest{Revision: revision, LeaderRevision: snapshot.Settings.LeaderRevision})
			assert.Len(t, watcher.buildUpdate(&h.store.state, h.store.getLayout().Topology, cameraIndex{}).Cameras, expectedCount)
		}
	})
}

func TestViewOfAConcurrentRecoveryDeletesNothing(t *testing.T) {
	runHarness(t, 1, 2, 0, func(t *testing.T, h *harness) {
		view := h.store.clone()
		h.putCamera("0", cluster.CameraSpec{BitrateMbps: 4})
		h.setOutput("kept", "1")
		view.header.Revision, view.header.Settings.Generation = h.store.header.Revision+1, 1
		h.electSoleLeader(h.store.state, Config{controlGeneration: 2})
		h.uploadView(view)
		assert.Zero(t, h.store.cameras["0"].RemovedAt)
		assert.Contains(t, h.listOutputs(), "kept")
	})
}

func TestMergeOfAnAncestorRevivesNoCameraOrTimeZone(t *testing.T) {
	runHarness(t, 1, 2, 1, func(t *testing.T, h *harness) {
		request := buildUpload(h.store.state)
		request.FromBackup, request.LeaderRevision = true, h.store.header.Settings.LeaderRevision
		request.Documents = []controlclient.Document{{Kind: controlclient.SiteTimeZoneKind, Key: "north", Revision: 1}}
		require.Nil(t, h.admission.removeCamera("0"))
		h.store.deleteCamera("0")
		require.Nil(t, h.merger.recoverObjects(request, true))
		assert.Empty(t, h.store.cameras)
		assert.Empty(t, h.store.documents)
	})
}

func TestRestoreKeepsNeitherAReleasedHoldNorItsLoss(t *testing.T) {
	for _, isForgotten := range []bool{false, true} {
		runHarness(t, 1, 2, 1, func(t *testing.T, h *harness) {
			camera, held := *h.store.cameras["0"], clock.Interval{Start: 1, End: 2}
			camera.Holds = []cluster.Hold{{ID: "hold", Interval: held, Stored: held}}
			h.store.storeCamera(camera)
			h.advanceTime(tickInterval)
			backup := h.store.clone()
			require.Nil(t, h.holds.releaseHold(&controlclient.HoldRequest{Camera: "0", Hold: camera.Holds[0]}))
			if isForgotten {
				h.store.deleteCamera("0")
			}
			view := h.store.clone()

			h.restoreBackup(backup)
			time.Sleep(scanInterval)
			h.auditor.runAudits()
			require.Nil(t, h.auditor.auditSchedule.running)
			h.recovery.finishRestore()
			h.store.header.Settings.LostExpiryTime, camera = held.End, *h.store.cameras["0"]
			camera.Losses = []cluster.Loss{{Interval: held, Cause: cluster.CauseDataLost}}
			h.store.storeCamera(camera)
			h.uploadView(view)
			assert.Empty(t, h.store.cameras["0"].Holds)
			assert.Empty(t, h.store.cameras["0"].Losses)
		})
	}
}

func TestHoldOfAForgottenCameraDoesNotReturn(t *testing.T) {
	runHarness(t, 1, 2, 1, func(t *testing.T, h *harness) {
		request := &controlclient.HoldRequest{Camera: "0", Hold: cluster.Hold{ID: "hold", Interval: clock.Interval{End: 1}}}
		require.Nil(t, h.administer(controlclient.Request{PutHold: request}).Err)
		backup, staleRecord := h.store.clone(), h.buildControlSnapshot("record-0")
		require.Nil(t, h.holds.releaseHold(request))
		require.Nil(t, h.admission.removeCamera("0"))
		h.access.setAccessKey([]byte("secret"))
		h.store.cameras["0"].Epochs = nil
		time.Sleep(2 * minEpochLifetime)
		h.auditor.deleteRemovedCameras()
		h.advanceTime(time.Second)
		snapshot := h.buildControlSnapshot("record-0")
		snapshot.AccessCopies = buildUpload(h.store.state).Documents
		h.putCamera("0", cluster.CameraSpec{BitrateMbps: 4})
		h.merger.mergeControlSnapshot("record-0", staleRecord)
		require.Empty(t, h.store.cameras["0"].Holds)
		view := h.store.clone()

		h.restoreBackup(backup)
		h.access.setAccessKey([]byte("secret"))
		h.merger.mergeControlSnapshot("record-0", snapshot)
		require.Empty(t, h.store.cameras["0"].Holds)
		require.NotZero(t, h.store.cameras["0"].RemovedAt)
		h.uploadView(view)
		require.Zero(t, h.store.cameras["0"].RemovedAt, "it was added again")
	})
}

func TestRestoreWithASlowClockRequestsTheViews(t *testing.T) {
	runHarness(t, 1, 2, 1, func(t *testing.T, h *harness) {
		snapshot := h.buildControlSnapshot("record-0")
		h.restoreBackup(h.store.clone())
		h.running["record-0"].WallClockOffset = time.Minute
		h.advanceTime(time.Second)
		h.merger.mergeControlSnapshot("record-0", snapshot)
		h.store.header.Settings.Generation = 1
		watcher := newWatcher("gateway", cluster.RoleGateway, controlclient.WatchRequest{
			Revision: snapshot.Revision + time.Minute.Microseconds(), LeaderRevision: snapshot.Settings.LeaderRevision,
		})
		require.Equal(t, &controlclient.ViewUpdate{NeedsRecovery: true}, watcher.buildUpdate(&h.store.state, nil, cameraIndex{}))
	})
}

func TestRestoreMayBeATrialUntilARecordNodeReturns(t *testing.T) {
	runHarness(t, 1, 2, 0, func(t *testing.T, h *harness) {
		snapshot := h.buildControlSnapshot("record-0")
		h.restoreBackup(h.store.clone())
		h.recovery.finishRestore()
		require.True(t, h.store.header.Settings.MayBeTrialRestore)
		h.merger.mergeControlSnapshot("record-0", snapshot)
		require.False(t, h.store.header.Settings.MayBeTrialRestore)
	})
}

func TestViewOfARecoveryAfterTheBackupReturnsDeletions(t *testing.T) {
	runHarness(t, 1, 2, 0, func(t *testing.T, h *harness) {
		h.setOutput("deleted", "1")
		backup := h.store.clone()
		h.electSoleLeader(h.store.state, Config{controlGeneration: 1})
		h.setOutput("deleted", "")
		view := h.store.clone()
		h.restoreBackup(backup)
		h.uploadView(view)
		require.Empty(t, h.listOutputs())
	})
}
