package videolog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/videolog/segment"
)

func TestImportEndsAtASegmentThatStartsBeforeItsFirstFrame(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		capture := c.recordSegments(buildFrames(0, 9, 0), buildFrames(20, 39, 0))
		beforeStall, afterStall := buildFrames(10, 19, 0), buildFrames(20, 29, 20*time.Microsecond)
		afterStall.Start = beforeStall.End
		require.NoError(t, capture.Import(t.Context(), cameraID, []segment.Segment{beforeStall, afterStall}))

		log := c.listLog()
		require.Len(t, log, 3)
		require.Equal(t, log[2].Start, log[1].End)
	})
}
