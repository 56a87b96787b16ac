package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

func (h *harness) sumReservedBytes() (reservedBytes int64) {
	for _, target := range h.listRepairTargets() {
		reservedBytes += target.ReservedBytes
	}
	return reservedBytes
}

func TestDipOfTheReceivedRateReleasesNoReservedSpace(t *testing.T) {
	runWithReservedSpace(t, func(t *testing.T, h *harness) {
		h.reportRecentVideo(0, 0)
		expectedBytes := h.sumReservedBytes()
		h.running["capture-0"].Report.Capture.IngestBytesPerSecond /= 2
		h.advanceTime(10 * time.Second)
		require.Equal(t, expectedBytes, h.sumReservedBytes())
		h.advanceTime(time.Minute)
		require.Less(t, h.sumReservedBytes(), expectedBytes*6/10, "cameras that stay below their declared rates")
	})
}

func TestLowBitrateCamerasAtTheLimitFitWhileARackStaysDown(t *testing.T) {
	runHarness(t, 2, 6, 0, func(t *testing.T, h *harness) {
		require.Nil(t, h.setRetention(time.Hour, true))
		h.assignThreeRacks()
		for index := range 100 {
			h.putCameras(&controlclient.PutCamerasRequest{Puts: []controlclient.CameraPut{
				{ID: fmt.Sprint(index), Spec: cluster.CameraSpec{BitrateMbps: 0.5}},
			}})
		}
		require.NotEmpty(t, h.cameras)
		h.advanceTime(time.Hour + 5*time.Minute)
		var maxAge time.Duration
		for range 150 {
			h.advanceTime(time.Second)
			maxAge = max(maxAge, h.clock.Now().Sub(h.header.Settings.ExpiryTime))
		}
		require.Less(t, maxAge, 2*time.Hour)
		// A commit of one segment has half a block of padding on average.
		storedRate := h.load.Total.MainBytesPerSecond + h.load.Total.CameraCount*vfs.BlockSize/2
		knownbug.ExpectFailure(t, "rack-down-at-limit", func(t knownbug.T) {
			require.LessOrEqual(t, 2*float64(storedRate)*maxAge.Seconds(), 40e9, "the disks of two racks")
		})
	})
}
