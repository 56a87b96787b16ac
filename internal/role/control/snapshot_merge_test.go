package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

func TestStaleRecordDoesNotRemoveACameraThatWasAddedAgain(t *testing.T) {
	for _, order := range [][]int{{0, 1}, {1, 0}} {
		runHarness(t, 1, 2, 1, func(t *testing.T, h *harness) {
			backup := h.store.clone()
			require.Nil(t, h.admission.removeCamera("0"))
			snapshots := []*controlclient.ControlSnapshot{h.buildControlSnapshot("record-0")}
			h.advanceTime(time.Second)
			h.putCamera("0", cluster.CameraSpec{BitrateMbps: 4})
			snapshots = append(snapshots, h.buildControlSnapshot("record-1"))
			expected := h.store.cameras["0"].Removals
			h.restoreBackup(backup)
			for _, index := range order {
				h.merger.mergeControlSnapshot([]string{"record-0", "record-1"}[index], snapshots[index])
			}
			require.Zero(t, h.store.cameras["0"].RemovedAt, "order %v", order)
			require.Equal(t, expected, h.store.cameras["0"].Removals)
			h.advanceTime(stablePeriod)
			require.Equal(t, "capture-0", h.store.cameras["0"].Owner)
		})
	}
}

func TestRecordOfAnEarlierReleaseReturnsARetentionThatIsNewerThanTheBackup(t *testing.T) {
	runHarness(t, 1, 2, 1, func(t *testing.T, h *harness) {
		setRetention := func(retention time.Duration) *controlclient.ControlSnapshot {
			require.Nil(t, h.retention.setRetention(retention, true))
			h.store.header.Settings.RetentionRevision = 0
			h.advanceTime(time.Second)
			return h.buildControlSnapshot("record-0")
		}
		beforeBackup := setRetention(time.Minute)
		setRetention(time.Hour)
		backup := h.store.clone()
		earlier, latest := setRetention(2*time.Hour), setRetention(3*time.Hour)
		h.restoreBackup(backup)
		require.Equal(t, time.Hour, h.store.header.Settings.Retention, "the restored node's flag is not the backup's retention")
		h.merger.mergeControlSnapshot("record-0", beforeBackup)
		require.Equal(t, time.Hour, h.store.header.Settings.Retention)
		h.merger.mergeControlSnapshot("record-1", latest)
		h.merger.mergeControlSnapshot("record-2", earlier)
		require.Equal(t, 3*time.Hour, h.store.header.Settings.Retention)
	})
}

func TestDecommissionedRecordNodeDoesNotCountTowardTheMajorityOfARestore(t *testing.T) {
	for _, isInBackup := range []bool{false, true} {
		runHarness(t, 1, 3, 0, func(t *testing.T, h *harness) {
			h.access.setAccessKey([]byte("secret"))
			backup, staleRecord := h.store.clone(), h.buildControlSnapshot("")
			h.startNode("record-3", cluster.RoleRecord)
			h.advanceTime(time.Second)
			h.changeNodeState("record-0", cluster.NodeDecommissioning)
			h.advanceTime(time.Second)
			snapshot := h.buildControlSnapshot("")
			if isInBackup {
				backup = h.store.clone()
			} else {
				snapshot.AccessCopies = buildUpload(h.store.state).Documents
			}
			h.restoreBackup(backup)
			h.access.setAccessKey([]byte("secret"))
			h.merger.mergeControlSnapshot("record-0", staleRecord)
			h.merger.mergeControlSnapshot("record-1", snapshot)
			require.True(t, h.store.header.Settings.AreCredentialsSuspended, "record-2 and record-3 may have confirmed a revocation")
			h.merger.mergeControlSnapshot("record-2", snapshot)
			require.False(t, h.store.header.isRestoring())
		})
	}
}

