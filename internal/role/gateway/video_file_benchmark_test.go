package gateway

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
)

// BenchmarkExportStart times the first byte of video.mp4, and of a download that continues in the middle on a
// gateway that has not seen the file. The cost depends on the number of segments, so the frames are small.
func BenchmarkExportStart(b *testing.B) {
	f := newFixture(b)
	start := f.putCamera("a", "")
	f.advanceClock(25 * time.Hour)
	f.recordFrames("a", newOpaqueFrames(start, 24*time.Hour+time.Minute, 1), 25)
	offset := time.Duration(0) // makes each file a new one
	measure := func(b *testing.B, duration time.Duration, rangeHeader string) (size int64) {
		offset += time.Millisecond
		url := fmt.Sprintf("%s%s/cameras/a/video.mp4?start=%s&end=%s", f.url, api.BasePath, start, start.Add(duration+offset))
		request, err := http.NewRequestWithContext(b.Context(), http.MethodGet, url, nil)
		require.NoError(b, err)
		request.Header = http.Header{"Authorization": {"Bearer " + getAdminToken()}, "Range": {rangeHeader}}
		response, err := http.DefaultClient.Do(request)
		require.NoError(b, err)
		defer response.Body.Close()
		require.Equal(b, http.StatusPartialContent, response.StatusCode)
		_, err = io.CopyN(io.Discard, response.Body, 1)
		require.NoError(b, err)
		return response.ContentLength
	}
	for _, duration := range []time.Duration{10 * time.Second, time.Hour, 24 * time.Hour} {
		size := measure(b, duration, "bytes=0-")
		for name, first := range map[string]int64{"first_byte": 0, "resumed": size / 2} {
			b.Run(fmt.Sprint(name, ",", duration), func(b *testing.B) {
				for b.Loop() {
					measure(b, duration, fmt.Sprintf("bytes=%d-", first))
				}
			})
		}
	}
}
