package capture

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/videolog"
	"github.com/faircam/faircam/internal/videolog/segment"
)

const (
	maxConcurrentImports = 8
	importBatchSize      = 16
	// An import is refused until the successor has written past its end, which takes about one segment.
	// After importPeriodInMemory without progress, it moves its video to the spool and backs off.
	importPeriodInMemory = 3 * time.Second
	minImportRetryDelay  = 250 * time.Millisecond
	maxImportRetryDelay  = 15 * time.Second
	// minBatchTimeout doubles each time it expires, because slow storage would never complete a batch otherwise.
	minBatchTimeout = 15 * time.Second
	// matchTimeout is how long an import that is next to a run without a common frame waits for another
	// import that overlaps both. After it, the capture times decide whether a frame is missing between them.
	matchTimeout = 30 * time.Second
	// importTimeout ends the import for a camera that never records again.
	importTimeout = 24 * time.Hour
)

var errNotEncoded = errors.New("the next segment is still in the encoder")

// importer offers video to the gaps of the cameras' logs. It receives every segment that a pipeline
// gives up without knowing that the log holds it, and the spool of an earlier process.
type importer struct {
	*services
	slots  chan struct{}
	ctx    context.Context
	cancel context.CancelFunc
	group  sync.WaitGroup
	// matchContext ends when close begins, so that no import waits for matchTimeout during a shutdown.
	matchContext context.Context
	cancelMatch  context.CancelFunc
	// cameraLocks maps a camera to a channel that is closed when its running batch ends.
	cameraLocks sync.Map
	// newestImports maps a camera to a channel that is closed when its next backlog may start.
	newestImports sync.Map
	// runningImports maps a camera to the backlog of its running batch.
	runningImports sync.Map
}

func newImporter(shared *services) *importer {
	ctx, cancel := context.WithCancel(context.Background())
	matchContext, cancelMatch := context.WithCancel(ctx)
	return &importer{
		services: shared, slots: make(chan struct{}, maxConcurrentImports),
		ctx: ctx, cancel: cancel, matchContext: matchContext, cancelMatch: cancelMatch,
	}
}

func (p *pipeline) startImport(remaining *backlog) {
	remaining.gaps = &p.gaps
	p.importer.start(remaining)
}

// handleImport announces an imported segment, and the cause of the session's gap after it.
func (i *importer) handleImport(header segment.Header, machines []string) {
	if running, found := i.runningImports.Load(header.Camera); found && running.(*backlog).gaps != nil {
		running.(*backlog).gaps.publishFollowingGaps(header.End, i.publisher)
	}
	i.publishSegment(header, machines, i.env.Clock.Now())
}

// start imports remaining after the camera's earlier backlogs. Its first frames are then in the log
// already, so their content gives its position. Their times alone could be off by a frame.
func (i *importer) start(remaining *backlog) {
	settled := make(chan struct{})
	previous, hasPrevious := i.newestImports.Swap(remaining.camera, settled)
	releaseNext := sync.OnceFunc(func() {
		i.newestImports.CompareAndDelete(remaining.camera, settled)
		close(settled)
	})
	i.group.Go(func() {
		defer releaseNext()
		if hasPrevious {
			select {
			case <-previous.(chan struct{}):
			case <-time.After(importPeriodInMemory):
				remaining.moveAllToSpool()
				<-previous.(chan struct{})
			}
		}
		i.importBacklog(remaining, releaseNext)
	})
}

// close gives the imports flushTimeout to finish, and leaves the rest in the spool.
func (i *importer) close() {
	i.cancelMatch()
	defer time.AfterFunc(flushTimeout, i.cancel).Stop()
	i.group.Wait()
}

func (i *importer) importBacklog(remaining *backlog, releaseNext func()) {
	start, timeout := time.Now(), minBatchTimeout
	var unmatchedSince time.Time
	for lastProgress := start; !remaining.isEmpty(); {
		err := i.importBatch(remaining, timeout, unmatchedSince)
		if err == nil {
			lastProgress, unmatchedSince = time.Now(), time.Time{}
			continue
		}
		var matchCanceled <-chan struct{}
		if errors.Is(err, videolog.ErrImportUnmatched) {
			unmatchedSince, matchCanceled = cmp.Or(unmatchedSince, time.Now()), i.matchContext.Done()
			releaseNext() // The next backlog may have the common frame.
		}
		if errors.Is(err, context.DeadlineExceeded) {
			timeout = min(2*timeout, videolog.MaxImportDuration)
		}
		if errors.Is(err, videolog.ErrUnavailable) || errors.Is(err, videolog.ErrDataLost) {
			releaseNext() // These affect one interval of the log, possibly for days.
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
		case <-matchCanceled:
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

// importBatch imports the oldest segments of remaining. After an error they are still in it.
// unmatchedSince is the time of their first ErrImportUnmatched, or zero.
func (i *importer) importBatch(remaining *backlog, timeout time.Duration, unmatchedSince time.Time) error {
	defer i.lockCamera(remaining.camera)()
	i.slots <- struct{}{}
	defer func() { <-i.slots }()
	i.runningImports.Store(remaining.camera, remaining)
	defer i.runningImports.Delete(remaining.camera)
	batchSize, importSegments := importBatchSize, i.sender.ImportMatched
	if !unmatchedSince.IsZero() {
		batchSize++ // The next segment may have the common frame.
		if time.Since(unmatchedSince) >= matchTimeout || i.matchContext.Err() != nil {
			importSegments = i.sender.Import
		}
	}
	var batch []segment.Segment
	for len(batch) < batchSize {
		next, found := remaining.take()
		if !found {
			break
		}
		if next.Body != nil {
			batch = append(batch, next)
		}
	}
	if len(batch) == 0 {
		return errNotEncoded
	}
	ctx, cancel := context.WithTimeout(i.ctx, timeout)
	defer cancel()
	if err := importSegments(ctx, remaining.camera, batch); err != nil {
		remaining.putBack(batch...)
		return err
	}
	if last := len(batch) - 1; !remaining.isEmpty() {
		remaining.putBack(batch[last]) // The next batch finds its position in the log by these frames.
		batch = batch[:last]
		if last == 0 {
			return errNotEncoded
		}
	}
	for _, imported := range batch {
		imported.Body.Release()
	}
	return nil
}