func TestRecordReturnsAnOpenEpochThatOpenedBeforeTheEndOfAPrunedImport(t *testing.T) {
	runHarness(t, 1, 2, 1, func(t *testing.T, h *harness) {
		camera := *h.store.cameras["0"]
		epoch := cluster.Epoch{
			Number: 2, Owner: "capture-0", Nodeset: []string{"record-0", "record-1"}, OpenedAt: h.clock.Now(),
		}
		camera.Epochs, camera.LastEpoch, camera.ExpiredBefore = []cluster.Epoch{epoch}, 3, epoch.OpenedAt.Add(time.Second)
		h.store.storeCamera(camera)
		snapshot := h.buildControlSnapshot("record-0")
		h.electSoleLeader(newState(), Config{restoreCredentialVersion: 1})
		h.merger.mergeControlSnapshot("record-0", snapshot)
		require.Equal(t, []cluster.Epoch{epoch}, h.store.cameras["0"].Epochs)
	})
}

func TestRecordReturnsAChangeOfSiteThatTheBackupLacks(t *testing.T) {
	for _, isBackupFirst := range []bool{true, false} {
		runHarness(t, 1, 2, 1, func(t *testing.T, h *harness) {
			camera := *h.putCamera("0", cluster.CameraSpec{BitrateMbps: 4, Site: "north"}).Camera
			camera.Epochs, camera.LastEpoch = []cluster.Epoch{{Number: 1, Nodeset: []string{"record-0"}}}, 1
			h.store.storeCamera(camera)
			backup := h.store.clone()
			h.advanceTime(time.Second)
			h.putCamera("0", cluster.CameraSpec{BitrateMbps: 4, Site: "south"})
			require.Contains(t, listAffectedNodes(backup.cameras["0"], h.store.cameras["0"]), "record-0")
			expected, snapshot := h.store.cameras["0"].ListSitePeriods(), h.buildControlSnapshot("record-0")
			h.electSoleLeader(newState(), Config{restoreCredentialVersion: 1})
			if !isBackupFirst {
				h.merger.mergeControlSnapshot("record-0", snapshot)
				require.Equal(t, expected, h.store.cameras["0"].ListSitePeriods())
			}
			request := buildUpload(backup)
			request.FromBackup = true
			require.Nil(t, h.merger.recoverObjects(request, true))
			if isBackupFirst {
				h.merger.mergeControlSnapshot("record-0", snapshot)
			}
			require.Equal(t, expected, h.store.cameras["0"].ListSitePeriods())
		})
	}
}

func TestRestoreRecordsNoFormerAddressForANewSiteOrAfterItsRemoval(t *testing.T) {
	for _, test := range []struct {
		site                     string
		isRemoved, isBackupFirst bool
	}{{"south", false, true}, {"south", false, false}, {"north", true, true}, {"south", true, true}} {
		runHarness(t, 1, 2, 1, func(t *testing.T, h *harness) {
			camera := *h.putCamera("0", cluster.CameraSpec{BitrateMbps: 4, Site: "north", MainURL: "rtsp://old"}).Camera
			camera.Epochs, camera.LastEpoch = []cluster.Epoch{{Number: 1, Nodeset: []string{"record-0"}}}, 1
			h.store.storeCamera(camera)
			if test.isRemoved {
				require.Nil(t, h.admission.removeCamera("0"))
			}
			backup := buildUpload(h.store.clone())
			backup.FromBackup = true
			h.advanceTime(time.Second)
			expected := cluster.CameraSpec{BitrateMbps: 4, Site: test.site, MainURL: "rtsp://new"}
			h.putCamera("0", expected)
			snapshot, view := h.buildControlSnapshot("record-0"), buildUpload(h.store.clone())
			h.electSoleLeader(newState(), Config{restoreCredentialVersion: 1})
			if !test.isBackupFirst {
				h.merger.mergeControlSnapshot("record-0", snapshot)
			}
			require.Nil(t, h.merger.recoverObjects(backup, true))
			h.merger.mergeControlSnapshot("record-0", snapshot)
			require.NotZero(t, h.store.cameras["0"].RemovedAt, "%+v", test)
			require.Nil(t, h.merger.recoverObjects(view, false))
			require.Zero(t, h.store.cameras["0"].RemovedAt, "%+v", test)
			require.Equal(t, expected, h.store.cameras["0"].Spec)
		})
	}
}
