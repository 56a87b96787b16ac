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
	// An import that fails importAttemptsInMemory times moves its video to the spool.
	importAttemptsInMemory = 3
	maxImportRetryDelay    = 15 * time.Second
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
	for failureCount := 0; !remaining.isEmpty(); {
		if i.importBatch(remaining) {
			continue
		}
		if failureCount++; failureCount >= importAttemptsInMemory {
			remaining.moveAllToSpool()
		}
		if time.Since(start) > importTimeout {
			remaining.discardUntil(clock.MaxTime)
		}
		select {
		case <-time.After(min(time.Duration(failureCount)*time.Second, maxImportRetryDelay)):
		case <-i.ctx.Done():
			remaining.moveAllToSpool()
			return
		}
	}
}

// importBatch reports whether it made progress.
func (i *importer) importBatch(remaining *backlog) bool {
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
