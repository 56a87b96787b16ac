package rtsp

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDiscardedFramesAreReported(t *testing.T) {
	discardCount := 0
	p := pipeline{decodable: true, onDiscard: func() { discardCount++ }}
	p.handleUnit(&accessUnit{corrupt: true})
	p.deliverFrame(&pendingFrame{brokenBy: p.brokenBy})
	p.deliverFrame(&pendingFrame{})
	require.Equal(t, 3, discardCount)
}

func TestCorruptKeyframeIsReportedBeforeAnyFrameIsDelivered(t *testing.T) {
	f, corruptionCount := newH264Feeder(), 0
	f.pipeline.onCorruption = func() { corruptionCount++ }
	const middleOfKeyframe = "\x7c\x05abc"
	for index, payload := range []string{middleOfKeyframe, testInter, testInter, middleOfKeyframe, testInter, testInter} {
		f.sendPacket(uint32(index), true, payload)
		require.Equal(t, index/5, corruptionCount, "a session may start within a frame; index %d", index)
	}
	require.Empty(t, f.frames)
}
