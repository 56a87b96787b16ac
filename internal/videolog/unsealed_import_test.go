package videolog_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/knownbug"
	"github.com/faircam/faircam/internal/videolog"
)

func TestReadAcrossAnUnsealedImportNeedsNoControl(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		capture := c.startCapture(videolog.SenderConfig{})
		capture.recordSeconds(0, 2, 4)
		camera, _ := c.GetCamera(cameraID)
		epoch, err := capture.OpenImport(t.Context(), camera)
		require.NoError(t, err)
		defer epoch.Abandon()
		require.NoError(t, epoch.Append(t.Context(), buildSeconds(1, 1)[0]))
		require.NoError(t, epoch.Flush(t.Context()))
		c.disconnectReader()
		page, err := c.reader.ListSegments(t.Context(), cameraID, toInterval(0, 3), 0)
		require.NoError(t, err)
		require.Empty(t, page.Missing)
		require.Len(t, page.Segments, 2)

		capture.crash()
		page, err = c.reader.ListSegments(t.Context(), cameraID, toInterval(0, 3), 0)
		require.NoError(t, err)
		require.Empty(t, page.Missing)
	})
}

// failingControl fails reads and seals while isDown, and stores a seal without replying while dropsReplies.
type failingControl struct {
	*captureNode
	isDown, dropsReplies atomic.Bool
}

var errControlFailed = errors.New("control does not answer")

func (f *failingControl) FetchCamera(ctx context.Context, id string) (cluster.Camera, error) {
	if f.isDown.Load() {
		return cluster.Camera{}, errControlFailed
	}
	return f.captureNode.FetchCamera(ctx, id)
}

func (f *failingControl) CommitSeal(ctx context.Context, id string, epoch uint32,
	seal cluster.Seal) (cluster.Seal, error) {
	if f.isDown.Load() {
		return cluster.Seal{}, errControlFailed
	}
	stored, err := f.captureNode.CommitSeal(ctx, id, epoch, seal)
	if f.dropsReplies.Load() {
		return cluster.Seal{}, errControlFailed
	}
	return stored, err
}

func TestImportIsOmittedOnlyUntilItsSealIsSent(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		capture := &captureNode{testCluster: c, env: c.addNode(cluster.RoleCapture), format: cluster.FormatEncrypted}
		control := &failingControl{captureNode: capture}
		capture.Sender = videolog.NewSender(capture.env.GetVideoEnvironment(), control, videolog.SenderConfig{})
		defer capture.Close()
		capture.recordSeconds(0, 2, 4)
		camera, _ := c.GetCamera(cameraID)
		epoch, err := capture.OpenImport(t.Context(), camera)
		require.NoError(t, err)
		require.NoError(t, epoch.Append(t.Context(), buildSeconds(1, 1)[0]))
		view := c.disconnectReader()
		control.isDown.Store(true)
		committed := make(chan error, 1)
		go func() {
			_, err := epoch.Commit(t.Context())
			committed <- err
		}()
		time.Sleep(5 * time.Second)
		c.requireSeconds(0, 2, 4)

		control.dropsReplies.Store(true)
		control.isDown.Store(false)
		time.Sleep(5 * time.Second)
		c.requireMissing(toInterval(0, 5), videolog.MissingRange{Interval: toInterval(1, 2), Cause: cluster.CauseUnavailable})

		control.dropsReplies.Store(false)
		require.NoError(t, <-committed)
		view.isControlDown = false
		c.requireSeconds(0, 1, 2, 4)
	})
}

// The members cannot tell whether control has stored the seal.
func TestReadAcrossAnImportWhoseSealIsUnknown(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		capture := c.startCapture(videolog.SenderConfig{})
		capture.recordSeconds(0, 2, 4)
		camera, _ := c.GetCamera(cameraID)
		epoch, err := capture.OpenImport(t.Context(), camera)
		require.NoError(t, err)
		require.NoError(t, epoch.Append(t.Context(), buildSeconds(1, 1)[0]))
		c.disconnectReader()
		_, err = epoch.Commit(t.Context())
		require.NoError(t, err)
		capture.crash()
		page, err := c.reader.ListSegments(t.Context(), cameraID, toInterval(0, 3), 0)
		require.NoError(t, err)
		require.Equal(t, 3, len(page.Segments)+len(page.Missing), "the sealed import is not omitted")
		knownbug.ExpectFailure(t, "unsealed-import", func(t knownbug.T) { require.Empty(t, page.Missing) })
	})
}
