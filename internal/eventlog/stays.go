package eventlog

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

const (
	// StayRetention is how long a member keeps a report. It covers a failover or a restart of the capture node.
	StayRetention = time.Minute
	stayTimeout   = time.Second
)

// ExchangeStaysMethod keeps, in the memory of each member, where capture nodes last saw the objects of their alerts. A
// camera's next owner can then recognize them without reaching its predecessor.
const ExchangeStaysMethod rpc.Method[StayExchange, StayReports] = "eventlog.v1/ExchangeStays"

// StayExchange replaces the reports of Node, and reads those of all nodes for Cameras.
type StayExchange struct {
	Node    string            `cbor:"1,keyasint"`
	Reports map[string][]byte `cbor:"2,keyasint,omitempty"` // by camera; members do not decode them
	Cameras []string          `cbor:"3,keyasint,omitempty"`
	// Retention replaces StayRetention for Reports, unless it is zero.
	Retention time.Duration `cbor:"4,keyasint,omitempty"`
	// PrefersReports makes the client wait for further members while all answers are empty, as a restarted member's is.
	PrefersReports bool `cbor:"-"`
}

// StayReports has the latest report of each node, by camera.
type StayReports map[string][][]byte

// ExchangeStays calls every member, and returns the first answer.
func (c *Client) ExchangeStays(ctx context.Context, exchange StayExchange) (StayReports, error) {
	group := c.getGroup()
	members := group.ListMembers()
	members = members[:min(len(members), 2*cluster.MaxEventGroupSize)]
	answers := make(chan StayReports, len(members))
	var answer StayReports
	isComplete := func(succeeded map[string]bool) bool {
		answer = <-answers
		return len(answer) > 0 || !exchange.PrefersReports || len(succeeded) == len(members)
	}
	err := c.callMembers(ctx, members, isComplete, func(address string) error {
		callContext, cancel := context.WithTimeout(ctx, stayTimeout)
		defer cancel()
		reports, err := ExchangeStaysMethod.Call(callContext, c.client, address, exchange)
		if err == nil {
			answers <- reports
		}
		return err
	})
	return answer, err
}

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
