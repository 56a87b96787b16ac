package checker

import (
	"log/slog"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/memorynet"
)

func TestSlowReadTimesOutOnlyOnceItsGatewayCompletesNothing(t *testing.T) {
	const replyDelay = 10 * time.Second
	for _, test := range []struct{ activeDuration, expectedDuration time.Duration }{
		{0, requestTimeout}, {3 * time.Second, 3*time.Second + requestTimeout}, {7 * time.Second, replyDelay},
	} {
		clocktest.Run(t, func(t *testing.T) {
			listener, g, start := memorynet.Listen(), newMockGateway(0), time.Now()
			stored := g.segments[1]
			server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				SleepUntil(request.Context(), start.Add(replyDelay))
				_, _ = writer.Write(stored.body)
			})}
			go func() { _ = server.Serve(listener) }()
			defer server.Close()
			url := "http://" + listener.Addr().String()
			gateways, err := NewGateways(apiclient.Options{URLs: []string{url, url}, DialContext: memorynet.DialContext})
			require.NoError(t, err)
			defer gateways.Close()
			go func() {
				for at := time.Second; at <= test.activeDuration && SleepUntil(t.Context(), start.Add(at)); at += time.Second {
					_ = gateways.recordResult(0, nil)
				}
			}()
			watcher := NewObserver(Config{
				Gateways: gateways, Cameras: []Camera{{ID: testCamera, VerifyFrame: verifyFrame}}, Start: g.start,
				ClusterStart: g.start, Duration: time.Minute, Retention: time.Hour, Logger: slog.New(slog.DiscardHandler),
			}).watchers[testCamera]
			time.AfterFunc(requestTimeout+time.Second, func() { assert.Equal(t, 1, gateways.selectGateway(0), "later requests leave") })
			tracked := watcher.trackSegment(stored.Segment, 0)
			watcher.readSegment(t.Context(), tracked)
			assert.Equal(t, test.expectedDuration, time.Since(start))
			isRead := test.expectedDuration == replyDelay
			assert.Equal(t, isRead, tracked.FrameCount == testFPS)
			assert.Equal(t, isRead, tracked.readError == nil, "%v", tracked.readError)
			time.Sleep(replyDelay)
		})
	}
}

func TestReadThatNeverEndsIsALossAlthoughItsGatewayCompletesOthers(t *testing.T) {
	for _, batchLength := range []int{1, 2} {
		clocktest.Run(t, func(t *testing.T) {
			const retention = 20 * time.Second
			listener, g := memorynet.Listen(), newMockGateway(0)
			server := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })}
			go func() { _ = server.Serve(listener) }()
			defer server.Close()
			gateways, err := NewGateways(apiclient.Options{URLs: []string{"http://" + listener.Addr().String()}, DialContext: memorynet.DialContext})
			require.NoError(t, err)
			defer gateways.Close()
			o := NewObserver(Config{
				Gateways: gateways, Cameras: []Camera{{ID: testCamera}}, Start: g.start, ClusterStart: g.start,
				Duration: time.Minute, Retention: retention, Logger: slog.New(slog.DiscardHandler),
			})
			watcher := o.watchers[testCamera]
			for _, stored := range g.segments[:batchLength] {
				watcher.addAcknowledgement(stored.Segment, 0)
			}
			require.True(t, o.batcher.slots.TryAcquire(int64(batchLength)))
			go o.readBatch(t.Context(), o.batcher.takeReads())
			for o.getElapsed() < retention+time.Second {
				_ = gateways.recordResult(0, nil)
				time.Sleep(time.Second)
			}
			watcher.finishIteration()
			assert.Equal(t, map[Kind]int{SegmentLost: batchLength}, watcher.violationCounts)
			assert.Zero(t, o.result.Counters.UnreadSegmentCount)
		})
	}
}
