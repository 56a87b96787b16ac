package eventlog

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/cluster/rpc"
)

// StayRetention is how long a record node keeps a report. It covers a failover or a restart of the capture node.
const StayRetention = time.Minute

// ExchangeStaysMethod keeps, in the memory of a record node, where capture nodes last saw the objects of their alerts. A
// camera's next owner can then recognize them without reaching its predecessor.
const ExchangeStaysMethod rpc.Method[StayExchange, StayReports] = "eventlog.v1/ExchangeStays"

// StayExchange replaces the reports of Node, and reads those of all nodes for Cameras. A key of either is a camera's ID,
// which may follow a prefix that ends with a slash.
type StayExchange struct {
	Node    string            `cbor:"1,keyasint"`
	Reports map[string][]byte `cbor:"2,keyasint,omitempty"` // record nodes do not decode them
	Cameras []string          `cbor:"3,keyasint,omitempty"`
	// Retention replaces StayRetention, unless it is zero.
	Retention time.Duration `cbor:"4,keyasint,omitempty"`
	// PrefersReports makes the client wait for further nodes while all answers are empty, as a restarted node's is.
	PrefersReports bool `cbor:"-"`
}

// StayReports has the latest report of each node, by camera. Those of several holders can also have earlier reports.
type StayReports map[string][][]byte

type cachedReport struct {
	data      []byte
	expiresAt time.Time
}

// StayCache answers ExchangeStaysMethod. The zero value is ready to use.
type StayCache struct {
	mutex    sync.Mutex
	reports  map[string]map[string]cachedReport // by camera and node
	prunedAt time.Time
}

// ExchangeStays never fails.
func (c *StayCache) ExchangeStays(_ context.Context, exchange StayExchange) (StayReports, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if now.Sub(c.prunedAt) > StayRetention {
		c.pruneReports(now)
	}
	for cameraID, data := range exchange.Reports {
		if c.reports[cameraID] == nil {
			c.reports[cameraID] = map[string]cachedReport{}
		}
		c.reports[cameraID][exchange.Node] = cachedReport{data, now.Add(cmp.Or(exchange.Retention, StayRetention))}
	}
	answer := StayReports{}
	for _, cameraID := range exchange.Cameras {
		for _, node := range slices.Sorted(maps.Keys(c.reports[cameraID])) {
			answer[cameraID] = append(answer[cameraID], c.reports[cameraID][node].data)
		}
	}
	return answer, nil
}

func (c *StayCache) pruneReports(now time.Time) {
	remaining := map[string]map[string]cachedReport{}
	for cameraID, byNode := range c.reports {
		maps.DeleteFunc(byNode, func(_ string, report cachedReport) bool { return now.After(report.expiresAt) })
		if len(byNode) > 0 {
			remaining[cameraID] = byNode
		}
	}
	c.reports, c.prunedAt = remaining, now
}
