package capture

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/videolog"
	"github.com/faircam/faircam/internal/videolog/segment"
)

// A standby imports its ring only while the ring starts before the owner's Since.
func TestNewOwnerReportsItsFirstKeyframeToTheStandby(t *testing.T) {
	p := &pipeline{services: &services{env: &node.Env{Clock: clock.New()}}, backlog: newBacklog("camera", nil)}
	p.segmenter = newSegmenter("camera", time.Second, func(finished segment.Segment) { finished.Body.Release() })
	p.backlog.memoryLimit.Store(1 << 20)
	p.gaps.state.since = testOrigin
	keyframe := newTestFrame(testGOPLength, 0)
	require.NoError(t, p.receiveFrame(t.Context(), keyframe, ""))
	require.Equal(t, keyframe.Time, p.getStatus(p.lastArrival.load(), false).Since)
}

// Control ignores the overdue standby cameras of a node that reports a wait for the record nodes.
func TestWaitForPredecessorIsNotAWaitForRecordNodes(t *testing.T) {
	p := &pipeline{
		services: &services{env: &node.Env{}, config: Config{SegmentDuration: time.Second}},
		backlog:  newBacklog("camera", nil),
	}
	p.env.Config.Name = "successor"
	for _, start := range []clock.Time{testOrigin, testOrigin.Add(time.Second)} {
		p.backlog.push(segment.Segment{Header: segment.Header{Start: start, End: start.Add(time.Second)}})
	}
	now := testOrigin.Add(4 * time.Second)
	epochs := []cluster.Epoch{{Number: 1, Owner: "predecessor"}, {Number: 2, Owner: "successor"}}
	p.camera.Store(&cluster.Camera{Epochs: epochs[:1]})
	require.Zero(t, p.getRecordNodeWait(now))
	p.camera.Store(&cluster.Camera{Epochs: epochs})
	require.Equal(t, 3*time.Second, p.getRecordNodeWait(now), "the fence waits for the record nodes")
}

func TestWriterOfAHandoverIsNotReadyAsTheNextStandby(t *testing.T) {
	p := &pipeline{services: &services{env: &node.Env{Config: node.Config{Name: "writer"}}}, startedAt: testOrigin}
	p.camera.Store(&cluster.Camera{Owner: "successor", Standby: "drained", Candidate: "writer"})
	require.True(t, p.canReplaceStandby(testOrigin.Add(time.Hour)))
	p.writer.Store(&videolog.Writer{})
	require.False(t, p.canReplaceStandby(testOrigin.Add(time.Hour)))
}
