package capture

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/videolog"
)

const (
	// An import is about 20 round trips and one transfer. On a congested link the round trips dominate, so many imports
	// run at once, and only maxImportTransfers of them have a writer's window of video.
	maxConcurrentImports = 64
	maxImportTransfers   = 16
	// An import waits for the log to continue after a gap, which takes about one segment. After flushTimeout without
	// progress, its video moves to the spool and the delay grows with the wait.
	minImportRetryDelay = 250 * time.Millisecond
	maxImportRetryDelay = 15 * time.Second
)

// importer offers segments to the gaps of the cameras' logs, with one goroutine for each backlog that has any. It
// has no timeout: a segment that is after the end of the log waits until the log has passed it or its writer is idle.
type importer struct {
	*services
	slots         chan struct{}
	transferSlots chan struct{}
	ctx           context.Context
	cancel        context.CancelFunc
	group         sync.WaitGroup
	logLimiter    rate.Sometimes
	// isLiveVideoLate is set while the node's own recording is behind.
	isLiveVideoLate atomic.Bool
}

func newImporter(shared *services) *importer {
	ctx, cancel := context.WithCancel(context.Background())
	return &importer{
		services: shared, slots: make(chan struct{}, maxConcurrentImports), ctx: ctx, cancel: cancel,
		transferSlots: make(chan struct{}, maxImportTransfers), logLimiter: rate.Sometimes{Interval: time.Minute},
	}
}

// offerUntil leaves the pending segments of b with a serial up to lastSerial to the importer.
func (i *importer) offerUntil(b *backlog, lastSerial uint64) {
	b.setState(stateOffered, func(entry *backlogSegment) bool {
		return entry.state == statePending && entry.serial <= lastSerial
	})
	i.start(b)
}

// start makes the importer check the offered segments of b.
func (i *importer) start(b *backlog) {
	if b.findSegment(0, hasState(stateOffered, statePaged)) == nil {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isImporting {
		b.isImporting = true
		i.group.Go(func() { i.importBacklog(b) })
	}
}

// close gives the imports flushTimeout to finish, and leaves the rest in the spool.
func (i *importer) close() {
	defer time.AfterFunc(flushTimeout, i.cancel).Stop()
	i.group.Wait()
}

// finishImporting reports whether b has no offered or paged segment. A later one then starts a new goroutine.
func (b *backlog) finishImporting() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if slices.ContainsFunc(b.segments, hasState(stateOffered, statePaged)) {
		return false
	}
	b.isImporting = false
	b.importingSince.store(0)
	return true
}

func (i *importer) importBacklog(b *backlog) {
	// An attempt that is repeated reads no segment again.
	neighbors := newNeighborReader(i.reader.ReadSegmentInBackground, b)
	for lastProgress, lastOffer := time.Now(), time.Now(); !b.finishImporting(); {
		idleDuration := min(time.Since(lastProgress), time.Since(lastOffer)) // A slow attempt does not delay the next.
		hasProgress, err := i.importRuns(b, neighbors)
		if hasProgress {
			lastProgress, neighbors = time.Now(), newNeighborReader(i.reader.ReadSegmentInBackground, b)
			continue
		}
		if time.Since(lastProgress) >= flushTimeout || i.budget.isExceeded() {
			b.spoolSegments(hasState(stateOffered))
		}
		if time.Since(lastProgress) >= maxKeyframeWait {
			i.logLimiter.Do(func() {
				i.env.Logger.Warn("video waits in the spool for its import", "camera", b.camera, "error", err)
			})
		}
		delay := minImportRetryDelay
		if idleDuration >= flushTimeout {
			delay = min(idleDuration/2, maxImportRetryDelay)
		}
		select {
		case <-time.After(delay):
		case <-b.offered:
			lastOffer = time.Now()
		case <-i.ctx.Done():
			b.moveAllToSpool()
			i.publishDroppedVideo(b)
			return
		}
	}
}

// importRuns makes one attempt for each run of offered segments, and returns the last reason to wait.
func (i *importer) importRuns(b *backlog, neighbors *neighborReader) (hasProgress bool, err error) {
	if !i.hasClusterTimes() {
		return false, errUnsynchronized
	}
	i.slots <- struct{}{}
	defer func() { <-i.slots }()
	if i.ctx.Err() == nil {
		if hasProgress, err = b.pageIn(); err != nil {
			b.spool.reportError(err)
		}
	}
	for first := b.findSegment(0, hasState(stateOffered)); first != nil && i.ctx.Err() == nil; {
		lastSerial := first.serial
		if run, found := b.getRun(first); found {
			lastSerial = run.segments[run.findSegment(run.Limit-1)].serial
			if b.limitToPages(&run) {
				attempt := importAttempt{importer: i, backlog: b, neighbors: neighbors, run: run}
				err = attempt.importRun()
				hasProgress = hasProgress || attempt.hasProgress
			}
		}
		switch {
		case errors.Is(err, controlclient.ErrNotFound): // The camera was removed and its video has expired.
			b.setState(stateSettled, hasState(stateOffered))
			return true, nil
		case err != nil && !errors.Is(err, videolog.ErrUnavailable) && !errors.Is(err, errProofPending):
			return hasProgress, err // The later runs would fail in the same way.
		}
		first = b.findSegment(lastSerial, hasState(stateOffered))
	}
	return hasProgress, err
}
