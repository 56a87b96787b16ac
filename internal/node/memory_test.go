package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGCPercentFollowsScannableMemory(t *testing.T) {
	require.Equal(t, 100, computeGCPercent(0, 0))
	require.Equal(t, 100, computeGCPercent(200<<20, 220<<20), "an index of pointers")
	require.Equal(t, 10, computeGCPercent(160<<20, 4<<20), "video buffers")
	require.Equal(t, minGCPercent, computeGCPercent(8<<30, 4<<20))
}
