package gateway

import (
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"
)

const (
	// videoNetworkShare of the gateway's bandwidth is for playback, so that alerts never queue behind it.
	videoNetworkShare = 0.6
	// Over any interval, all video stays within peakNetworkShare plus peakBurst bytes. Playbacks that start
	// together would otherwise overflow the network's queue, and a lost alert waits for a retransmission.
	peakNetworkShare = 0.75
	peakBurst        = 2 * writeChunkSize
	// A response sends its first startupSize bytes without waiting behind the others.
	startupSize            = 256 << 10
	reservedSlotsPerClient = 8
	bandwidthBurst         = 8 << 20
	// principalRefreshInterval is how soon a stream ends after its credential is revoked.
	principalRefreshInterval = 500 * time.Millisecond
)

// slotLimit bounds the concurrent streams of one kind. Past the limit it refuses instead of queueing.
// The last quarter of the slots is for clients with few streams, so one client cannot take them all.
type slotLimit struct {
	kind  string
	limit int
	gauge prometheus.Gauge

	mutex        sync.Mutex
	totalCount   int
	clientCounts map[clientKey]int
}

type clientKey struct {
	principal, address string
}

func newSlotLimit(registry prometheus.Registerer, kind string, limit int) *slotLimit {
	return &slotLimit{kind: kind, limit: limit, clientCounts: map[clientKey]int{},
		gauge: promauto.With(registry).NewGauge(prometheus.GaugeOpts{
			Name: "faircam_gateway_streams", Help: "Open connections, running requests, and video and event responses.",
			ConstLabels: prometheus.Labels{"kind": kind},
		})}
}

// runInSlot calls serve while it holds a slot.
func (l *slotLimit) runInSlot(call *request, serve func() error) error {
	client := clientKey{call.principal.Name, call.getClientAddress()}
	if !l.acquireSlot(client) {
		problem := newProblem(http.StatusServiceUnavailable,
			"this gateway serves at most %d %s streams, and three quarters of them to one client: close some, use another "+
				"gateway or raise --max-%[2]s-streams",
			l.limit, l.kind)
		problem.Resource = l.kind + "_streams"
		return problem
	}
	defer l.releaseSlot(client)
	return serve()
}

// newConnectionHook returns an http.Server.ConnState that gives each connection a slot or closes it.
func (l *slotLimit) newConnectionHook() func(net.Conn, http.ConnState) {
	var admitted sync.Map // net.Conn to clientKey
	return func(connection net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			address, _, _ := net.SplitHostPort(connection.RemoteAddr().String())
			if client := (clientKey{address: address}); l.acquireSlot(client) {
				admitted.Store(connection, client)
			} else {
				_ = connection.Close()
			}
		case http.StateClosed, http.StateHijacked:
			if client, found := admitted.LoadAndDelete(connection); found {
				l.releaseSlot(client.(clientKey))
			}
		case http.StateActive, http.StateIdle:
		}
	}
}

func (l *slotLimit) acquireSlot(client clientKey) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.totalCount >= l.limit || l.totalCount >= l.limit*3/4 && l.clientCounts[client] >= reservedSlotsPerClient {
		return false
	}
	l.totalCount++
	l.clientCounts[client]++
	l.gauge.Inc()
	return true
}

func (l *slotLimit) releaseSlot(client clientKey) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.totalCount--
	l.clientCounts[client]--
	if l.clientCounts[client] == 0 {
		delete(l.clientCounts, client)
	}
	l.gauge.Dec()
}

// newBandwidthLimiter returns a limiter of bytes. A rate of zero is unlimited.
func newBandwidthLimiter(megabitsPerSecond float64, burst int) *rate.Limiter {
	if megabitsPerSecond <= 0 {
		return rate.NewLimiter(rate.Inf, burst)
	}
	return rate.NewLimiter(rate.Limit(megabitsPerSecond*1e6/8), burst)
}

// videoWriter paces one video response. Each response reserves one chunk of the shared bandwidth at
// a time, so an unpaced export gets no more of it than a player that is behind.
type videoWriter struct {
	server      *server
	call        *request
	bandwidth   *rate.Limiter
	refreshedAt time.Time
	sentSize    int64
}

func (s *server) newVideoWriter(call *request) *videoWriter {
	return &videoWriter{
		server: s, call: call, bandwidth: newBandwidthLimiter(s.config.VideoStreamMbps, bandwidthBurst),
		refreshedAt: time.Now(),
	}
}

func (w *videoWriter) Write(data []byte) (int, error) {
	if w.call.httpRequest.Method == http.MethodHead {
		return 0, http.ErrBodyNotAllowed
	}
	writtenSize := 0
	for chunk := range slices.Chunk(data, writeChunkSize) {
		if err := w.waitForCredit(len(chunk)); err != nil {
			return writtenSize, err
		}
		if err := w.server.peakBandwidth.WaitN(w.call, len(chunk)); err != nil {
			return writtenSize, err
		}
		size, err := w.call.writer.Write(chunk)
		writtenSize += size
		if err != nil {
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
	isStarting := w.sentSize < startupSize
	w.sentSize += int64(size)
	if isStarting {
		w.server.videoBandwidth.ReserveN(time.Now(), size)
		return nil
	}
	if err := w.bandwidth.WaitN(w.call, size); err != nil {
		return err
	}
	return w.server.videoBandwidth.WaitN(w.call, size)
}
