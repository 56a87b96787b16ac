package volume

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/fairqueue"
	"github.com/faircam/faircam/internal/base/parallelism"
)

const (
	// A batch takes segments until it has its limit of bytes. A writer has one unsynced batch at a time. The live
	// limit is what arrives at maxLiveBytesPerSecond during one fsync, within these bounds, so that a slow fsync does
	// not cap the write rate. See journal/slow-fsync.md.
	minLiveBatchBytes     = 16 << 20
	maxLiveBatchBytes     = 160 << 20
	maxLiveBytesPerSecond = 400e6
	maxRepairBatchBytes   = 4 << 20

	// writeQuantum is the credit of weight 1 in each round.
	writeQuantum         = 256 << 10
	maxQueuedPerCamera   = 256
	maxCameraQueuedBytes = 32 << 20
	// Above softQueuedBytes a writer refuses a camera with more than one round's credit queued, so that a few
	// cameras cannot take the queue from the rest.
	softQueuedBytes = 48 << 20
	maxQueuedBytes  = 256 << 20
	// defaultWeight is that of a camera of 4 Mbit/s.
	defaultWeight = 4

	// behindCommitTime is the commit duration from which the live writer counts as behind.
	behindCommitTime = 150 * time.Millisecond
	// A writer is saturated once every commit for saturationTime has been behind or has left a backlog.
	saturationTime = 5 * time.Second
)

// writer is the group commit loop of one disk, for live or for repaired segments.
type writer struct {
	disk     *disk
	isRepair bool
	// appenders has the open volumes.
	appenders map[deletionClass]*appender
	watchdog  *time.Timer // runs handleSlowCommit
	// queuedSignal reports a first queued write or an overdue volume, and fullSignal a full batch.
	queuedSignal, fullSignal signal

	// Store.mutex guards the remaining fields.
	queue       *fairqueue.Scheduler[*write]
	queuedBytes int64
	// weights has the weights that queue has been configured with.
	weights map[string]int
	// routedBytesPerSecond is the rate of the cameras that were routed here since the last volume was closed.
	routedBytesPerSecond float64
	// routedRetentions has each CameraExpiry.OwnRetention of those cameras.
	routedRetentions []time.Duration
	lastSyncTime     time.Duration
	inFlight         []*write
	commitStart      time.Time
	lastCommitTime   time.Duration
	behindDuration   time.Duration // of the latest consecutive commits that were behind or left a backlog
}

func newWriter(d *disk, isRepair bool) *writer {
	return &writer{
		appenders: map[deletionClass]*appender{},
		disk:      d, isRepair: isRepair, queuedSignal: newSignal(), fullSignal: newSignal(), weights: map[string]int{},
		queue: fairqueue.NewScheduler[*write](fairqueue.Config{Policy: d.store.options.Scheduler, Quantum: writeQuantum}),
	}
}

// getBatchLimit is called under Store.mutex.
func (w *writer) getBatchLimit() int64 {
	if w.isRepair {
		return min(maxRepairBatchBytes, w.disk.getFullVolumeSize())
	}
	arrivingBytes := int64(w.lastSyncTime.Seconds() * maxLiveBytesPerSecond)
	return min(max(arrivingBytes, minLiveBatchBytes), maxLiveBatchBytes, w.disk.getFullVolumeSize())
}

// tryPush queues a write if there is room. The caller holds Store.mutex.
func (w *writer) tryPush(pending *write) bool {
	size := int64(len(pending.Body.Bytes))
	flow := pending.Camera
	if isRowName(flow) {
		flow = rowNamePrefix // The queue keeps each flow's configuration, and every stripe has a new name.
	}
	weight := w.configureWeight(flow)
	isOverLimit := w.queuedBytes > maxQueuedBytes ||
		w.queuedBytes > softQueuedBytes && w.queue.Stats(flow).QueuedCost > int64(weight)*writeQuantum
	if isOverLimit || !w.queue.TryPush(flow, pending, size) {
		return false
	}
	w.queuedBytes += size
	if w.queue.Len() == 1 {
		w.queuedSignal.notify()
	}
	if w.queuedBytes >= w.getBatchLimit() {
		w.fullSignal.notify()
	}
	return true
}

