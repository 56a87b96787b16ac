// Package controlclient is the protocol of the control role and the client that every node runs.
//
// A Client sends heartbeats, keeps the node's clock on the cluster clock, and maintains a view: a
// watched copy of the control state, persisted in the data directory, that stays readable while every
// control node is down. The Get and List methods read the view and never block.
//
//	role     cameras in the view                          other nodes in the view
//	capture  it owns, stands by for or has an open epoch  its subset, and those its cameras refer to
//	record   with it in any epoch's nodeset               those its cameras refer to
//	detect   none                                         none
//	gateway  all, and the documents                       all
//
// Every view also has the node itself, the control nodes, the gateways and the revocations of node
// certificates. A capture node's also has the nodes that are leaving, and the drained ones among its neighbors.
// In a record node's view a camera has only the epochs whose nodeset includes the
// node, and the fields that the node or a restore needs, such as its holds, removals and sites.
//
// Methods that take a context are linearizable calls to the leader. They retry across leader changes
// for at most 10 s and then fail with ErrUnavailable. A call waits briefly for the view to include its
// result.
package controlclient

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient/controlenv"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

// persistedViewTimeout is how long Connect waits for a leader before it uses the persisted view.
const persistedViewTimeout = 3 * time.Second

// Options configures a Client.
type Options struct {
	Capacity cluster.Capacity
	Settings cluster.Settings // of a control node
	// StoresPlaintext makes the epochs that this capture node opens cluster.FormatPlaintext.
	StoresPlaintext bool
	// Report is called for each heartbeat, from before Connect returns. It must not block.
	Report func() cluster.NodeReport
}

// Client is a node's connection to the control plane. It is safe for concurrent use.
type Client struct {
	*view
	leaderReplies
	generationStore

	env      controlenv.Environment
	role     cluster.Role
	options  Options
	router   *router
	prepared preparedEpochs
	// hasHadRevocations means that this process has applied a view without a suspension. Only applyUpdate uses it.
	hasHadRevocations bool

	registration atomic.Pointer[cluster.Node]
	// announcedAddress is from the latest LeaderAnnouncement.
	announcedAddress atomic.Pointer[string]
	// duplicateSince is when the leader began to refuse this node because another process has its name.
	duplicateSince atomic.Pointer[time.Time]
	abortConnect   context.CancelCauseFunc
	watch          atomic.Pointer[runningWatch]
	// refusingAddresses has, as keys, the control addresses whose connections have failed since the last checkReplacement.
	refusingAddresses sync.Map

	cancel context.CancelFunc
	group  sync.WaitGroup
}

// Connect registers the node and returns once its clock is synchronized and its view is current. If no
// leader answers for 3 s and the node has a persisted view, Connect returns with that view. ctx bounds
// only this wait: the client runs until Close, so that a stopping node can hand over its work.
func Connect(ctx context.Context, env controlenv.Environment, options Options) (*Client, error) {
	if len(env.ControlAddresses) == 0 && env.Role != cluster.RoleControl {
		return nil, errors.New("--control is empty: list the host:port of the control nodes")
	}
	c := &Client{env: env, role: env.Role, options: options, view: newView()}
	if c.role == cluster.RoleGateway {
		c.packer = &cluster.EpochPacker{}
	}
	c.prepared.token = newEpochToken(env.Role, options.StoresPlaintext)
	ctx, c.abortConnect = context.WithCancelCause(ctx)
	defer c.abortConnect(nil)
	c.lastReply.Store(&receivedReply{})
	GetControlAddressMethod.Handle(env.Server, rpc.FromControl, c.getControlAddress)
	AnnounceLeaderMethod.Handle(env.Server, rpc.FromControl, c.noteAnnouncedLeader)
	getClusterTimeMethod.Handle(env.Server, rpc.FromCapture, c.getClusterTime)
	c.SetCapacity(options.Capacity)
	c.loadGeneration(c.env)
	persistedWallOffset := c.loadView()
	persistedRevision := c.GetRevision()

	lifetime, cancel := context.WithCancel(context.Background())
	c.cancel, c.router = cancel, newRouter(lifetime, c.listControlAddresses()[0])
	c.group.Go(func() { c.sendHeartbeats(lifetime) })
	c.group.Go(func() { c.watchView(lifetime) })
	c.group.Go(func() { WatchForReplacement(lifetime, env, c.takeRefusingAddresses) })
	c.group.Go(func() { c.persistView(lifetime, persistedRevision, persistedWallOffset) })

	waitContext := ctx
	if persistedRevision != 0 {
		var cancelWait context.CancelFunc
		waitContext, cancelWait = context.WithTimeout(ctx, persistedViewTimeout)
		defer cancelWait()
	}
	err := c.waitForView(waitContext, c.isRegistered)
	if err != nil && c.duplicateSince.Load() != nil {
		err = c.waitForView(ctx, c.isRegistered)
	}
	if ctx.Err() != nil {
		c.Close()
		return nil, context.Cause(ctx)
	} else if err != nil {
		if c.role != cluster.RoleControl { // A step would invalidate the samples from which a leader chooses the clock.
			env.Clock.AssumeWallOffset(persistedWallOffset)
		}
		env.Logger.Warn("no control leader is reachable; starting from the persisted view")
	}
	return c, nil
}

// Close stops the heartbeats and the watch, and persists the view.
func (c *Client) Close() {
	c.cancel()
	c.group.Wait()
}

// SetCapacity replaces the capacity that the node offers. Each change is a durable write.
func (c *Client) SetCapacity(capacity cluster.Capacity) {
	c.registration.Store(&cluster.Node{
		Name: c.env.Name, Role: c.env.Role, Machine: c.env.Machine, Domain: c.env.FailureDomain,
		Address:       c.env.Address,
		FormatVersion: cluster.FormatVersion, Capacity: capacity, Settings: c.options.Settings,
	})
}

func (c *Client) isRegistered() bool {
	stored, _ := c.GetNode(c.env.Name)
	return c.isWatched() && stored.DownSince == 0 && stored.HasRegistration(*c.registration.Load())
}

// waitForView evaluates condition after each update of the view until it holds.
func (c *Client) waitForView(ctx context.Context, condition func() bool) error {
	for {
		_, updated := c.getRevision()
		if condition() {
			return nil
		}
		select {
		case <-updated:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
