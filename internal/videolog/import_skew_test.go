package videolog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/videolog/segment"
)

// buildGOPs returns one segment for each GOP of 25 frames. With isConstant all GOPs have the same bytes.
func buildGOPs(first, last int, skew time.Duration, isConstant bool) (segments []segment.Segment) {
	for gop := first; gop <= last; gop++ {
		source := buildFrames(25*gop, 25*gop+24, skew)
		if isConstant {
			source = buildFrames(0, 24, skew+time.Duration(gop)*time.Second)
		}
		frames, _ := segment.ParseFrames(source.Body.Bytes)
		frames[0].Keyframe = true
		var builder segment.Builder
		for _, frame := range frames {
			builder.AddFrame(frame)
		}
		segments = append(segments, builder.Finish(cameraID, source.Interval()))
	}
	return segments
}

// The log has GOPs 0 and 5. A session that opens on a congested network can be a second late.
func TestImportMatchesSessionsThatDifferByASecond(t *testing.T) {
	const delay = 960 * time.Millisecond
	for name, test := range map[string]struct {
		beforeSkew, importSkew, afterSkew time.Duration
		lastGOP                           int
		isConstant                        bool
	}{
		"late predecessor": {beforeSkew: delay, lastGOP: 5},
		"late import":      {importSkew: delay, lastGOP: 5},
		"late successor":   {afterSkew: delay, lastGOP: 5},
		"constant picture": {lastGOP: 4, isConstant: true, importSkew: -time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 2)
			capture := c.recordSegments(append(buildGOPs(0, 0, test.beforeSkew, test.isConstant),
				buildGOPs(5, 6, test.afterSkew, test.isConstant)...)...)
			require.NoError(t,
				capture.Import(t.Context(), cameraID, buildGOPs(0, test.lastGOP, test.importSkew, test.isConstant)))

			log := c.listLog()
			require.Zero(t, c.countGaps(log))
			frames := c.readFrames(log)
			for index, frame := range frames {
				require.True(t, test.isConstant || int(frame.Data[len(frame.Data)-1]) == index, "frame %d", index)
			}
			require.Len(t, frames, 7*25)
		})
	}
}
