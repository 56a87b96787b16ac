package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

func TestRetriedRequestDoesNotUndoALaterChangeUnderAnotherLeader(t *testing.T) {
	runHarness(t, 1, 2, 0, func(t *testing.T, h *harness) {
		put := controlclient.Request{ID: "put", Caller: "gateway", CallerRole: cluster.RoleGateway,
			PutCameras: &controlclient.PutCamerasRequest{Puts: []controlclient.CameraPut{{ID: "0"}}}}
		follower := h.store.clone()
		require.Nil(t, h.executeRequest(&put).Err)
		entries, err := h.store.takeEntries()
		require.NoError(t, err)
		for _, entry := range entries {
			require.NoError(t, follower.applyEntry(entry))
		}
		h.electLeader(follower)

		removal := controlclient.Request{ID: "removal", RemoveCamera: &controlclient.CameraRequest{Camera: "0"}}
		require.Nil(t, h.administer(removal).Err)
		require.True(t, h.administer(put).PutResults[0].Created)
		require.NotZero(t, h.store.cameras["0"].RemovedAt)
		h.putCamera("0", cluster.CameraSpec{})
		require.Nil(t, h.administer(removal).Err)
		require.Zero(t, h.store.cameras["0"].RemovedAt)

		time.Sleep(2 * responseLifetime)
		h.store.markChanged(headerKey)
		h.runMaintenance()
		require.Empty(t, h.store.receipts)
	})
}

func TestLeaderEvaluatesThePreconditionOfARemovalOrDisarm(t *testing.T) {
	runHarness(t, 1, 2, 1, func(t *testing.T, h *harness) {
		expected := new(controlclient.GetDeclaration(h.store.cameras["0"]))
		requests := []controlclient.Request{
			{DisarmZone: &controlclient.DisarmRequest{Camera: "0", Until: clock.MaxTime, Expected: expected}},
			{RemoveCamera: &controlclient.CameraRequest{Camera: "0", Expected: expected}},
		}
		h.putCamera("0", cluster.CameraSpec{BitrateMbps: 5})
		for _, request := range requests {
			require.ErrorIs(t, h.administer(request).Err, controlclient.ErrPreconditionFailed)
		}
		*expected = controlclient.GetDeclaration(h.store.cameras["0"])
		for _, request := range requests {
			require.Nil(t, h.administer(request).Err)
		}
	})
}

func TestListedRevisionAdvancesOnlyWithWhatGatewaysList(t *testing.T) {
	runHarness(t, 2, 2, 1, func(t *testing.T, h *harness) {
		requireAdvance := func(expected bool, change func(*cluster.Camera)) {
			t.Helper()
			h.advanceTime(tickInterval)
			revision, camera := h.store.header.Revision, *h.store.cameras["0"]
			change(&camera)
			h.store.storeCamera(camera)
			var response controlclient.Response
			h.executeRead(&controlclient.Request{FetchNodes: true}, &response)
			require.Equal(t, expected, response.ListedRevision > revision)
		}
		requireAdvance(false, func(camera *cluster.Camera) { camera.LastEpoch++ })
		requireAdvance(true, func(camera *cluster.Camera) { camera.Holds = []cluster.Hold{{ID: "a", IsPending: true}} })
		requireAdvance(true, func(camera *cluster.Camera) { camera.Holds = []cluster.Hold{{ID: "a"}} })
		requireAdvance(false, func(camera *cluster.Camera) {
			camera.Holds = []cluster.Hold{{ID: "a", Stored: clock.Interval{End: 1}}}
		})
		requireAdvance(true, func(camera *cluster.Camera) { camera.Losses = []cluster.Loss{{DetectedAt: 1}} })
	})
}

func TestTotalSizeOfTheDocumentsIsLimited(t *testing.T) {
	runHarness(t, 0, 0, 0, func(t *testing.T, h *harness) {
		value := make([]byte, controlclient.MaxDocumentBytes)
		putDocument := func(key any, value []byte) *controlclient.Error {
			_, err := h.sharedDocuments.putDocument(&controlclient.Document{
				Kind: "layouts", Key: fmt.Sprint(key), Value: value, Revision: controlclient.AnyRevision,
			})
			return err
		}
		for index := range controlclient.MaxTotalDocumentBytes / len(value) {
			require.Nil(t, putDocument(index, value))
		}
		h.electLeader(h.store.clone())
		require.ErrorContains(t, putDocument("next", value), "would exceed the limit")
		require.Nil(t, putDocument("revocation", []byte("1")))
		require.Nil(t, putDocument(0, value[:1]))
		require.Nil(t, putDocument("next", value[:len(value)/2]))
	})
}

func TestUploadWithAMissingPageMergesNothing(t *testing.T) {
	runHarness(t, 0, 0, 0, func(t *testing.T, h *harness) {
		documents := []controlclient.Document{{Kind: "layouts", Key: "a", Revision: 1}}
		require.Nil(t, h.administer(controlclient.Request{StageDocuments: &controlclient.DocumentPage{UploadID: 7, Index: 1, Documents: documents}}).Err)
		request := controlclient.Request{Recover: &controlclient.RecoverRequest{FromBackup: true, UploadID: 7, PageCount: 2}}
		require.ErrorIs(t, h.administer(request).Err, controlclient.ErrConflict)
		require.Empty(t, h.store.documents)
		require.Nil(t, h.administer(controlclient.Request{StageDocuments: &controlclient.DocumentPage{UploadID: 7}}).Err)
		require.Nil(t, h.administer(request).Err)
		require.Len(t, h.store.documents, 1)
		h.advanceTime(2 * stagedUploadLifetime)
		require.Empty(t, h.stage)
	})
}
