package capture

import (
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/segment"
)

// boundTolerance covers the rounding of RTP timestamps.
const boundTolerance = time.Millisecond

// logSummary describes a log that has the properties of requireValidLog.
type logSummary struct {
	isStored     map[int]bool // by frame index
	first, last  int
	gapCount     int
	maxTimeError time.Duration
}

// requireValidLog checks what must hold under any fault: no overlap, no silent hole, no bytes twice, no frame
// outside its time bounds, a keyframe after each gap, and no change to an announced segment.
func (c *testCluster) requireValidLog() logSummary {
	list, err := c.reader.ListSegments(c.t.Context(), testCameraID, clock.Interval{End: c.clock.Now()}, 0)
	require.NoError(c.t, err)
	require.Empty(c.t, list.Missing)
	require.NotEmpty(c.t, list.Segments)
	summary, headers := logSummary{isStored: map[int]bool{}}, map[string]segment.Header{}
	var previous frameIdentity
	var previousEnd, previousTime clock.Time
	for position, listed := range list.Segments {
		id := segment.FormatID(listed.Epoch, listed.Sequence)
		stored, err := c.reader.ReadListedSegment(c.t.Context(), listed)
		require.NoError(c.t, err)
		frames, err := segment.ParseFrames(stored.Body.Bytes)
		require.NoError(c.t, err)
		require.GreaterOrEqual(c.t, listed.Start, previousEnd, "%s overlaps the previous segment", id)
		isContiguous := listed.Start == previousEnd
		require.True(c.t, isContiguous || frames[0].Keyframe, "%s follows a gap without a keyframe", id)
		if !isContiguous && position > 0 {
			summary.gapCount++
			c.logStep("gap from %s to %s, between frames %v and %v", previousEnd.Sub(c.origin), listed.Start.Sub(c.origin),
				previous, parseIdentity(frames[0]))
		}
		for _, frame := range frames {
			identity := parseIdentity(frame)
			switch {
			case isContiguous && identity.Index != previous.Index+1:
				c.t.Fatalf("%s: frame %v is stored as contiguous with frame %v", id, identity, previous)
			case identity.Index <= previous.Index && position > 0 &&
				(c.model.kind != perSessionEncoder || identity.Session == previous.Session):
				c.t.Fatalf("%s: frame %v follows frame %v", id, identity, previous)
			case frame.Time <= previousTime || !listed.Interval().Contains(frame.Time):
				c.t.Fatalf("%s: the time of frame %v is out of order", id, identity)
			}
			c.requireTimeInBounds(frame, listed.GetTimeError())
			summary.isStored[int(identity.Index)] = true
			previous, previousTime, isContiguous = identity, frame.Time, true
		}
		if position == 0 {
			summary.first = int(parseIdentity(frames[0]).Index)
		}
		headers[id], previousEnd = listed.Header, listed.End
		summary.last, summary.maxTimeError = int(previous.Index), max(summary.maxTimeError, listed.GetTimeError())
	}
	c.segmentEvents.Range(func(id, announced any) bool {
		if header := announced.(segment.Header); header.End < previousEnd {
			header.Watermark = headers[id.(string)].Watermark
			require.Equal(c.t, header, headers[id.(string)], "announced segment %s", id)
		}
		return true
	})
	return summary
}

// requireTimeInBounds checks that the presentation time is an upper bound of the capture time, and the decode time
// minus timeError a lower bound of the latest capture time that it can stand for.
func (c *testCluster) requireTimeInBounds(frame media.Frame, timeError time.Duration) {
	identity := parseIdentity(frame)
	captureTime, decodeTime := c.getFrameTime(int(identity.CaptureIndex)), c.getFrameTime(int(identity.Index))
	if c.model.hasBFrames {
		decodeTime = decodeTime.Add(-3 * defaultFrameInterval)
	}
	lateness := frame.Time.Add(frame.PresentationOffset).Sub(captureTime)
	if lateness < -boundTolerance || frame.Time.Add(-timeError) > decodeTime.Add(boundTolerance) {
		c.t.Fatalf("frame %v is stored %s after its capture, with a time error of %s", identity, lateness, timeError)
	}
}

// requireEveryFrame checks that the log has no gap from its first frame to the frame at lastIndex.
func (c *testCluster) requireEveryFrame(lastIndex int) {
	summary := c.requireValidLog()
	require.Zero(c.t, summary.gapCount)
	require.GreaterOrEqual(c.t, summary.last, lastIndex)
}

// countLostFrames returns how many frames of the log's span a node has received and not lost in a crash, but no
// node has stored.
func (c *testCluster) countLostFrames(summary logSummary, nodes []*testNode) int {
	isLost := map[int]bool{}
	for _, n := range nodes {
		n.receivedFrames.Range(func(key, _ any) bool {
			if index := key.(int); !n.hasCrashed.Load() && !summary.isStored[index] && summary.first < index &&
				index < summary.last {
				isLost[index] = true
			}
			return true
		})
	}
	return len(isLost)
}
