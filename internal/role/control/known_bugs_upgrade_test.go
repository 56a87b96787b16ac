package control

import (
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/control/consensus"
	"github.com/faircam/faircam/internal/testutil/knownbug"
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
			assertRevoked := func(t knownbug.T) { require.NotContains(t, h.documents, getDocumentID(token)) }
			if isFirstRelease {
				knownbug.ExpectFailure(t, "old-revocation-lost-in-restore", assertRevoked)
			} else {
				assertRevoked(t)
			}
		})
	}
}

// firstReleaseCamera has the fields of cluster.Camera that a leader of the first release decodes and encodes.
type firstReleaseCamera struct {
	ID, Spec, Revision, AdmittedAt, RemovedAt, Removals, Owner, Standby, NextStandby cbor.RawMessage
	Epochs, LastEpoch, ExpiredBefore, Holds, DisarmedUntil                           cbor.RawMessage
}

func TestLossesAndReleasedHoldsSurviveALeaderOfTheFirstRelease(t *testing.T) {
	runHarness(t, 1, 2, 1, func(t *testing.T, h *harness) {
		h.storeNode(cluster.Node{Name: "control-1", Role: cluster.RoleControl, FormatVersion: 0})
		camera, interval := *h.cameras["0"], clock.Interval{Start: 1, End: 2}
		camera.Holds = []cluster.Hold{{ID: "hold", Interval: interval}}
		camera.Losses = []cluster.Loss{{Interval: interval, Cause: cluster.CauseDataLost}}
		h.storeCamera(camera)
		require.Nil(t, h.releaseHold(&controlclient.HoldRequest{Camera: "0", Hold: camera.Holds[0]}))
		store, key := entryStore{map[string][]byte{}, newState()}, cameraPrefix+"0"
		store.commit(t, h)
		assertLosses := func(t knownbug.T) { require.Equal(t, camera.Losses, store.follower.cameras["0"].Losses) }
		assertReleases := func(t knownbug.T) { require.Equal(t, []string{"hold"}, store.follower.cameras["0"].ReleasedHolds) }
		assertLosses(t)
		assertReleases(t)

		require.EqualValues(t, formatVersion, store.values[key][0], "the first release can read the entry")
		decoded, err := decodeValue[firstReleaseCamera](store.values[key])
		require.NoError(t, err)
		encoded, err := cbor.Marshal(decoded)
		require.NoError(t, err)
		rewritten := consensus.Entry{Key: key, Value: append([]byte{formatVersion}, encoded...)}
		require.NoError(t, store.follower.applyEntry(rewritten))
		require.Equal(t, camera.Spec, store.follower.cameras["0"].Spec)
		knownbug.ExpectFailure(t, "old-leader-drops-losses", assertLosses)
		knownbug.ExpectFailure(t, "old-leader-drops-losses", assertReleases)
	})
}
