package capture

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

func TestOwnerThatNeverRecoveredDoesNotBlameItsCamera(t *testing.T) {
	for _, isFirstRequestLost := range []bool{false, true} {
		clocktest.Run(t, func(t *testing.T) {
			c, owner := startRecording(t)
			time.Sleep(7 * time.Second)
			owner.isStalled.Store(true)
			time.Sleep(8050 * time.Millisecond)
			c.moveCamera("capture-1", "", cluster.Move{Reason: cluster.MoveOwnerFailing, FirstKeyframe: c.clock.Now()})
			former := owner.getPipeline(testCameraID)
			owner.client.isPartitioned.Store(isFirstRequestLost)
			time.AfterFunc(time.Second/2, func() { owner.client.isPartitioned.Store(false) })
			former.leaveView()
			time.Sleep(handoverTimeout)
			require.Equal(t, cluster.CauseCaptureStalled, former.observer.gaps.getState().Cause)
		})
	}
}
