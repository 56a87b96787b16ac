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
			backup := h.clone()
			if !isFirstRelease {
				h.setAccessKey(secret)
			}
			require.Nil(t, h.administer(controlclient.Request{DeleteDocument: token}).Err)
			require.NotContains(t, h.documents, getDocumentID(token))
			h.setAccessKey(secret)
			h.advanceTime(time.Second)
			record := h.buildRecord("record-0")
			record.AccessCopies = buildUpload(h.state).Documents

			h.restoreBackup(backup)
			h.setAccessKey(secret)
			require.Contains(t, h.documents, getDocumentID(token))
			h.mergeRecord("record-0", record)
			require.NotContains(t, h.documents, getDocumentID(token))
		})
	}
}

// setUncopiedDocument changes a document as a leader of the first release does. An empty value deletes it.
func (h *harness) setUncopiedDocument(kind, key, value string) {
	document := controlclient.Document{Kind: kind, Key: key, Value: []byte(value)}
	h.removeDocument(getDocumentID(&document))
	if value != "" {
		h.storeDocument(document)
	}
	_, err := h.takeEntries()
	require.NoError(h.t, err)
	time.Sleep(time.Millisecond)
}

func (h *harness) listOriginals() map[string]string {
	values := map[string]string{}
	for _, document := range h.documents {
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
					h.setAccessKey(secret)
					h.advanceTime(time.Second)
				}
				for _, name := range []string{"kept", "demoted", "removed"} {
					h.setUncopiedDocument("user", name, "admin")
				}
				backup := buildUpload(h.state)
				h.setUncopiedDocument("user", "demoted", "viewer")
				h.setUncopiedDocument("user", "removed", "")
				h.setUncopiedDocument("revoked_bootstrap_token", "hash", "revoked")
				expected := h.listOriginals()
				h.header.Settings.LeaderRevision = 0
				h.electLeader(h.state)
				h.setAccessKey(secret)
				h.advanceTime(5 * time.Second)
				record := h.buildRecord("record-0")
				record.AccessCopies = buildUpload(h.state).Documents

				h.electSoleLeader(newState(), Config{restoreGeneration: 1})
				h.setAccessKey(secret)
				h.advanceTime(5 * time.Second)
				if isBackupLast {
					h.mergeRecord("record-0", record)
				}
				backup.FromBackup = true
				require.Nil(t, h.recoverObjects(backup, true))
				if !isBackupLast {
					h.mergeRecord("record-0", record)
				}
				require.Equal(t, expected, h.listOriginals())
			})
		}
	}
}

func TestRestoreOfAClusterOfTheFirstReleaseKeepsTheUsersOfItsBackupAndViews(t *testing.T) {
	runHarness(t, 1, 2, 0, func(t *testing.T, h *harness) {
		h.setUncopiedDocument("user", "before the backup", "admin")
		backup := h.clone()
		h.setUncopiedDocument("user", "after the backup", "admin")
		view, expected, record := h.clone(), h.listOriginals(), h.buildRecord("record-0")
		h.restoreBackup(backup)
		h.setAccessKey([]byte("secret"))
		h.finishRestore()
		h.advanceTime(5 * time.Second)
		require.NotZero(t, h.getAccessBaselineRevision())
		h.uploadView(view)
		h.mergeRecord("record-0", record)
		require.Equal(t, expected, h.listOriginals())
	})
}

// firstReleaseCamera has the fields of cluster.Camera that a leader of the first release decodes and encodes.
type firstReleaseCamera struct {
	ID, Spec, Revision, AdmittedAt, RemovedAt, Removals, Owner, Standby, NextStandby cbor.RawMessage
	Epochs, LastEpoch, ExpiredBefore, Holds, DisarmedUntil                           cbor.RawMessage
}

// rewriteCamera stores camera "0" as a leader of the first release does after change.
func (s *entryStore) rewriteCamera(t *testing.T, change func(*firstReleaseCamera)) *cluster.Camera {
	const key = cameraPrefix + "0"
	require.EqualValues(t, formatVersion, s.values[key][0], "the first release can read the entry")
	decoded, err := decodeValue[firstReleaseCamera](s.values[key])
	require.NoError(t, err)
	change(&decoded)
	encoded, err := cbor.Marshal(decoded)
	require.NoError(t, err)
	s.values[key] = append([]byte{formatVersion}, encoded...)
	require.NoError(t, s.follower.applyEntry(consensus.Entry{Key: key, Value: s.values[key]}))
	loaded := newState()
	for _, key := range slices.Sorted(maps.Keys(s.values)) {
		require.NoError(t, loaded.applyEntry(consensus.Entry{Key: key, Value: s.values[key]}))
	}
	require.Equal(t, s.follower.cameras["0"], loaded.cameras["0"])
	return loaded.cameras["0"]
}

func TestLossesAndReleasedHoldsSurviveALeaderOfTheFirstRelease(t *testing.T) {
	runHarness(t, 1, 2, 1, func(t *testing.T, h *harness) {
		h.storeNode(cluster.Node{Name: "control-1", Role: cluster.RoleControl, FormatVersion: 0})
		camera, interval := *h.cameras["0"], clock.Interval{Start: 1, End: 2}
		camera.Holds = []cluster.Hold{{ID: "hold", Interval: interval}, {ID: "other", Interval: interval}}
		camera.Losses = []cluster.Loss{{Interval: interval, Cause: cluster.CauseDataLost}}
		camera.SiteHistory = camera.ExtendSiteHistory("south", h.clock.Now())
		h.storeCamera(camera)
		require.Nil(t, h.releaseHold(&controlclient.HoldRequest{Camera: "0", Hold: camera.Holds[0]}))
		store := entryStore{map[string][]byte{}, newState()}
		store.commit(t, h)

		rewritten := store.rewriteCamera(t, func(*firstReleaseCamera) {})
		require.Equal(t, camera.Spec, rewritten.Spec)
		require.Equal(t, camera.Losses, rewritten.Losses)
		require.Equal(t, camera.SiteHistory, rewritten.SiteHistory)
		require.Equal(t, []string{"hold"}, rewritten.ReleasedHolds)
		rewritten = store.rewriteCamera(t, func(entry *firstReleaseCamera) { entry.Holds = nil })
		require.Equal(t, []string{"hold", "other"}, rewritten.ReleasedHolds)
		rewritten = store.rewriteCamera(t, func(entry *firstReleaseCamera) { entry.AdmittedAt = cbor.RawMessage{1} })
		require.Empty(t, rewritten.Losses, "it is another camera with the same ID")

		h.storeNode(cluster.Node{Name: "control-1", Role: cluster.RoleControl, FormatVersion: cluster.FormatVersion})
		revision := h.cameras["0"].Revision
		h.runMaintenance()
		store.commit(t, h)
		require.Greater(t, h.cameras["0"].Revision, revision, "a view may have the camera from the old node")
		require.NotContains(t, store.values, addedFieldsPrefix+"0")
	})
}
