package livefeed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

const frameInterval = 40 * time.Millisecond

func offerFrame(feed *Feed, index, gopLength int) {
	feed.Offer(media.Frame{
		Time: clock.Time(index) * clock.Time(frameInterval), Keyframe: index%gopLength == 0, Data: make([]byte, 2000),
		Parameters: &media.Parameters{},
	})
	time.Sleep(frameInterval)
}

func popIndexes(viewer *Viewer, limit int) (indexes []int) {
	for range limit {
		if frame, found := viewer.PopFrame(); found {
			indexes = append(indexes, int(frame.Time/clock.Time(frameInterval)))
			frame.Release()
		}
	}
	return indexes
}

func TestSlowViewerGetsDecodableRecentFramesAndCostsOthersNothing(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		const gopLength = 50
		feed := &Feed{}
		fast, slow, stalled := feed.OpenViewer(nil), feed.OpenViewer(nil), feed.OpenViewer(nil)
		previous, slowCount := -1, 0
		for index := range 1000 {
			offerFrame(feed, index, gopLength)
			require.Equal(t, []int{index}, popIndexes(fast, 2))
			for _, received := range popIndexes(slow, index%3/2) {
				require.True(t, received == previous+1 || received%gopLength == 0, "frame %d follows %d", received, previous)
				require.LessOrEqual(t, time.Duration(index-received)*frameInterval, maxQueueDelay)
				previous, slowCount = received, slowCount+1
			}
			require.LessOrEqual(t, len(stalled.queue), int(maxQueueDelay/frameInterval)+1)
		}
		require.Greater(t, slowCount, 100)
		feed.Reset()
		require.Zero(t, totalGOPSize.Load())
	})
}

func TestNewViewerStartsAtOnceUnlessTheStreamHasStopped(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		for gopLength, expectedCount := range map[int]int{25: 1, 1500: 22} {
			feed := &Feed{MinRetainedGOP: 2 * time.Second}
			defer feed.Reset()
			for index := range gopLength + 21 {
				offerFrame(feed, index, gopLength)
			}
			viewer := feed.OpenViewer(nil)
			offerFrame(feed, gopLength+21, gopLength)
			indexes := popIndexes(viewer, 100)
			require.Len(t, indexes, expectedCount)
			require.Equal(t, gopLength, indexes[0])
			time.Sleep(MaxSilence)
			require.Empty(t, popIndexes(feed.OpenViewer(nil), 1))
		}
	})
}
