package volume

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/media/segment"
)

const (
	// lateDiskTimeout is how long Open waits for the other disks once one is usable.
	lateDiskTimeout = 4 * time.Second
	// A decoded entry block takes blockOverhead plus entrySize for each of its 1 to 256 entries.
	blockCacheBytes = 48 << 20
	blockOverhead   = 256
	entrySize       = 96
)

// Store holds a node's segments. It is safe for concurrent use.
type Store struct {
	options            Options
	disks              []*disk
	ctx                context.Context // ends at Close
	cancel             context.CancelFunc
	goroutines         sync.WaitGroup
	lossSignal         signal
	recordStoredSignal signal
	removalCount       atomic.Int64
	isPolicyStale      atomic.Bool
	isSpaceShort       atomic.Bool

	// mutex guards the fields below, and all in-memory state of disks, volumes and write queues.
	mutex              sync.Mutex
	budgets            map[string]*budgetAccount
	streams            map[streamKey]*stream
	deletionWatermarks map[string]deletionWatermark
	expiredRuns        map[streamKey]segment.Run
	evictedRuns        map[streamKey]segment.Run
	evictions          map[string]Eviction
	// keyframeDistances has the longest GOP that findKeptTime has seen of each camera.
	keyframeDistances map[string]time.Duration
	// refusedAt has the time at which each live segment was first refused for lack of space.
	refusedAt  map[segmentKey]time.Time
	routes     map[routeKey]*writer
	blockCache *sizedCache[*extent, []entry]
	tailCache  *sizedCache[segmentKey, tailEntry]
	policy     *Policy    // nil until SetPolicy or RestorePolicy
	expiries   *expirySet // nil while policy is
	holds      *holdSet   // replaced only when Policy.Holds changes
	// recoveredRecord is the newest Record that was found on a disk.
	recoveredRecord Record
	newestVideo     clock.Time
}

// signal wakes one goroutine. Notifications that arrive while it is busy are coalesced.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	concurrency.SendSignal(s)
}

// Open recovers the store in options.Directories. It fails only when no disk is usable. A disk that
// is much slower than the first usable one joins the store after Open returns.
func Open(options Options) (*Store, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	options.applyDefaults()
	s := &Store{
		options: options, lossSignal: newSignal(), recordStoredSignal: newSignal(), tailCache: newTailCache(),
		streams: map[streamKey]*stream{}, deletionWatermarks: map[string]deletionWatermark{}, routes: map[routeKey]*writer{},
		evictions: map[string]Eviction{}, refusedAt: map[segmentKey]time.Time{}, expiredRuns: map[streamKey]segment.Run{},
		evictedRuns:       map[streamKey]segment.Run{},
		keyframeDistances: map[string]time.Duration{}, budgets: map[string]*budgetAccount{},
	}
	s.blockCache = newBlockCache(blockCacheBytes)
	s.ctx, s.cancel = context.WithCancel(context.Background())
	results := make(chan recoveredDisk, len(options.Directories))
	for _, directory := range options.Directories {
		d := newDisk(s, directory)
		s.disks = append(s.disks, d)
		go func() { results <- d.readDisk() }()
	}
	recovered, err := collectDisks(results, len(s.disks))
	if err != nil {
		s.cancel()
		return nil, err
	}
	s.attachDisks(recovered...)
	for range len(s.disks) - len(recovered) {
		s.goroutines.Go(func() {
			select {
			case late := <-results:
				s.attachDisks(late)
				s.reportLoss() // The inventory has changed.
			case <-s.ctx.Done():
			}
		})
	}
	return s, nil
}

func newBlockCache(capacity int) *sizedCache[*extent, []entry] {
	return newSizedCache[*extent](capacity, func(block []entry) int {
		return blockOverhead + entrySize*cap(block)
	}, func([]entry) {})
}

func collectDisks(results <-chan recoveredDisk, diskCount int) (recovered []recoveredDisk, err error) {
	var deadline <-chan time.Time
	for len(recovered) < diskCount {
		select {
		case result := <-results:
			recovered, err = append(recovered, result), errors.Join(err, result.err)
			if result.err == nil && deadline == nil {
				deadline = time.After(lateDiskTimeout)
			}
		case <-deadline:
			return recovered, nil
		}
	}
	if deadline == nil {
		return nil, err
	}
	return recovered, nil
}

// Close commits the queued writes, indexes the open volumes and stops the store. It blocks while a
// disk is hung. An error means only that the next Open has to scan a volume.
func (s *Store) Close() error {
	s.mutex.Lock()
	s.cancel() // Under the mutex, so that no write is queued after the writers' last check.
	s.mutex.Unlock()
	s.goroutines.Wait()
	var failure error
	for _, d := range s.disks {
		failure = errors.Join(failure, d.closeError)
	}
	return failure
}

// Losses receives a value when segments may have left GetInventory for a reason other than retention.
func (s *Store) Losses() <-chan struct{} { return s.lossSignal }

// GetRemovalCount returns a number that rises whenever segments leave GetInventory for a reason other than expiry.
func (s *Store) GetRemovalCount() int64 { return s.removalCount.Load() }

// ReportLoss tells Losses and GetRemovalCount that segments have lost their protection by this node's parity.
func (s *Store) ReportLoss() { s.reportLoss() }

func (s *Store) reportLoss() {
	s.removalCount.Add(1)
	s.lossSignal.notify()
}