// configureWeight gives the queue a camera's current weight, and returns it. The caller holds Store.mutex.
func (w *writer) configureWeight(camera string) int {
	weight := defaultWeight
	if policy := w.disk.store.policy; policy != nil {
		weight = cmp.Or(policy.Weights[camera], defaultWeight)
	}
	if w.weights[camera] != weight {
		w.weights[camera] = weight
		w.queue.Configure(camera, fairqueue.FlowConfig{
			Weight: weight, MaxItems: maxQueuedPerCamera, MaxCost: maxCameraQueuedBytes,
		})
	}
	return weight
}

// popWrites dequeues in DRR order until either limit is reached. The caller holds Store.mutex.
func (w *writer) popWrites(maxBytes int64, maxCount int) (writes []*write, size int64) {
	for size < maxBytes && len(writes) < maxCount {
		ticket, found := w.queue.TryPop()
		if !found {
			break
		}
		w.queue.Done(ticket, ticket.Cost)
		writes, size = append(writes, ticket.Item), size+ticket.Cost
	}
	w.queuedBytes -= size
	return writes, size
}

func (w *writer) run() {
	s := w.disk.store
	defer w.closeVolumes(func(*appender) bool { return true })
	var nextCommit time.Time
	w.watchdog = time.AfterFunc(math.MaxInt64, w.handleSlowCommit)
	defer w.watchdog.Stop()
	for {
		w.waitForBatch(nextCommit)
		s.mutex.Lock()
		writes, size := w.popWrites(w.getBatchLimit(), maxBatchSegments)
		hasBacklog, isClosing, lastCommitTime := w.queue.Len() > 0, s.ctx.Err() != nil, w.lastCommitTime
		if len(writes) == 0 || !hasBacklog && w.lastCommitTime < behindCommitTime {
			w.behindDuration = 0
		}
		s.mutex.Unlock()
		w.closeVolumes((*appender).isVolumeComplete)
		switch {
		case len(writes) > 0:
			nextCommit = time.Now()
			if !hasBacklog {
				nextCommit = nextCommit.Add(getCommitDelay(s.options.CommitInterval, lastCommitTime, parallelism.HasSpareProcessors()))
			}
			w.commitWrites(writes, size)
		case isClosing:
			return
		default:
			w.waitForSignal(w.queuedSignal, nil)
		}
	}
}

// waitForBatch lets a batch grow until it is full or until nextCommit. With an empty queue it returns at once.
func (w *writer) waitForBatch(nextCommit time.Time) {
	w.disk.store.mutex.Lock()
	isEmpty := w.queue.Len() == 0
	w.disk.store.mutex.Unlock()
	if isEmpty {
		return
	}
	if delay := time.Until(nextCommit); delay > 0 {
		w.waitForSignal(w.fullSignal, time.After(delay))
	}
	parallelism.FinishRound() // The other writes of this tick join the batch.
}

func (w *writer) waitForSignal(awaited signal, timeout <-chan time.Time) {
	select {
	case <-awaited:
	case <-timeout:
	case <-w.disk.store.ctx.Done():
	}
}

func (w *writer) commitWrites(writes []*write, size int64) {
	d, s := w.disk, w.disk.store
	if w.isRepair {
		class := classRepair
		if slices.ContainsFunc(writes, func(pending *write) bool { return pending.isNewRow }) {
			class = classEncoding
		}
		// This cannot fail: the context never ends, and the empty key has few other waiters.
		release, _ := d.ioScheduler.acquire(context.Background(), class, "", size)
		defer release()
	}
	s.mutex.Lock()
	w.inFlight, w.commitStart = writes, time.Now()
	s.mutex.Unlock()

	w.watchdog.Reset(slowCommitTime)
	syncTime, err := w.commitByClass(writes)
	w.watchdog.Stop()

	w.recordCommit(syncTime, err)
	if err != nil {
		d.logError("commit failed", "segments", len(writes), "error", err)
		w.rerouteQueue()
	}
	for _, pending := range writes {
		pending.finish(err)
	}
}

