package control

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/control/consensus"
)

const (
	// maxBatchSize bounds the requests, and the changed objects, after which a batch is committed.
	maxBatchSize = 1024
	// maxBatchDuration ends a batch of dear requests, because the planner waits meanwhile.
	maxBatchDuration = 25 * time.Millisecond
	commitTimeout    = 10 * time.Second
	// maintenanceInterval is the period of runMaintenance, and scanInterval that of a pass over all cameras.
	maintenanceInterval = time.Second
	scanInterval        = 10 * time.Second
)

// pendingRequest is a request that waits for the commit of its batch.
type pendingRequest struct {
	ctx      context.Context
	request  *controlclient.Request
	response controlclient.Response
	done     chan struct{}
	// onExecuted, if set, runs on the writer's goroutine after request.
	onExecuted func()
}

// leader is the writer and the failure detector that run on the raft leader.
type leader struct {
	*server
	replica       *replica
	monitor       *monitor
	requests      chan *pendingRequest
	dryRunSlot    *semaphore.Weighted
	sharedStatus  sharedStatus
	repairTargets sharedRepairTargets

	// Only the writer's goroutine uses these.
	controller     *controller
	headerRevision int64 // the etcd revision of the last commit
	// unsharedCameraIDs has the committed cameras that replica.shareCameras has yet to replace.
	unsharedCameraIDs map[string]struct{}

	stopped <-chan struct{}
	cancel  context.CancelFunc
	group   sync.WaitGroup
}

func startLeader(ctx context.Context, s *server, replica *replica) *leader {
	s.env.Logger.Info("elected as the control leader")
	ctx, cancel := context.WithCancel(ctx)
	l := &leader{
		server: s, replica: replica, requests: make(chan *pendingRequest, maxBatchSize), stopped: ctx.Done(), cancel: cancel,
		monitor: newMonitor(s.env.Config.Name, s.env.Config.Machine, s.env.Clock, s.env.Logger), dryRunSlot: semaphore.NewWeighted(1),
	}
	l.monitor.timekeeping.isStateLoading = true
	l.startEarlySilences(ctx, replica.published.Load().topology.ListNodes(cluster.RoleCapture))
	l.monitor.setClusterVersion(replica.published.Load().settings.GetClusterVersion())
	l.group.Go(func() { runPeriodically(ctx, tickInterval, l.monitor.checkNodes) })
	l.group.Go(func() {
		runPeriodically(ctx, consensus.MaintenanceInterval, func() {
			l.monitor.stalledVoters.Store(s.manager.Maintain(ctx, replica.listControlAddresses(false)))
		})
	})
	l.group.Go(func() {
		for {
			err := l.runWriter(ctx)
			select {
			case <-time.After(2 * tickInterval):
				s.env.Logger.Warn("reloading the control state after a failed commit", "error", err)
			case <-ctx.Done():
				return
			}
		}
	})
	return l
}

func (l *leader) stop() {
	l.cancel()
	l.group.Wait()
	l.metrics.publishStatus(nil)
	l.replica.restorePlannerIndex()
}

func (l *leader) submitRequest(ctx context.Context, request *controlclient.Request) controlclient.Response {
	// Any other caller's heartbeat may still bring the clock.
	if request.CallerRole == cluster.RoleControl || request.Caller == controlclient.AdministratorName {
		l.monitor.requireClock()
	}
	if isLargeDryRun(request) {
		return l.executeLargeDryRun(ctx, request)
	} else if request.GetStatus && request.AcceptsSharedStatus {
		return l.getSharedStatus(ctx, request)
	} else if request.FetchRepairTargets && len(l.replica.published.Load().nodes) >= minSharedTargetCount {
		return l.repairTargets.getResponse(func() controlclient.Response {
			return l.waitForBatch(&pendingRequest{ctx: ctx, request: request})
		})
	}
	return l.waitForBatch(&pendingRequest{ctx: ctx, request: request})
}

func (l *leader) waitForBatch(pending *pendingRequest) controlclient.Response {
	pending.done = make(chan struct{})
	for queue := l.requests; ; {
		select {
		case queue <- pending:
			queue = nil
		case <-pending.done:
			return pending.response
		case <-l.stopped:
			return controlclient.Response{Err: controlclient.ErrUnavailable}
		case <-pending.ctx.Done():
			return controlclient.Response{Err: controlclient.ErrUnavailable}
		}
	}
}

