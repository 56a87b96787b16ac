package gateway

import (
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"
)

const (
	// videoNetworkShare of the gateway's bandwidth is for playback, so that alerts never queue behind it.
	videoNetworkShare = 0.6
	bandwidthBurst    = 8 << 20
	// principalRefreshInterval is how soon a stream ends after its credential is revoked.
	principalRefreshInterval = 500 * time.Millisecond
)

// slotLimit bounds the concurrent streams of one kind. Past the limit it refuses instead of queueing.
type slotLimit struct {
	kind  string
	slots chan struct{}
}

func newSlotLimit(registry prometheus.Registerer, kind string, limit int) *slotLimit {
	l := &slotLimit{kind: kind, slots: make(chan struct{}, limit)}
	promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "faircam_gateway_streams", Help: "Responses that are being streamed.", ConstLabels: prometheus.Labels{"kind": kind},
	}, func() float64 { return float64(len(l.slots)) })
	return l
}

// runInSlot calls serve while it holds a slot.
func (l *slotLimit) runInSlot(serve func() error) error {
	select {
	case l.slots <- struct{}{}:
		defer func() { <-l.slots }()
		return serve()
	default:
		problem := newProblem(http.StatusServiceUnavailable,
			"this gateway serves %d %s streams, which is its limit: retry, use another gateway or raise --max-%[2]s-streams", cap(l.slots), l.kind)
		problem.Resource = l.kind + "_streams"
		return problem
	}
}

// newBandwidthLimiter returns a limiter of bytes. A rate of zero is unlimited.
func newBandwidthLimiter(megabitsPerSecond float64) *rate.Limiter {
	if megabitsPerSecond <= 0 {
		return rate.NewLimiter(rate.Inf, bandwidthBurst)
	}
	return rate.NewLimiter(rate.Limit(megabitsPerSecond*1e6/8), bandwidthBurst)
}

// videoWriter paces one video response. Each response reserves one chunk of the shared bandwidth at
// a time, so an unpaced export gets no more of it than a player that is behind.
type videoWriter struct {
	server      *server
	call        *request
	bandwidth   *rate.Limiter
	refreshedAt time.Time
}

func (s *server) newVideoWriter(call *request) *videoWriter {
	return &videoWriter{server: s, call: call, bandwidth: newBandwidthLimiter(s.config.VideoStreamMbps), refreshedAt: time.Now()}
}

func (w *videoWriter) Write(data []byte) (int, error) {
	writtenSize := 0
	for chunk := range slices.Chunk(data, writeChunkSize) {
		if err := w.waitForCredit(len(chunk)); err != nil {
			return writtenSize, err
		}
		size, err := w.call.writer.Write(chunk)
		if writtenSize += size; err != nil {
			return writtenSize, err
		}
	}
	return writtenSize, nil
}

func (w *videoWriter) waitForCredit(size int) error {
	if time.Since(w.refreshedAt) > principalRefreshInterval {
		w.refreshedAt = time.Now()
		if err := w.server.refreshPrincipal(w.call); err != nil {
			return err
		}
	}
	if err := w.bandwidth.WaitN(w.call, size); err != nil {
		return err
	}
	return w.server.videoBandwidth.WaitN(w.call, size)
}
