package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/record/coded"
	"github.com/faircam/faircam/internal/role/record/parity"
	"github.com/faircam/faircam/internal/videolog/segment"
)

const (
	// A batch reads rebuildBatchBytes of each other shard, from about as many disks. maxRebuildBatchCount at a time keep the
	// disks of the other machines busy, with about 90 MB of memory each.
	rebuildBatchBytes    = 4 * coded.ChunkSize
	maxRebuildBatchCount = 4
)

// rebuildShards makes the transfers that can start within maxRoundTime, first for the stripes that can lose the least.
func (r *round) rebuildShards(ctx context.Context) (hasProgressed bool) {
	ctx, cancel := context.WithCancel(ctx) // Its end closes the connections.
	defer cancel()
	repairs, deadline := r.stripes.repairs, time.Now().Add(maxRoundTime)
	slices.SortStableFunc(repairs, func(a, b stripeRepair) int { return cmp.Compare(b.IncompleteShardCount, a.IncompleteShardCount) })
	streams := map[string]*copyStream{}
	var batches errgroup.Group
	batches.SetLimit(maxRebuildBatchCount)
	for _, next := range repairs {
		for _, transfer := range next.Transfers {
			if ctx.Err() != nil || time.Now().After(deadline) {
				break
			}
			name := transfer.Destination
			if streams[name] == nil {
				streams[name] = newCopyStream(cluster.RepairTarget{Name: name, Address: r.stripes.survey.addresses[name]}, frameShard)
			}
			job := &rebuildJob{round: r, stripe: next.stripe, Transfer: transfer, stream: streams[name]}
			job.recordResult(job.start(ctx, &batches))
		}
	}
	_ = batches.Wait() // Every batch returns nil.
	return r.finishStreams(streams)
}

// rebuildJob is one transfer. Its first failure ends it.
type rebuildJob struct {
	*round
	parity.Transfer
	stripe    *coded.Stripe
	manifest  *parity.Manifest
	stream    *copyStream
	hasFailed atomic.Bool
}

func (j *rebuildJob) recordResult(err error) {
	if err != nil && !j.hasFailed.Swap(true) {
		j.recordFailure(fmt.Errorf("restore stripe %x on node %q: %w", j.stripe.Stripe.ID, j.Destination, err))
	}
}

func (j *rebuildJob) isStopped() bool { return j.hasFailed.Load() || j.stream.hasFailed.Load() }

// start makes the destination a member, and adds the job's batches.
func (j *rebuildJob) start(ctx context.Context, batches *errgroup.Group) (err error) {
	epochs := []parity.EpochID{j.Span.EpochID}
	if j.IsRow() {
		epochs = j.stripe.Stripe.ListEpochs()
	}
	j.stream.mutex.Lock()
	for _, id := range epochs { // A refusal asks the writer of an open epoch to seal it, so none ends the loop.
		err = cmp.Or(j.joinNodeset(ctx, j.stream, epochID(id)), err)
	}
	j.stream.mutex.Unlock()
	if err != nil || j.isStopped() {
		return err
	}
	if j.manifest, err = j.Stripes.GetManifest(ctx, j.stripe); err != nil {
		return err
	}
	if !j.IsRow() {
		j.addSpanBatches(ctx, batches)
		return nil
	}
	writer := coded.NewRowWriter(j.manifest)
	sendChunk := func(item segment.Segment) error {
		defer item.Body.Release()
		return j.sendSegment(ctx, j.stream, item, Evacuating)
	}
	var pending sync.WaitGroup
	for offset := int64(0); offset < j.manifest.RowBytes; offset += rebuildBatchBytes {
		bytes := parity.Range{Offset: offset, Size: min(rebuildBatchBytes, j.manifest.RowBytes-offset)}
		pending.Add(1)
		batches.Go(func() error {
			defer pending.Done()
			j.runBatch(ctx, len(j.manifest.Columns)+j.Row, bytes, func(data []byte) error {
				return writer.WriteRange(j.Row, offset, data, sendChunk)
			})
			return nil
		})
	}
	batches.Go(func() error {
		if pending.Wait(); !j.isStopped() {
			j.recordResult(writer.WriteMetadata(j.Row, sendChunk))
		}
		return nil
	})
	return nil
}

// addSpanBatches adds a batch for each contiguous part of the span's bytes.
func (j *rebuildJob) addSpanBatches(ctx context.Context, batches *errgroup.Group) {
	for sequence := j.Span.First; sequence <= j.Span.Last; {
		column, bytes, _ := j.manifest.Locate(j.Span.EpochID, sequence)
		for sequence++; sequence <= j.Span.Last; sequence++ {
			_, next, _ := j.manifest.Locate(j.Span.EpochID, sequence)
			if next.Offset != bytes.Offset+bytes.Size || bytes.Size+next.Size/2 > rebuildBatchBytes {
				break
			}
			bytes.Size += next.Size
		}
		batches.Go(func() error {
			j.runBatch(ctx, column, bytes, func(bodies []byte) error {
				for _, entry := range j.manifest.ListEntries(column, bytes) {
					item := segment.Segment{Header: entry.Header, Body: &bufferpool.Buffer{Bytes: bodies[:entry.StoredSize]}}
					if err := j.sendSegment(ctx, j.stream, item, Evacuating); err != nil {
						return err
					}
					bodies = bodies[entry.StoredSize:]
				}
				return nil
			})
			return nil
		})
	}
}

func (j *rebuildJob) runBatch(ctx context.Context, shard int, bytes parity.Range, send func([]byte) error) {
	if j.isStopped() {
		return
	}
	data, readBytes, err := j.Stripes.ReadForRepair(ctx, j.stripe, j.manifest, shard, bytes)
	if err == nil {
		defer data.Release()
		err = errors.Join(send(data.Bytes), waitForBytes(ctx, j.decodeLimiter, int(readBytes)))
	}
	j.recordResult(err)
}