func (w *writer) recordCommit(syncTime time.Duration, err error) {
	d, now := w.disk, time.Now()
	d.store.mutex.Lock()
	defer d.store.mutex.Unlock()
	if err == nil && !w.isRepair {
		d.store.cacheAwaitedWrites(w.inFlight, now.Sub(w.commitStart))
	}
	if err == nil {
		d.outOfSpaceSince = time.Time{}
	} else if errors.Is(err, ErrDiskFull) && mayEvict(w.inFlight) && d.outOfSpaceSince.IsZero() {
		d.outOfSpaceSince = now
	}
	w.inFlight, w.lastCommitTime = nil, now.Sub(w.commitStart)
	w.lastSyncTime = syncTime
	w.behindDuration += w.lastCommitTime
	d.counters.Commits++
	d.counters.CommitTime += w.lastCommitTime
	switch {
	case errors.Is(err, ErrDiskFull): // The disk is healthy, so its copies still count.
		d.lastFullAt, d.avoidUntil = now, now.Add(slowDiskPenalty)
	case err != nil:
		d.recordFailure(err, now)
	case w.lastCommitTime >= slowCommitTime:
		d.lastError, d.avoidUntil = nil, now.Add(slowDiskPenalty)
	default:
		d.lastError = nil
	}
}

// hasSpareBandwidth reports whether the writer is not behind and has less than half a batch queued.
func (w *writer) hasSpareBandwidth() bool {
	w.disk.store.mutex.Lock()
	defer w.disk.store.mutex.Unlock()
	return w.getRecentCommitTime(time.Now()) < behindCommitTime && w.queuedBytes < minLiveBatchBytes/2
}

// handleSlowCommit moves the queue to other disks, and fails the batch once the disk counts as hung.
// The batch's buffers stay referenced, because the kernel may still read them.
func (w *writer) handleSlowCommit() {
	s, now := w.disk.store, time.Now()
	s.mutex.Lock()
	age, writes := w.getCommitAge(now), w.inFlight
	if age >= hungCommitTime {
		w.disk.recordFailure(ErrUnavailable, now)
	}
	s.mutex.Unlock()
	switch {
	case age >= hungCommitTime:
		w.disk.logError("disk is hung", "commit_time", age)
		w.rerouteQueue()
		for _, pending := range writes {
			pending.report(ErrUnavailable)
		}
	case age >= slowCommitTime:
		w.watchdog.Reset(hungCommitTime - age)
		if len(s.disks) > 1 {
			w.rerouteQueue()
		}
	}
}

func (w *writer) rerouteQueue() {
	s := w.disk.store
	s.mutex.Lock()
	writes, _ := w.popWrites(math.MaxInt64, math.MaxInt)
	s.mutex.Unlock()
	for _, pending := range writes {
		s.enqueue(pending)
	}
}

// getCommitAge returns how long the running commit has taken. The caller holds Store.mutex.
func (w *writer) getCommitAge(now time.Time) time.Duration {
	if w.inFlight == nil {
		return 0
	}
	return now.Sub(w.commitStart)
}

// getRecentCommitTime returns the duration of the running commit or, if it is longer, of one that
// ended within the last second. The caller holds Store.mutex.
func (w *writer) getRecentCommitTime(now time.Time) time.Duration {
	if w.inFlight == nil && now.Sub(w.commitStart) > w.lastCommitTime+time.Second {
		return 0
	}
	return max(w.lastCommitTime, w.getCommitAge(now))
}

func (w *writer) isBehind() bool {
	w.disk.store.mutex.Lock()
	defer w.disk.store.mutex.Unlock()
	return w.getRecentCommitTime(time.Now()) >= behindCommitTime
}
