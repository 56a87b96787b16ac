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
