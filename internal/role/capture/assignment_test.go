package capture

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

func TestFormerOwnerEncodesOnlyTheVideoThatItsSuccessorAwaits(t *testing.T) {
	keyframe := clock.FromStd(time.Unix(1e9, 0))
	a := newAssignment(testCameraID, "capture-0", keyframe.Add(-time.Minute))
	moveCamera := func(firstKeyframe clock.Time) {
		move := cluster.Move{From: "capture-0", Time: keyframe.Add(time.Second), FirstKeyframe: firstKeyframe}
		a.setCamera(cluster.Camera{Owner: "capture-1", LastMove: move}, move.Time)
	}
	moveCamera(keyframe)
	require.True(t, a.mustStoreFrom(keyframe.Add(-time.Second)))
	require.True(t, a.mustStoreFrom(keyframe.Add(20*time.Millisecond)), "the same keyframe in this node's session")
	require.False(t, a.mustStoreFrom(keyframe.Add(time.Second)))
	moveCamera(0)
	require.False(t, a.mustStoreFrom(keyframe), "an import decides which video the successor lacks")
}
