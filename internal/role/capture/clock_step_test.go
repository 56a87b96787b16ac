package capture

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

// listStoredFrames requires a log that is in order and current. It returns each frame's index, and its stored time
// minus its capture time on a clock without steps.
func (c *testCluster) listStoredFrames() (indexes []int, offsets []time.Duration) {
	list, err := c.reader.ListSegments(c.t.Context(), testCameraID, clock.Interval{End: clock.MaxTime}, 0)
	require.NoError(c.t, err)
	var previousEnd clock.Time
	for _, listed := range list.Segments {
		stored, err := c.reader.ReadListedSegment(c.t.Context(), listed)
		require.NoError(c.t, err)
		frames, err := segment.ParseFrames(stored.Body.Bytes)
		require.NoError(c.t, err)
		require.True(c.t, listed.Start == previousEnd || listed.Start > previousEnd && frames[0].Keyframe)
		require.Less(c.t, listed.End.Sub(listed.Start), 2*time.Second)
		for _, frame := range frames {
			index := int(parseIdentity(frame).Index)
			indexes, offsets = append(indexes, index), append(offsets, frame.Time.Sub(c.getFrameTime(index)).Round(time.Second))
		}
		previousEnd = listed.End
	}
	require.IsIncreasing(c.t, indexes)
	require.Greater(c.t, indexes[len(indexes)-1], c.getFrameIndex()-75)
	return indexes, offsets
}

func TestForwardClockStepStoresEveryFrameOnce(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64, random *rand.Rand) {
		c, nodes := startNodes(t, cluster.PriorityCritical, cameraModel{gopLength: drawItem(random, 10, 50), cachesGOP: true})
		c.seed = seed
		c.assignCamera("capture-0", "capture-1")
		time.Sleep(12*time.Second + drawDuration(random, 2*time.Second))
		step := drawItem(random, 15*time.Second, 90*time.Second, time.Hour)
		for _, index := range random.Perm(len(nodes)) {
			nodes[index].env.Clock.Adjust(step, 0)
			time.Sleep(drawDuration(random, 200*time.Millisecond))
		}
		if random.IntN(2) == 0 {
			c.moveCamera("capture-1", "capture-0", cluster.Move{Reason: cluster.MoveDrain})
		}
		time.Sleep(30 * time.Second)
		indexes, offsets := c.listStoredFrames()
		require.Len(t, indexes, indexes[len(indexes)-1]-indexes[0]+1)
		require.Subset(t, []time.Duration{0, step}, offsets)
		require.Equal(t, step, offsets[len(offsets)-25*25])
	})
}

func TestBackwardClockStepDoesNotStopRecording(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
		c.assignCamera("capture-0", "")
		time.Sleep(5 * time.Second)
		for _, n := range nodes {
			n.env.Clock.Adjust(-30*time.Second, 0)
		}
		time.Sleep(5 * time.Second)
		nodes[0].mustReconnect.Store(true)
		time.Sleep(10 * time.Second)
		c.listStoredFrames()
		time.Sleep(time.Minute)
		_, offsets := c.listStoredFrames()
		require.Equal(t, -30*time.Second, offsets[len(offsets)-1])
	})
}

func TestVideoFromBeforeTheFirstSynchronizationGetsClusterTimes(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		for _, restarts := range []bool{false, true} {
			clocktest.Run(t, func(t *testing.T) {
				c := startTestCluster(t, cluster.PriorityNormal, cameraModel{gopLength: 25, cachesGOP: true})
				c.initialSkew = skew
				owner := c.startCapture("capture-0")
				c.assignCamera("capture-0", "")
				time.Sleep(12 * time.Second)
				if restarts {
					owner = c.startCaptureWithSpool("capture-1", owner.crash())
					c.assignCamera("capture-1", "")
					time.Sleep(5 * time.Second)
				}
				owner.env.Clock.Adjust(-skew, 0)
				time.Sleep(20 * time.Second)
				indexes, offsets := c.listStoredFrames()
				require.Contains(t, indexes, 8*25)
				require.Subset(t, []time.Duration{0}, offsets)
			})
		}
	}
}
