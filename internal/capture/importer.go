package capture

import (
	"context"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/clock"
	"github.com/faircam/faircam/internal/segment"
)

const (
	maxConcurrentImports = 8
	importBatchSize      = 16
	// An import is refused until the successor has written past its end, which takes about one segment.
	// After importPeriodInMemory without progress, it moves its video to the spool and backs off.
	importPeriodInMemory = 3 * time.Second
	minImportRetryDelay  = 250 * time.Millisecond
	maxImportRetryDelay  = 15 * time.Second
	// importTimeout ends the import for a camera that never records again.
	importTimeout = 24 * time.Hour
)

// importer offers the unacknowledged video of stopped pipelines, and of an earlier process's spool,
// to the gaps of the cameras' logs.
type importer struct {
	*services
	slots  chan struct{}
	ctx    context.Context
	cancel context.CancelFunc
	group  sync.WaitGroup
	// cameraLocks maps a camera to a channel that is closed when its running batch ends.
	cameraLocks sync.Map
}

func newImporter(shared *services) *importer {
	ctx, cancel := context.WithCancel(context.Background())
	return &importer{services: shared, slots: make(chan struct{}, maxConcurrentImports), ctx: ctx, cancel: cancel}
}

func (i *importer) start(remaining *backlog) {
	i.group.Go(func() { i.importBacklog(remaining) })
}

// close gives the imports flushTimeout to finish, and leaves the rest in the spool.
func (i *importer) close() {
	defer time.AfterFunc(flushTimeout, i.cancel).Stop()
	i.group.Wait()
}

func (i *importer) importBacklog(remaining *backlog) {
	start := time.Now()
	for lastProgress := start; !remaining.isEmpty(); {
		if i.importBatch(remaining) {
			lastProgress = time.Now()
			continue
		}
		stallDuration := time.Since(lastProgress)
		if stallDuration >= importPeriodInMemory {
			remaining.moveAllToSpool()
		}
		if time.Since(start) > importTimeout {
			remaining.discardUntil(clock.MaxTime)
		}
		select {
		case <-time.After(computeImportRetryDelay(stallDuration)):
		case <-i.ctx.Done():
			remaining.moveAllToSpool()
			return
		}
	}
}

func computeImportRetryDelay(stallDuration time.Duration) time.Duration {
	if stallDuration < importPeriodInMemory {
		return minImportRetryDelay
	}
	return min(stallDuration/2, maxImportRetryDelay)
}

// lockCamera serializes the imports of one camera, because each import aborts any unfinished one.
func (i *importer) lockCamera(id string) (unlock func()) {
	released := make(chan struct{})
	for {
		holder, isLocked := i.cameraLocks.LoadOrStore(id, released)
		if !isLocked {
			return func() {
				i.cameraLocks.Delete(id)
				close(released)
			}
		}
		<-holder.(chan struct{})
	}
}

// importBatch reports whether it made progress.
func (i *importer) importBatch(remaining *backlog) bool {
	defer i.lockCamera(remaining.camera)()
	i.slots <- struct{}{}
	defer func() { <-i.slots }()
	var batch []segment.Segment
	for len(batch) < importBatchSize {
		next, found := remaining.take()
		if !found {
			break
		}
		if next.Body != nil {
			batch = append(batch, next)
		}
	}
	ctx, cancel := context.WithTimeout(i.ctx, maxImportRetryDelay)
	defer cancel()
	if len(batch) == 0 || i.sender.Import(ctx, remaining.camera, batch) != nil {
		remaining.putBack(batch...)
		return false
	}
	for _, imported := range batch {
		imported.Body.Release()
	}
	return true
}
