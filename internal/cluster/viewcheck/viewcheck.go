// Package viewcheck lets a gateway without a control leader tell a partition from an outage of the control plane. In an
// outage its view stays right. In a partition another node still reaches the leader, and reports what the view lacks.
package viewcheck

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

const (
	summaryMethod rpc.Method[rpc.Empty, summary] = "viewcheck.v1/GetSummary"

	pollInterval = time.Second
	peersPerPoll = 3
)

// summary describes the leader's state.
type summary struct {
	Revision    int64    `cbor:"Revision"`
	RecordNodes []string `cbor:"RecordNodes"`
}

// Serve answers the polls of gateways.
func Serve(server *rpc.Server, control *controlclient.Client) {
	summaryMethod.Handle(server, rpc.FromGateway, func(ctx context.Context, _ rpc.Empty) (summary, error) {
		if !control.IsConnected() {
			return summary{}, controlclient.ErrUnavailable
		}
		nodes, err := control.FetchNodes(ctx)
		if err == nil {
			err = control.SyncView(ctx)
		}
		current := summary{Revision: control.GetRevision()}
		for _, node := range nodes {
			if node.Role == cluster.RoleRecord {
				current.RecordNodes = append(current.RecordNodes, node.Name)
			}
		}
		return current, err
	})
}

// Checker compares a gateway's view with what its peers report. It is safe for concurrent use.
type Checker struct {
	control *controlclient.Client
	client  *rpc.Client
	// revision is the leader's. recordRevision is one at which it had a record node that the view lacked.
	revision, recordRevision atomic.Int64
}

// NewChecker returns a checker that polls once Run is called.
func NewChecker(client *rpc.Client, control *controlclient.Client) *Checker {
	return &Checker{control: control, client: client}
}

// Run polls random peers while the gateway has no leader, until ctx ends. A result applies only after pollInterval,
// because at the end of an outage some peers find the leader first.
func (c *Checker) Run(ctx context.Context) {
	var reported summary
	for concurrency.Sleep(ctx, pollInterval) {
		if c.control.IsConnected() {
			reported = summary{}
			continue
		}
		if reported.Revision != 0 {
			c.revision.Store(reported.Revision)
		}
		for _, name := range reported.RecordNodes {
			if _, found := c.control.GetNode(name); !found {
				c.recordRevision.Store(reported.Revision)
			}
		}
		reported = c.pollPeers(ctx)
	}
}

// pollPeers returns the first answer, or the zero value.
func (c *Checker) pollPeers(ctx context.Context) summary {
	ctx, cancel := context.WithTimeout(ctx, pollInterval)
	defer cancel()
	peers := slices.Concat(c.control.ListNodes(cluster.RoleRecord), c.control.ListNodes(cluster.RoleGateway))
	answers := make(chan summary, peersPerPoll)
	for _, index := range rand.Perm(len(peers))[:min(len(peers), peersPerPoll)] {
		go func() {
			if answer, err := summaryMethod.Call(ctx, c.client, peers[index].Address, rpc.Empty{}); err == nil {
				answers <- answer
			}
		}()
	}
	select {
	case answer := <-answers:
		return answer
	case <-ctx.Done():
		return summary{}
	}
}

// IsOutdated reports whether the view is known to lack changes that it cannot fetch.
func (c *Checker) IsOutdated() bool { return c.lacksRevision(c.revision.Load()) }

// LacksRecordNode reports whether a record node has joined in those changes, so that video can be where no read looks.
func (c *Checker) LacksRecordNode() bool { return c.lacksRevision(c.recordRevision.Load()) }

func (c *Checker) lacksRevision(revision int64) bool {
	return !c.control.IsConnected() && c.control.GetRevision() < revision
}
