package gateway

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/faircam/faircam/internal/testutil/clocktest"
)

func TestPlaybacksThatStartTogetherStayWithinThePeakRate(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		const playbackCount, peakMbps = 40, 1000
		s := &server{
			videoBandwidth: newBandwidthLimiter(1, bandwidthBurst), peakBandwidth: newBandwidthLimiter(peakMbps, peakBurst),
		}
		start := time.Now()
		var group sync.WaitGroup
		for range playbackCount {
			group.Go(func() {
				call := &request{
					Context: t.Context(), httpRequest: &http.Request{}, writer: newResponseWriter(httptest.NewRecorder(), time.Second),
				}
				_, err := s.newVideoWriter(call).Write(make([]byte, startupSize))
				assert.NoError(t, err)
			})
		}
		group.Wait()
		assert.InEpsilon(t, float64(playbackCount*startupSize-peakBurst)*8/(peakMbps*1e6), time.Since(start).Seconds(), 0.01)
	})
}
