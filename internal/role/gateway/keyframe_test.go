package gateway

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/testutil/mediatest"
)

func TestKeyframeIsTheLastOneShownAtItsTime(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "east")
	f.advanceClock(time.Minute)
	path := mediatest.EncodeClip(t, "testsrc2=rate=25:duration=3:size=64x48", mediatest.H264BFrames)
	frames := mediatest.ShiftFrames(mediatest.ReadFrames(t, path), start.Sub(mediatest.Origin))
	f.recordFrames("a", slices.Concat(frames, mediatest.ShiftFrames(frames, 10*time.Second)), 10)
	expected, _ := mediatest.DecodeFile(t, path)
	getKeyframe := func(offset time.Duration) testResponse {
		return f.get(fmt.Sprintf("/cameras/a/keyframe.mp4?time=%s", start.Add(offset)))
	}
	// The keyframes show 80 ms after each second.
	for offset, index := range map[time.Duration]int{1079 * time.Millisecond: 0, 1080 * time.Millisecond: 25, 2900 * time.Millisecond: 50} {
		response := getKeyframe(offset)
		require.Equal(t, frames[index].Time.String(), response.header.Get(startTimeHeader), response.body)
		checksums, _ := mediatest.DecodeBytes(t, []byte(response.body))
		require.Equal(t, expected[index:index+1], checksums)
	}
	for _, offset := range []time.Duration{-time.Second, 5 * time.Second, time.Hour} {
		require.Equal(t, http.StatusNotFound, getKeyframe(offset).status, offset)
	}
	require.Equal(t, http.StatusNotFound, f.get("/cameras/a/keyframe.mp4?time=9999-01-01T00:00:00Z").status)
}
