package videolog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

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
		knownbug.ExpectFailure(t, "unsealed-import", func(t knownbug.T) { require.Empty(t, page.Missing) })
	})
}
