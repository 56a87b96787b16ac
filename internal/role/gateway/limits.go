package gateway

import (
	"math"
	"net"
	"net/http"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	reservedSlotsPerClient = 8
	// mbpsPerSlot makes a video slot stand for at most 1 MB of the segments that responses keep in memory.
	mbpsPerSlot = 8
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

func (r *request) getClientKey() clientKey { return clientKey{r.principal.Name, r.getClientAddress()} }

// runInSlot calls serve while it holds a slot, or several for a recording with a high bitrate.
func (l *slotLimit) runInSlot(call *request, serve func() error) error {
	client, count := call.getClientKey(), 1
	if bitrate := call.camera.Spec.BitrateMbps; bitrate > mbpsPerSlot && call.route.servesRecordings {
		count = int(math.Ceil(bitrate / mbpsPerSlot))
	}
	if !l.acquireSlots(client, count) {
		problem := newProblem(http.StatusServiceUnavailable,
			"this gateway serves at most %d %s streams, and three quarters of them to one client: close some, use another "+
				"gateway or raise --max-%[2]s-streams",
			l.limit, l.kind)
		problem.Resource = l.kind + "_streams"
		return problem
	}
	defer l.releaseSlots(client, count)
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

func (l *slotLimit) acquireSlot(client clientKey) bool { return l.acquireSlots(client, 1) }

func (l *slotLimit) releaseSlot(client clientKey) { l.releaseSlots(client, 1) }

// acquireSlots needs only one free slot, so that a count above the limit can succeed.
func (l *slotLimit) acquireSlots(client clientKey, count int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.totalCount >= l.limit || l.totalCount >= l.limit*3/4 && l.clientCounts[client] >= reservedSlotsPerClient {
		return false
	}
	l.totalCount += count
	l.clientCounts[client] += count
	l.gauge.Add(float64(count))
	return true
}

func (l *slotLimit) releaseSlots(client clientKey, count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.totalCount -= count
	l.clientCounts[client] -= count
	if l.clientCounts[client] == 0 {
		delete(l.clientCounts, client)
	}
	l.gauge.Sub(float64(count))
}
