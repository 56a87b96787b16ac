package gateway

import (
	"net"
	"net/http"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const reservedSlotsPerClient = 8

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
