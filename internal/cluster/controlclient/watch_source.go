package controlclient

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/faircam/faircam/internal/base/concurrency"
)

// A watch runs on the route, which the heartbeats test, or on the follower of HeartbeatReply.WatchAddress, which
// superviseWatch tests. Whenever a watch on a follower ends, the next one runs on the route.
const (
	// watchCheckInterval is how long a follower may take to apply a revision that the leader has announced.
	watchCheckInterval = 2 * time.Second
	// A watch returns to a follower after one to two times minRouteWatchDuration.
	minRouteWatchDuration = 30 * time.Second
	// syncWatchTimeout bounds the call that SyncView makes before it restarts the watch.
	syncWatchTimeout = 250 * time.Millisecond
)

var errGenerationChanged = errors.New("the control generation has changed")

// runningWatch is the current watch.
type runningWatch struct {
	address string
	cancel  context.CancelFunc
}

func (c *Client) watchView(lifetime context.Context) {
	knownRevision, referenced, mayUseFollower := c.GetRevision(), c.findReferencedNodes(), true
	for lifetime.Err() == nil {
		current, reply := c.router.current.Load(), c.lastReply.Load()
		if reply.route != current || !c.env.Clock.IsSynchronized() {
			concurrency.Sleep(lifetime, heartbeatRetryDelay/2)
			continue
		}
		address, parent := current.address, current.ctx
		if mayUseFollower = mayUseFollower && reply.WatchAddress != ""; mayUseFollower {
			address, parent = reply.WatchAddress, lifetime
		}
		ctx, cancel := context.WithCancel(parent)
		watch, isOnFollower, isMoving := &runningWatch{address: address, cancel: cancel}, mayUseFollower, make(chan bool, 1)
		c.watch.Store(watch)
		go func() { isMoving <- c.superviseWatch(ctx, watch, isOnFollower) }()
		err := c.receiveUpdates(ctx, address, &knownRevision, referenced)
		c.env.Logger.Debug("control watch ended", "error", err)
		if !isOnFollower {
			concurrency.Sleep(ctx, retryDelay)
		}
		cancel()
		mayUseFollower = <-isMoving || !isOnFollower && c.router.current.Load() != current
	}
}

// superviseWatch cancels a watch whose follower is behind or unreachable, or that should move to a follower, which it reports.
func (c *Client) superviseWatch(ctx context.Context, watch *runningWatch, isOnFollower bool) (isMoving bool) {
	defer watch.cancel()
	moveTime := time.Now().Add(minRouteWatchDuration + rand.N(minRouteWatchDuration))
	var appliedRevision int64
	for {
		expectedRevision := c.lastReply.Load().Revision
		if !concurrency.Sleep(ctx, watchCheckInterval) {
			return false
		}
		if isOnFollower && expectedRevision > max(appliedRevision, c.GetRevision()) {
			if appliedRevision, _ = c.syncWatch(ctx, watch, 0, watchCheckInterval); appliedRevision < expectedRevision {
				return false
			}
		}
		if watch.address != c.router.current.Load().address || cmp.Or(c.lastReply.Load().WatchAddress, watch.address) == watch.address {
			moveTime = time.Now().Add(minRouteWatchDuration + rand.N(minRouteWatchDuration))
		} else if time.Now().After(moveTime) {
			return true
		}
	}
}

func (c *Client) syncWatch(ctx context.Context, watch *runningWatch, revision int64, timeout time.Duration) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return SyncWatchMethod.Call(ctx, c.env.Client, watch.address, revision)
}
