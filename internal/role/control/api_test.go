package control_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

func TestEpochsAndSeals(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, 5)
	c.PutCamera(t, "camera", func(spec *cluster.CameraSpec) { spec.Password = "secret" })
	owner, other := c.clients["capture-0"], c.addNode("capture-1", cluster.RoleCapture, controlclient.Options{})

	_, _, err := other.OpenEpoch(t.Context(), "camera")
	require.ErrorIs(t, err, controlclient.ErrNotOwner)
	camera, epoch, err := owner.OpenEpoch(t.Context(), "camera")
	require.NoError(t, err)
	assert.Equal(t, "secret", camera.Spec.Password)
	assert.EqualValues(t, 1, epoch.Number)
	require.Len(t, epoch.Nodeset, 4)

	member := c.clients[epoch.Nodeset[0]]
	require.NoError(t, member.SyncView(t.Context()))
	require.Len(t, member.ListCameras(), 1)
	assert.Empty(t, member.ListCameras()[0].Spec.Password)
	require.NoError(t, other.SyncView(t.Context()))
	assert.Empty(t, other.ListCameras())
	_, err = member.ShrinkNodeset(t.Context(), "camera", 1, epoch.Nodeset[1])
	require.ErrorIs(t, err, controlclient.ErrConflict)

	first, err := other.CommitSeal(t.Context(), "camera", 1, cluster.Seal{LastSequence: 7, End: 100})
	require.NoError(t, err)
	second, err := owner.CommitSeal(t.Context(), "camera", 1, cluster.Seal{LastSequence: 9, End: 200})
	require.NoError(t, err)
	assert.Equal(t, first, second)
	assert.EqualValues(t, 7, second.LastSequence)

	targets, err := member.FetchRepairTargets(t.Context())
	require.NoError(t, err)
	require.Empty(t, targets, "no node has reported its space")
	shrunk, err := member.ShrinkNodeset(t.Context(), "camera", 1, epoch.Nodeset[1])
	require.NoError(t, err)
	require.NotContains(t, shrunk.Nodeset, epoch.Nodeset[1])
	extended, err := member.ExtendNodeset(t.Context(), "camera", 1, epoch.Nodeset[1])
	require.NoError(t, err)
	assert.ElementsMatch(t, epoch.Nodeset, extended.Nodeset)
	_, imported, err := other.OpenImportEpoch(t.Context(), "camera")
	require.NoError(t, err)
	assert.EqualValues(t, 2, imported.Number)
	require.ErrorIs(t, member.RemoveCamera(t.Context(), "camera", nil), controlclient.ErrInvalid)
}

func TestConcurrentAdmissionNeverExceedsTheLimit(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0, 2)
	// Two of the three machines, at two thirds of 3.8 MB/s each, hold ten cameras of 0.5 MB/s.
	for index := range 3 {
		c.addNode(fmt.Sprintf("capture-%d", index), cluster.RoleCapture, controlclient.Options{
			Capacity: cluster.Capacity{EncodeBytesPerSecond: 3.8e6},
		})
	}
	gateways := []*controlclient.Client{c.Admin, c.addNode("gateway", cluster.RoleGateway, controlclient.Options{})}
	var admittedCount atomic.Int32
	var group sync.WaitGroup
	for index := range 100 {
		group.Go(func() {
			_, err := gateways[index%2].PutCamera(t.Context(), controlclient.CameraPut{
				ID: fmt.Sprint(index), Spec: cluster.CameraSpec{BitrateMbps: 4},
			})
			if refusal, ok := errors.AsType[*controlclient.Error](err); ok {
				assert.ErrorIs(t, err, controlclient.ErrRefused)
				assert.Equal(t, "encoder_cpu", refusal.Resource)
			} else if assert.NoError(t, err) {
				admittedCount.Add(1)
			}
		})
	}
	group.Wait()
	assert.EqualValues(t, 10, admittedCount.Load())
	assert.Equal(t, 10, c.getStatus().CameraCount)
}

func TestDocumentsCompareAndSwap(t *testing.T) {
	t.Parallel()
	admin, ctx := startCluster(t, 1, 0, 0).Admin, t.Context()
	created, err := admin.PutDocument(ctx, "user", "a/b", []byte("1"), 0)
	require.NoError(t, err)
	_, err = admin.PutDocument(ctx, "user", "a/b", []byte("2"), 0)
	require.ErrorIs(t, err, controlclient.ErrConflict)
	updated, err := admin.PutDocument(ctx, "user", "a/b", []byte("2"), created.Revision)
	require.NoError(t, err)
	require.NoError(t, admin.SyncView(ctx))
	assert.Equal(t, []controlclient.Document{updated}, admin.ListDocuments("user"))

	_, err = admin.PutDocument(ctx, "user", "large", make([]byte, controlclient.MaxDocumentBytes+1), 0)
	require.ErrorIs(t, err, controlclient.ErrInvalid)
	require.ErrorIs(t, admin.DeleteDocument(ctx, "user", "a/b", created.Revision), controlclient.ErrConflict)
	require.NoError(t, admin.DeleteDocument(ctx, "user", "a/b", updated.Revision))
	require.NoError(t, admin.SyncView(ctx))
	assert.Empty(t, admin.ListDocuments("user"))
	_, err = admin.FetchDocument(ctx, "user", "a/b")
	require.ErrorIs(t, err, controlclient.ErrNotFound)
}

func TestCamerasLeaveFailedAndStoppingOwners(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2, 2)
	var isStopping atomic.Bool
	stopping := c.addNode("capture-2", cluster.RoleCapture, controlclient.Options{
		Report: func() cluster.NodeReport { return cluster.NodeReport{Stopping: isStopping.Load()} },
	})
	c.putCameras(12)
	require.Equal(t, 4, c.countOwned("capture-2"))
	subscription := stopping.Subscribe()
	defer subscription.Close()

	isStopping.Store(true)
	waitUntil(t, "the stopping node has no cameras", func() bool {
		return c.countOwned("capture-2") == 0 && len(stopping.ListCameras()) == 0
	})
	waitUntil(t, "the stopping node knows of a successor", stopping.HasSuccessor)
	assert.Len(t, subscription.TakeChanges().CameraIDs, 4)

	leader, _ := c.splitControlNodes()
	c.stopNode("capture-1")
	leader.Stop()
	waitUntil(t, "the remaining node owns all cameras", func() bool {
		return c.countOwned("capture-0") == 12 && len(c.clients["capture-0"].ListCameras()) == 12
	})
	assert.True(t, c.hasWarning("node_down"))
}

func TestLargeDryRunCountsTheStoredAndItsOwnEarlierCameras(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0, 2)
	c.addNode("capture", cluster.RoleCapture, controlclient.Options{Capacity: cluster.Capacity{NetworkBytesPerSecond: 3 * 300.5 * 500_000}})
	c.putCameras(10)
	puts := make([]controlclient.CameraPut, 400)
	for index := range puts {
		puts[index] = controlclient.CameraPut{ID: fmt.Sprint("new-", index), Spec: cluster.CameraSpec{BitrateMbps: 4}}
	}
	listRefused := func(isDryRun bool) (indexes []int) {
		results, err := c.Admin.PutCameras(t.Context(), puts, isDryRun)
		require.NoError(t, err)
		for index, result := range results {
			if result.Err != nil {
				indexes = append(indexes, index)
			}
		}
		return indexes
	}
	refused := listRefused(true)
	require.Len(t, refused, 110)
	require.Equal(t, 10, c.getStatus().CameraCount)
	require.Equal(t, refused, listRefused(false))
}
