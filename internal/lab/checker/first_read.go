package checker

import (
	"cmp"
	"context"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/base/concurrency"
)

const (
	// A run of up to maxUnbatchedCameraCount cameras sends a request for each segment.
	maxUnbatchedCameraCount = 200
	// batchInterval is the longest that a first read waits for others to share its request.
	batchInterval = 20 * time.Millisecond
	// A gateway reads a batch within these limits at once, so that none of its reads waits for another.
	maxBatchLength = 64
	maxBatchSize   = 512 << 10
)

// firstRead tests that a segment is readable as soon as it is acknowledged.
type firstRead struct {
	watcher *cameraWatcher
	tracked *trackedSegment
}

// readBatcher queues the first reads of all cameras. It is safe for concurrent use.
type readBatcher struct {
	ready chan struct{}
	// slots has one unit for each running read. A limit on requests would let a slow gateway collect 64 times as many.
	slots *semaphore.Weighted

	mutex  sync.Mutex
	queued []firstRead
}

func (b *readBatcher) addRead(read firstRead) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.queued = append(b.queued, read)
	concurrency.SendSignal(b.ready)
}

func (b *readBatcher) takeReads() (reads []firstRead) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	reads, b.queued = b.queued, nil
	return reads
}

// runFirstReads starts every queued read until ctx ends. No request waits for an earlier one, except for a read slot.
func (o *Observer) runFirstReads(ctx context.Context) error {
	maxLength, interval := maxBatchLength, batchInterval
	if o.config.RunCameraCount <= maxUnbatchedCameraCount {
		maxLength, interval = 1, 0
	}
	var requests sync.WaitGroup
	defer requests.Wait()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-o.batcher.ready:
		}
		for reads := o.batcher.takeReads(); len(reads) > 0; {
			length, size := 1, reads[0].tracked.size
			for ; length < min(len(reads), maxLength) && size+reads[length].tracked.size <= maxBatchSize; length++ {
				size += reads[length].tracked.size
			}
			if err := o.batcher.slots.Acquire(ctx, int64(length)); err != nil {
				return err
			}
			batch := reads[:length]
			requests.Go(func() { o.readBatch(ctx, batch) })
			reads = reads[length:]
		}
		concurrency.Sleep(ctx, interval)
	}
}

// readBatch verifies the segments of batch with one request, and leaves those that fail to their watchers.
func (o *Observer) readBatch(ctx context.Context, batch []firstRead) {
	if len(batch) == 1 {
		batch[0].watcher.readSegment(ctx, batch[0].tracked)
		batch[0].finish()
		return
	}
	names, unanswered := make([]string, len(batch)), make(map[string]firstRead, len(batch))
	for index, read := range batch {
		names[index] = read.watcher.camera.ID + "/" + read.tracked.ID
		unanswered[names[index]] = read
	}
	var entryError error // leaves a gateway that answers but reaches no record node
	handleEntry := func(name string, body []byte, readError error) {
		read, isExpected := unanswered[name]
		if !isExpected {
			return
		}
		delete(unanswered, name)
		defer read.finish()
		if readError == nil {
			read.watcher.acceptBody(read.tracked, body)
		} else {
			entryError = readError
			read.watcher.handleReadError(read.tracked, readError)
		}
	}
	buffer, release := o.acquireReadBuffer(false)
	// The first gateway also sends the events, so it need not ask a segment's owner for its watermark.
	var err error
	onOverdue := func() {
		for _, read := range batch {
			read.watcher.markOverdue(read.tracked)
		}
	}
	_ = o.config.Gateways.readVideoFrom(ctx, 0, onOverdue, func(ctx context.Context, client *apiclient.Client) error {
		buffer, err = client.ReadSegmentBatch(ctx, names, buffer, handleEntry)
		return cmp.Or(err, entryError)
	})
	release(buffer)
	if err != nil {
		o.countRetry("read a batch of segments", err)
	}
	for name, read := range unanswered {
		if err == nil {
			handleEntry(name, nil, errOmittedFromBatch)
		} else {
			read.finish()
		}
	}
}

var errOmittedFromBatch = api.NewProblem(http.StatusNotFound, "the reply to its batch has no entry for it")

// finish returns the segment to its watcher, which repeats a failed read.
func (r firstRead) finish() {
	r.watcher.observer.batcher.slots.Release(1)
	r.watcher.mutex.Lock()
	defer r.watcher.mutex.Unlock()
	if r.tracked.isInBatch = false; r.tracked.needsRead {
		concurrency.SendSignal(r.watcher.wakeup)
	}
}
