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

func TestSkippedPictureInAGOPLongerThanTheLastIsNoDiscard(t *testing.T) {
	const frameTicks, period = 3600, 16
	for lastGOPLength := 1; lastGOPLength <= 64; lastGOPLength++ {
		var cadence frameCadence
		for index := range 2*lastGOPLength + 3 {
			cadence.observeFrame(frameTicks, index == 0 || index == lastGOPLength, false, period)
		}
		require.Zero(t, cadence.observeFrame(2*frameTicks, false, false, period), "lastGOPLength %d", lastGOPLength)
	}
}
