package controlclient

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
)

const (
	callTimeout = 10 * time.Second
	retryDelay  = 100 * time.Millisecond
	// maxConcurrentCalls keeps the calls of a cold start from delaying heartbeats at the leader.
	maxConcurrentCalls = 64
	// viewUpdateTimeout bounds the wait of a call for the view to include its result.
	viewUpdateTimeout = time.Second
	// leaderRetryInterval is how long a node stays with a follower after it failed to reach the leader.
	leaderRetryInterval = 30 * time.Second
)

// route is the control node in use. Its context ends when another replaces it.
type route struct {
	address string
	ctx     context.Context
	cancel  context.CancelFunc
}

// router selects the control node. Only the heartbeat loop changes the route; calls and the watch
// follow it. Followers relay to the leader, so any reachable control node will do.
type router struct {
	lifetime        context.Context
	current         atomic.Pointer[route]
	unreachableAt   map[string]time.Time
	returnedEarlyAt time.Time
	callSlots       *semaphore.Weighted
}

func newRouter(lifetime context.Context, address string) *router {
	r := &router{
		lifetime: lifetime, unreachableAt: map[string]time.Time{}, callSlots: semaphore.NewWeighted(maxConcurrentCalls),
	}
	r.selectAddress(address)
	return r
}

func (r *router) selectAddress(address string) {
	previous := r.current.Load()
	if previous != nil && previous.address == address {
		return
	}
	ctx, cancel := context.WithCancel(r.lifetime)
	r.current.Store(&route{address: address, ctx: ctx, cancel: cancel})
	if previous != nil {
		previous.cancel()
	}
}

// preferLeader selects the leader's address, unless a heartbeat to it has recently timed out. hasAnswered means that its
// reply was only late. That counts once per leaderRetryInterval, so that a leader which is always late is not tried again.
func (r *router) preferLeader(address string, hasAnswered bool) {
	if address == "" {
		return
	} else if time.Since(r.unreachableAt[address]) <= leaderRetryInterval {
		if !hasAnswered || time.Since(r.returnedEarlyAt) <= leaderRetryInterval {
			return
		}
		r.returnedEarlyAt = time.Now()
	}
	r.selectAddress(address)
}

// listControlAddresses returns the configured control nodes and those that have joined since. Without a view, only a
// leader's announcement names one of the latter.
func (c *Client) listControlAddresses() []string {
	addresses := slices.Clone(c.env.ControlAddresses)
	if c.role == cluster.RoleControl {
		addresses = append(addresses, c.env.Address)
	}
	if announced := c.announcedAddress.Load(); announced != nil && c.GetRevision() == 0 {
		addresses = append(addresses, *announced)
	}
	for _, node := range c.ListNodes(cluster.RoleControl) {
		if node.DownSince == 0 || !c.GetSettings().MayBeTrialRestore {
			addresses = append(addresses, node.Address)
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// call executes request on the leader. A retry is safe: an operation is idempotent, or is recognized by its ID.
func (c *Client) call(ctx context.Context, request Request) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	markIDUsed := func() {}
	if c.role == cluster.RoleGateway {
		request.ID, markIDUsed = chooseRequestID(ctx, &request)
	}
	for {
		response, err := c.callOnce(ctx, request)
		switch {
		case err == nil && response.Err == nil:
			markIDUsed()
			c.addOtherNodes(response.Nodes)
			// The watch itself uploads a view, so it cannot deliver that result until the call returns.
			if request.StageDocuments != nil || request.Recover != nil && !request.Recover.FromBackup {
				return response, nil
			}
			// A takeover works from the response, and a busy leader's views can be seconds behind.
			if isTakeoverStep(&request, &response) || request.isContinued {
				return response, nil
			}
			if err := c.waitForResult(ctx, &response); err != nil && request.getChangeTarget() != "" {
				return Response{}, ErrUnavailable.WithMessage("the change is stored, but this gateway still shows the earlier " +
					"value: read it through another gateway, and check this one's connection to the control nodes")
			}
			return response, nil
		case err == nil && !response.Err.Is(ErrUnavailable):
			return Response{}, response.Err
		case c.router.lifetime.Err() != nil:
			return Response{}, ErrUnavailable.WithMessage("the control plane client is closed")
		case !concurrency.Sleep(ctx, retryDelay):
			return Response{}, fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
		}
	}
}

// isTakeoverStep reports whether request has opened or sealed an epoch that is no import.
func isTakeoverStep(request *Request, response *Response) bool {
	if request.OpenEpoch == nil && request.CommitSeal == nil || len(response.Cameras) == 0 {
		return false
	}
	epoch, found := response.Cameras[0].GetEpoch(response.EpochNumber)
	return found && !epoch.Import
}

func (c *Client) callOnce(ctx context.Context, request Request) (Response, error) {
	current := c.router.current.Load()
	if c.lastReply.Load().route != current {
		return Response{}, ErrUnavailable // Only heartbeats search for the leader.
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(current.ctx, cancel)()
	if err := c.router.callSlots.Acquire(ctx, 1); err != nil {
		return Response{}, err
	}
	defer c.router.callSlots.Release(1)
	request.Generation = c.getGeneration()
	return ExecuteMethod.Call(ctx, c.env.Client, current.address, request)
}

// waitForResult waits until the view is at least as new as response.
func (c *Client) waitForResult(ctx context.Context, response *Response) error {
	timeout := viewUpdateTimeout
	if c.role == cluster.RoleGateway {
		timeout = callTimeout // API clients must read their own writes, also while the watch restarts.
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return c.waitForView(ctx, func() bool {
		if c.role == cluster.RoleGateway {
			return c.GetRevision() >= response.Revision
		}
		return !slices.ContainsFunc(response.Cameras, func(camera *cluster.Camera) bool {
			cached, ok := c.GetCamera(camera.ID)
			if ok && c.role == cluster.RoleRecord { // Its view omits changes to the epochs of other nodes.
				cachedEpoch, isMember := cached.GetEpoch(response.EpochNumber)
				epoch, _ := camera.GetEpoch(response.EpochNumber)
				ok = isMember && !reflect.DeepEqual(cachedEpoch, epoch)
			}
			return ok && cached.Revision < camera.Revision
		})
	})
}
