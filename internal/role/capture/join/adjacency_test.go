package join

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
)

// describeSlowFrames returns the frames from first to end of a camera with a GOP of 5 and the usual time error.
func describeSlowFrames(first, end int, interval, transit time.Duration) (frames []Frame) {
	for index := first; index < end; index++ {
		captureTime := origin.Add(time.Duration(index) * interval)
		frames = append(frames, Frame{Earliest: captureTime.Add(-100 * time.Millisecond), Latest: captureTime.Add(transit)})
		if index%5 == 0 {
			frames[len(frames)-1].KeyframeHash = uint64(index + 1)
		}
	}
	return frames
}

// One session ends before the keyframe at which the other starts, so they have no frame in common.
func TestSessionsJoinWithoutACommonFrameOnlyIfNoneFitsBetweenThem(t *testing.T) {
	for name, test := range map[string]struct {
		interval                 time.Duration
		earlierEnd, laterEnd     int
		presentationOffset       time.Duration
		isAdjacencyProofExpected bool
	}{
		"5 frames/s":           {200 * time.Millisecond, 10, 15, 0, true},
		"a frame is missing":   {200 * time.Millisecond, 9, 15, 0, false},
		"25 frames/s":          {40 * time.Millisecond, 10, 15, 0, false},
		"unknown frame rate":   {200 * time.Millisecond, 10, 11, 0, false},
		"frames are reordered": {200 * time.Millisecond, 10, 15, 400 * time.Millisecond, false},
	} {
		earlier := describeSlowFrames(0, test.earlierEnd, test.interval, 20*time.Millisecond)
		later := describeSlowFrames(10, test.laterEnd, test.interval, 5*time.Millisecond)
		later[0].PresentationOffset = test.presentationOffset
		buildRun := func(frames []Frame) Run {
			return Run{Frames: frames, End: frames[len(frames)-1].Latest.Add(test.interval), Limit: len(frames)}
		}
		takeover := Fit(Gap{Interval: clock.Interval{Start: buildRun(earlier).End, End: clock.MaxTime}, Left: earlier}, buildRun(later))
		require.Equal(t, Placement{To: len(later), IsStartProved: test.isAdjacencyProofExpected}, takeover, name)
		imported := Fit(Gap{Interval: clock.Interval{End: later[0].Latest}, Right: later}, buildRun(earlier))
		require.Equal(t, Placement{To: len(earlier), IsEndProved: test.isAdjacencyProofExpected}, imported, name)
	}
}
