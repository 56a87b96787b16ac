// Package viewcheck lets a gateway without a control leader tell a partition from an outage of the control plane. In an
// outage its view stays right. In a partition another node still reaches the leader, and reports what the view lacks.
package viewcheck

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/tick"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

const (
	summaryMethod rpc.Method[rpc.Empty, summary] = "viewcheck.v1/GetSummary"

	pollInterval = time.Second
	peersPerPoll = 3
	// LeaderTimeout is how long a node waits for the leader before it counts as having none.
	LeaderTimeout = pollInterval / 2
)

// summary describes the leader's state. It is zero if the node reaches no leader.
type summary struct {
	Revision    int64    `cbor:"Revision"`
	RecordNodes []string `cbor:"RecordNodes"`
	// ListedRevision is that of controlclient.Response.
	ListedRevision int64 `cbor:"ListedRevision,omitempty"`
	// Gateways are those that are up, except the caller. Users can change nothing without one.
	Gateways []string `cbor:"Gateways"`
	// StoppedGateways has the DownSince of the others, which are down or removed.
	StoppedGateways map[string]clock.Time `cbor:"StoppedGateways,omitempty"`
	// Digest is the result of a gateway's DigestFunction. A record node has none. A change of that function needs a new
	// key: gateways of two releases then judge each other's summaries like a record node's.
	Digest string `cbor:"RevisionDigest,omitempty"`
}

// DigestFunction identifies the part of a gateway's view that its lists show.
type DigestFunction func(*controlclient.Client) string

// Serve answers the polls of gateways. computeDigest is nil on a record node.
func Serve(server *rpc.Server, control *controlclient.Client, computeDigest DigestFunction) {
	summaryMethod.Handle(server, rpc.FromGateway, func(ctx context.Context, _ rpc.Empty) (summary, error) {
		if !control.IsConnected() {
			return summary{}, nil
		}
		ctx, cancel := context.WithTimeout(ctx, LeaderTimeout)
		defer cancel()
		nodes, listedRevision, err := control.FetchNodesAndListedRevision(ctx)
		if err == nil {
			err = control.SyncView(ctx)
		}
		if err != nil {
			return summary{}, nil //nolint:nilerr // The zero summary reports it.
		}
		current := summary{
			Revision: control.GetRevision(), ListedRevision: listedRevision, StoppedGateways: map[string]clock.Time{},
		}
		for _, node := range nodes {
			switch {
			case node.Role == cluster.RoleRecord:
				current.RecordNodes = append(current.RecordNodes, node.Name)
			case node.Role != cluster.RoleGateway, node.Name == rpc.GetPeer(ctx).Name:
			case isStopped(node):
				current.StoppedGateways[node.Name] = node.DownSince
			default:
				current.Gateways = append(current.Gateways, node.Name)
			}
		}
		if computeDigest != nil {
			current.Digest = computeDigest(control)
		}
		return current, nil
	})
}

func isStopped(node cluster.Node) bool {
	return node.State == cluster.NodeRemoved || node.DownSince != 0
}

// Checker compares a gateway's view with what its peers report. It is safe for concurrent use.
type Checker struct {
	control       *controlclient.Client
	client        *rpc.Client
	computeDigest DigestFunction
	// At revision the leader may have had a listed change that the view lacked, and at recordRevision a record node.
	revision, recordRevision atomic.Int64
	outageConfirmedAt        atomic.Pointer[time.Time]
	confirmations            singleflight.Group
	confirmationLimiter      *rate.Limiter
}

// NewChecker returns a checker that polls once Run is called.
func NewChecker(client *rpc.Client, control *controlclient.Client, computeDigest DigestFunction) *Checker {
	return &Checker{
		control: control, client: client, computeDigest: computeDigest,
		confirmationLimiter: rate.NewLimiter(maxConfirmationsPerSecond, maxConfirmationsPerSecond),
	}
}

// Run polls random peers while the gateway has no leader, until ctx ends. A result applies only after pollInterval,
// because at the end of an outage some peers find the leader first.
func (c *Checker) Run(ctx context.Context) {
	var reported summary
	for tick.Sleep(ctx, pollInterval) {
		if c.control.IsConnected() {
			reported = summary{}
			continue
		}
		if reported.Digest != "" && reported.Digest == c.computeDigest(c.control) {
			c.revision.Store(0)
		} else if reported.Digest != "" || c.mayLackListedChange(reported) {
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

// mayLackListedChange judges the summary of a record node, which has no Digest.
func (c *Checker) mayLackListedChange(reported summary) bool {
	return reported.ListedRevision > c.control.GetRevision() || c.hasOtherGatewayRun(reported)
}

// hasOtherGatewayRun reports whether another gateway was up at any time between the view's revision and reported's.
func (c *Checker) hasOtherGatewayRun(reported summary) bool {
	for name, downSince := range reported.StoppedGateways {
		if node, found := c.control.GetNode(name); !found || !isStopped(node) || node.DownSince != downSince {
			return true
		}
	}
	return len(reported.Gateways) > 0
}

// pollPeers returns a gateway's answer, or else a record node's, or the zero value.
func (c *Checker) pollPeers(ctx context.Context) (answer summary) {
	ctx, cancel := context.WithTimeout(ctx, pollInterval)
	defer cancel()
	peers := slices.Concat(c.choosePeers(cluster.RoleGateway), c.choosePeers(cluster.RoleRecord))
	answers := c.callPeers(ctx, peers)
	for range peers {
		if received := <-answers; received.Digest != "" {
			return received.summary
		} else if received.Revision != 0 {
			answer = received.summary
		}
	}
	return answer
}

func (c *Checker) choosePeers(role cluster.Role) []cluster.Node {
	peers := c.control.ListNodes(role)
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	return peers[:min(len(peers), peersPerPoll)]
}

type peerAnswer struct {
	summary
	role cluster.Role
	err  error
}

// callPeers returns a channel that gets one item for each of peers by the end of ctx.
func (c *Checker) callPeers(ctx context.Context, peers []cluster.Node) <-chan peerAnswer {
	answers := make(chan peerAnswer, len(peers))
	for _, peer := range peers {
		go func() {
			received, err := summaryMethod.Call(ctx, c.client, peer.Address, rpc.Empty{})
			answers <- peerAnswer{received, peer.Role, err}
		}()
	}
	return answers
}

// isOutdated reports whether the view lacks listed changes, or an unreachable gateway can make them.
func (c *Checker) isOutdated() bool { return c.lacksRevision(c.revision.Load()) }

// LacksRecordNode reports whether a record node has joined in those changes, so that video can be where no read looks.
func (c *Checker) LacksRecordNode() bool { return c.lacksRevision(c.recordRevision.Load()) }

func (c *Checker) lacksRevision(revision int64) bool {
	return !c.control.IsConnected() && c.control.GetRevision() < revision
}
