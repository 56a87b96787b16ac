package control

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/control/consensus"
)

func TestRestoreKeepsARevocationByALeaderOfTheFirstRelease(t *testing.T) {
	for _, isFirstRelease := range []bool{false, true} {
		runHarness(t, 1, 2, 0, func(t *testing.T, h *harness) {
			// Until setAccessKey, the controller writes no access copies, like a leader of the first release.
			secret := []byte("secret")
			token := &controlclient.Document{Kind: "token", Key: "a", Value: []byte("1"), Revision: controlclient.AnyRevision}
			require.Nil(t, h.administer(controlclient.Request{PutDocument: token}).Err)
			backup := h.store.clone()
			if !isFirstRelease {
				h.access.setAccessKey(secret)
			}
			require.Nil(t, h.administer(controlclient.Request{DeleteDocument: token}).Err)
			require.NotContains(t, h.store.documents, getDocumentID(token))
			h.access.setAccessKey(secret)
			h.advanceTime(time.Second)
			snapshot := h.buildControlSnapshot("record-0")
			snapshot.AccessCopies = buildUpload(h.store.state).Documents

			h.restoreBackup(backup)
			h.access.setAccessKey(secret)
			require.Contains(t, h.store.documents, getDocumentID(token))
			h.merger.mergeControlSnapshot("record-0", snapshot)
			require.NotContains(t, h.store.documents, getDocumentID(token))
		})
	}
}

// setUncopiedDocument changes a document as a leader of the first release does. An empty value deletes it.
func (h *harness) setUncopiedDocument(kind, key, value string) {
	document := controlclient.Document{Kind: kind, Key: key, Value: []byte(value)}
	h.store.removeDocument(getDocumentID(&document))
	if value != "" {
		h.store.storeDocument(document)
	}
	_, err := h.store.takeEntries()
	require.NoError(h.t, err)
	time.Sleep(time.Millisecond)
}

func (h *harness) listOriginals() map[string]string {
	values := map[string]string{}
	for _, document := range h.store.documents {
		if document.Kind != controlclient.AccessCopyKind {
			values[document.Key] = string(document.Value)
		}
	}
	return values
}

func TestRestoreKeepsEveryAccessChangeOfALeaderOfTheFirstRelease(t *testing.T) {
	secret := []byte("secret")
	for _, isBackupLast := range []bool{false, true} {
		for _, hasEarlierBaseline := range []bool{false, true} {
			runHarness(t, 1, 2, 0, func(t *testing.T, h *harness) {
				if hasEarlierBaseline {
					h.access.setAccessKey(secret)
					h.advanceTime(time.Second)
				}
				for _, name := range []string{"kept", "demoted", "removed"} {
					h.setUncopiedDocument("user", name, "admin")
				}
				backup := buildUpload(h.store.state)
				h.setUncopiedDocument("user", "demoted", "viewer")
				h.setUncopiedDocument("user", "removed", "")
				h.setUncopiedDocument("revoked_bootstrap_token", "hash", "revoked")
				expected := h.listOriginals()
				h.store.header.Settings.LeaderRevision = 0
				h.electLeader(h.store.state)
				h.access.setAccessKey(secret)
				h.advanceTime(5 * time.Second)
				snapshot := h.buildControlSnapshot("record-0")
				snapshot.AccessCopies = buildUpload(h.store.state).Documents

				h.electSoleLeader(newState(), Config{restoreCredentialVersion: 1})
				h.access.setAccessKey(secret)
				h.advanceTime(5 * time.Second)
				if isBackupLast {
					h.merger.mergeControlSnapshot("record-0", snapshot)
				}
				backup.FromBackup = true
				require.Nil(t, h.merger.recoverObjects(backup, true))
				if !isBackupLast {
					h.merger.mergeControlSnapshot("record-0", snapshot)
				}
				require.Equal(t, expected, h.listOriginals())
			})
		}
	}
}

func TestRestoreOfAClusterOfTheFirstReleaseKeepsTheUsersOfItsBackupAndViews(t *testing.T) {
	runHarness(t, 1, 2, 0, func(t *testing.T, h *harness) {
		h.setUncopiedDocument("user", "before the backup", "admin")
		backup := h.store.clone()
		h.setUncopiedDocument("user", "after the backup", "admin")
		view, expected, snapshot := h.store.clone(), h.listOriginals(), h.buildControlSnapshot("record-0")
		h.restoreBackup(backup)
		h.access.setAccessKey([]byte("secret"))
		h.recovery.finishRestore()
		h.advanceTime(5 * time.Second)
		require.NotZero(t, h.access.getAccessBaselineRevision())
		h.uploadView(view)
		h.merger.mergeControlSnapshot("record-0", snapshot)
		require.Equal(t, expected, h.listOriginals())
	})
}

func TestAddedFieldsOfAnUnfinishedUpgradeAreMigrated(t *testing.T) {
	runHarness(t, 1, 2, 0, func(t *testing.T, h *harness) {
		interval := clock.Interval{Start: 1, End: 2}
		losses := []cluster.Loss{{Interval: interval, Cause: cluster.CauseDataLost}}
		store := entryStore{map[string][]byte{}, newState()}
		for key, object := range map[string]any{
			addedFieldsPrefix + "0": addedFields{AdmittedAt: 1, Losses: losses, InlineHolds: []string{"released", "kept"}},
			cameraPrefix + "0": cluster.Camera{ID: "0", AdmittedAt: 1, Revision: 1, Holds: []cluster.Hold{
				{ID: "kept", Interval: interval}, {ID: summaryHoldID, Interval: interval},
			}},
			addedFieldsPrefix + "reused":  addedFields{AdmittedAt: 1, Losses: losses},
			cameraPrefix + "reused":       cluster.Camera{ID: "reused", AdmittedAt: 2, Revision: 1},
			addedFieldsPrefix + "deleted": addedFields{AdmittedAt: 1},
		} {
			encoded, err := cbor.Marshal(object)
			require.NoError(t, err)
			store.values[key] = append([]byte{formatVersion}, encoded...)
		}
		for _, key := range slices.Sorted(maps.Keys(store.values)) {
			require.NoError(t, store.follower.applyEntry(consensus.Entry{Key: key, Value: store.values[key]}))
		}
		h.electLeader(store.follower.clone())
		h.runMaintenance()
		store.commit(t, h)

		camera := store.follower.cameras["0"]
		require.Equal(t, losses, camera.Losses)
		require.Equal(t, []string{"released"}, camera.ReleasedHolds)
		require.Equal(t, []cluster.Hold{{ID: "kept", Interval: interval}}, camera.Holds)
		require.Greater(t, camera.Revision, int64(1), "a view may lack the added fields")
		require.Empty(t, store.follower.cameras["reused"].Losses)
		require.Empty(t, store.follower.addedFields)
	})
}