// runWriter loads the state and commits changes to it until a commit fails. The controller's copy then
// differs from etcd, so the caller starts again.
func (l *leader) runWriter(ctx context.Context) error {
	if err := l.waitForClock(ctx); err != nil {
		return err
	}
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	err := l.loadState(ctx)
	for err == nil {
		select {
		case first := <-l.requests:
			err = l.executeBatch(ctx, first)
		case <-l.monitor.changed:
			l.controller.members.reconcileNodes()
			err = l.executeBatch(ctx, nil)
		case <-l.monitor.checked:
			l.controller.owners.runPlanner()
			err = l.executeBatch(ctx, nil)
		case <-ticker.C:
			err = l.runMaintenance(ctx)
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

// runMaintenance lets nothing wait for more than maxBatchDuration and one step.
func (l *leader) runMaintenance(ctx context.Context) error {
	start := time.Now()
	for _, step := range l.controller.listMaintenanceSteps() {
		if step(); time.Since(start) >= maxBatchDuration {
			if err := l.executeBatch(ctx, nil); err != nil {
				return err
			}
			start = time.Now()
		}
	}
	if err := l.commitChanges(ctx); err != nil {
		return err
	}
	l.replica.shareCameras(l.controller.store.cameras, l.unsharedCameraIDs)
	return l.removeLeavingMembers(ctx)
}

// waitForClock first tells the monitor which machines to wait for. A replica that has just started may still be empty.
func (l *leader) waitForClock(ctx context.Context) error {
	if !l.monitor.isClockMeasured() {
		if err := l.waitForReplica(ctx); err != nil {
			return err
		}
		l.monitor.setStoredNodes(l.replica.published.Load().nodes)
	}
	select {
	case <-l.monitor.clockChosen:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// waitForReplica sets headerRevision, and returns once the replica has the committed state.
func (l *leader) waitForReplica(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	if l.headerRevision, err = l.replica.member.GetModRevision(ctx, headerKey); err != nil {
		return err
	}
	return l.replica.waitForRevision(ctx, l.headerRevision)
}

func (l *leader) loadState(ctx context.Context) error {
	if err := l.waitForReplica(ctx); err != nil {
		return err
	}
	if err := l.replica.member.ClearSpaceAlarms(ctx); err != nil {
		return err
	}
	config := l.config
	l.unsharedCameraIDs = map[string]struct{}{}
	config.controlGeneration = l.manager.GetGeneration().Number
	l.controller = newController(l.replica.takeState(), config, l.monitor, l.metrics, l.replica.member.ListMembers)
	l.controller.auditor.fetchInventories = newInventoryFetcher(ctx, l.env.Client)
	if authority := l.env.Credentials.Authority; authority != nil {
		l.controller.access.setAccessKey([]byte(authority.Root.PrivateKey))
	}
	if err := l.commitChanges(ctx); err != nil {
		return err
	}
	l.monitor.publishClock()
	return nil
}

// executeBatch completes the open transaction with the monitor's news, first, which may be nil, and the queued requests, and
// answers those after one commit. During a failover, none of them waits for a commit of the others.
func (l *leader) executeBatch(ctx context.Context, first *pendingRequest) error {
	if takeSignal(l.monitor.changed) {
		l.controller.members.reconcileNodes()
	}
	if takeSignal(l.monitor.checked) {
		l.controller.owners.runPlanner()
	}
	hasVerdicts := len(l.controller.store.changedKeys) > 0
	batch := l.executeRequests(first)
	var err error
	// A leader that can send but not receive sees every node fail, and its successor would commit that proposal. So it
	// first proves that it still receives from a quorum, as it does for a read.
	if hasVerdicts || len(batch) > 0 && len(l.controller.store.changedKeys) == 0 {
		err = l.confirmLeadership(ctx)
	}
	if err == nil {
		err = l.commitChanges(ctx)
	}
	for _, pending := range batch { // Raft checks no revocation, but refuses a removed member.
		if err == nil && isNodeRevocation(pending) {
			err = l.removeMember(ctx, pending.request.PutDocument.Key)
		}
	}
	for _, pending := range batch {
		pending.response.Revision = l.controller.store.header.Revision
		if err != nil {
			pending.response = controlclient.Response{Err: controlclient.ErrUnavailable}
		}
		close(pending.done)
	}
	return err
}

// executeRequests applies first, which may be nil, and queued requests until the batch is full.
func (l *leader) executeRequests(first *pendingRequest) (batch []*pendingRequest) {
	for start, pending := time.Now(), first; ; pending = nil {
		if pending == nil {
			if len(l.requests) == 0 || max(len(batch), len(l.controller.store.changedKeys)) >= maxBatchSize ||
				time.Since(start) >= maxBatchDuration {
				return batch
			}
			pending = <-l.requests
		}
		// An abandoned request must not take effect after its caller's later ones.
		pending.response.Err = controlclient.ErrUnavailable
		if pending.ctx.Err() == nil {
			pending.response = l.controller.executeRequest(pending.request)
			if pending.onExecuted != nil {
				pending.onExecuted()
			}
		}
		batch = append(batch, pending)
	}
}

func takeSignal(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

func isNodeRevocation(pending *pendingRequest) bool {
	document := pending.request.PutDocument
	return document != nil && document.Kind == controlclient.NodeRevocationKind && pending.response.Err == nil
}

func (l *leader) confirmLeadership(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	_, err := l.replica.member.Commit(ctx, headerKey, l.headerRevision, nil)
	return err
}

func (l *leader) commitChanges(ctx context.Context) error {
	entries, err := l.controller.store.takeEntries()
	if err != nil || len(entries) == 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	start := time.Now()
	l.headerRevision, err = l.replica.member.Commit(ctx, headerKey, l.headerRevision, entries)
	l.metrics.commitSeconds.Observe(time.Since(start).Seconds())
	for _, entry := range entries {
		l.metrics.committedBytes.Add(float64(len(entry.Value)))
		if prefix, id := splitKey(entry.Key); prefix == cameraPrefix {
			l.unsharedCameraIDs[id] = struct{}{}
		}
	}
	return err
}

// removeLeavingMembers removes the etcd members of decommissioned control nodes.
func (l *leader) removeLeavingMembers(ctx context.Context) (err error) {
	for name := range l.replica.member.ListMembers() {
		if isLeaving(l.controller.store.nodes[name]) {
			err = errors.Join(err, l.removeMember(ctx, name))
		}
	}
	return err
}

// removeMember has no effect if etcd has no member with that name.
func (l *leader) removeMember(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	return l.replica.member.RemoveMember(ctx, name)
}
