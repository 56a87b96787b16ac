package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
)

const (
	// After gapBatchBurst batches without a wait, batches start gapBatchInterval apart.
	gapBatchInterval = 50 * time.Millisecond
	gapBatchBurst    = 4
	// A batch reads the union of its intervals for every camera, so only those that start within
	// maxBatchedGapAge of the present join one.
	maxBatchedGapAge = 10 * time.Minute
)

// gapEventReader lets concurrent requests for recent gap events share one query. Each query asks every
// record node, and an outage makes clients ask about hundreds of cameras at once.
type gapEventReader struct {
	listEvents func(context.Context, eventlog.ListOptions) ([]cluster.Event, error)
	limiter    *rate.Limiter

	mutex sync.Mutex
	// pending has not started, so its result includes everything stored before a request joined it.
	pending *gapBatch
}

type gapBatch struct {
	options eventlog.ListOptions
	done    chan struct{} // closed when events and err are set
	events  []cluster.Event
	err     error
}

func newGapEventReader(listEvents func(context.Context, eventlog.ListOptions) ([]cluster.Event, error)) *gapEventReader {
	return &gapEventReader{listEvents: listEvents, limiter: rate.NewLimiter(rate.Every(gapBatchInterval), gapBatchBurst)}
}

// readEvents returns the gap events of camera in interval.
func (r *gapEventReader) readEvents(ctx context.Context, camera string, interval clock.Interval, now clock.Time) ([]cluster.Event, error) {
	if interval.Start < now.Add(-maxBatchedGapAge) {
		return r.listEvents(ctx, eventlog.ListOptions{Type: cluster.EventGap, Cameras: []string{camera}, Interval: interval})
	}
	batch := r.joinBatch(camera, interval)
	select {
	case <-batch.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	var events []cluster.Event
	for index := range batch.events {
		if event := &batch.events[index]; event.Camera == camera && interval.Contains(event.Time) {
			events = append(events, *event)
		}
	}
	return events, batch.err
}

func (r *gapEventReader) joinBatch(camera string, interval clock.Interval) *gapBatch {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.pending == nil {
		r.pending = &gapBatch{options: eventlog.ListOptions{Type: cluster.EventGap, Interval: interval}, done: make(chan struct{})}
		time.AfterFunc(r.limiter.Reserve().Delay(), r.runPendingBatch)
	}
	options := &r.pending.options
	options.Cameras = append(options.Cameras, camera)
	options.Interval = clock.Interval{Start: min(options.Interval.Start, interval.Start), End: max(options.Interval.End, interval.End)}
	return r.pending
}

func (r *gapEventReader) runPendingBatch() {
	r.mutex.Lock()
	batch := r.pending
	r.pending = nil
	r.mutex.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), defaultRouteTimeout)
	defer cancel()
	slices.Sort(batch.options.Cameras)
	batch.events, batch.err = r.listEvents(ctx, batch.options)
	close(batch.done)
}
