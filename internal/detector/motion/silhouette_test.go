package motion

import (
	"image"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/testutil/mediatest"
)

func TestAbsorbedObjectIsInheritedOnceAndOnlyIfItIsStillThere(t *testing.T) {
	t.Parallel()
	var predecessor Analyzer
	standing := mediatest.Scene{Objects: []image.Rectangle{standingPerson}}
	analyzeScene(&predecessor, 2, true, mediatest.Scene{})
	require.Empty(t, analyzeScene(&predecessor, maxStillCount+10, true, standing))
	for expectedCount, scene := range []mediatest.Scene{{}, standing} {
		var successor Analyzer
		analyzeScene(&successor, 1, true, scene)
		for range 2 { // from an owner and its standby
			successor.ImportAbsorbedObjects(predecessor.ExportAbsorbedObjects())
		}
		successor.ImportAbsorbedObjects([]Silhouette{{}, {Left: 1000, Spans: [][2]int{{-5, 1000}}}})
		require.Empty(t, analyzeScene(&successor, 1, true, scene))
		require.Len(t, analyzeScene(&successor, 1, false, scene), expectedCount)
	}
}
