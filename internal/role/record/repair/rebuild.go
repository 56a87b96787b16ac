package repair

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/record/coded"
	"github.com/faircam/faircam/internal/role/record/parity"
)

// rebuildRow makes the called node fetch or compute a row, so that the rows of a lost machine are rebuilt by many.
const rebuildRow rpc.Method[rowRequest, rpc.Empty] = "repair.v1/RebuildRow"

const (
	// A batch reads rebuildBatchBytes of each other shard, each from one disk. The decoder bounds the memory of all batches.
	rebuildBatchBytes = 4 * coded.ChunkSize
	// maxRebuiltRowCount bounds the manifests and unsynced chunks of a node, from which many others may request rows at once.
	maxRebuiltRowCount = 2
	// maxRebuiltStripeCount stripes at a time, from unrelated windows, keep the disks of the other machines busy.
	maxRebuiltStripeCount = 6
	// A row has rowBatchCount batches in flight.
	rowBatchCount = 2
	rowTimeout    = 5 * time.Minute
)

// rowRequest names a row, and another one that the caller has.
type rowRequest struct {
	Name      string `cbor:"1,keyasint"`
	Row       int    `cbor:"2,keyasint"`
	Source    string `cbor:"3,keyasint"`
	SourceRow int    `cbor:"4,keyasint"`
}

// stripeTransfer is one transfer of a stripeRepair.
type stripeTransfer struct {
	stripe *coded.Stripe
	parity.Transfer
}

// rebuildShards makes the transfers that can start within maxRoundTime, first for the stripes that can lose the least.
func (r *round) rebuildShards(ctx context.Context) bool {
	ctx, cancel := context.WithCancel(ctx) // Its end closes the connections.
	defer cancel()
	slices.SortFunc(r.stripes.repairs, func(a, b stripeRepair) int {
		return cmp.Or(cmp.Compare(b.IncompleteShardCount, a.IncompleteShardCount), bytes.Compare(a.stripe.Stripe.ID[:], b.stripe.Stripe.ID[:]))
	})
	streams, rowsByDestination, spans := map[string]*copyStream{}, map[string][]stripeTransfer{}, []stripeTransfer(nil)
	for _, next := range r.stripes.repairs {
		for _, transfer := range next.Transfers {
			name := transfer.Destination
			if !r.stripes.survey.reserveSpace(transfer) {
				continue
			} else if streams[name] == nil {
				streams[name] = newCopyStream(cluster.RepairTarget{Name: name, Address: r.stripes.survey.addresses[name]}, frameShard)
			}
			if transfer.IsRow() {
				rowsByDestination[name] = append(rowsByDestination[name], stripeTransfer{next.stripe, transfer})
			} else {
				spans = append(spans, stripeTransfer{next.stripe, transfer})
			}
		}
	}
	deadline := time.Now().Add(max(maxRoundTime, r.stripes.assessmentTime*assessmentDutyDivisor))
	var hasRebuiltRow atomic.Bool
	runTransfer := func(next stripeTransfer, run func(context.Context, stripeTransfer, *copyStream) error) (hasSucceeded bool) {
		stream := streams[next.Destination]
		if ctx.Err() != nil || time.Now().After(deadline) || stream.hasFailed.Load() {
			return false
		}
		err := r.joinNodesets(ctx, next, stream)
		if err == nil {
			err = run(ctx, next, stream)
		}
		if err != nil {
			r.recordFailure(fmt.Errorf("restore stripe %x on node %q: %w", next.stripe.Stripe.ID, next.Destination, err))
		}
		return err == nil
	}
	var rowTasks sync.WaitGroup
	for _, rows := range rowsByDestination {
		rowTasks.Go(func() {
			for _, next := range rows {
				if runTransfer(next, r.requestRow) {
					hasRebuiltRow.Store(true)
				}
			}
		})
	}
	var spanTasks errgroup.Group
	spanTasks.SetLimit(maxRebuiltStripeCount)
	for _, next := range spans {
		spanTasks.Go(func() error {
			runTransfer(next, r.sendSpan)
			return nil
		})
	}
	_ = spanTasks.Wait() // Every task returns nil.
	hasSentSpan := r.finishStreams(streams)
	rowTasks.Wait()
	return hasSentSpan || hasRebuiltRow.Load()
}

// joinNodesets makes the destination a member wherever readers look for the shard.
func (r *round) joinNodesets(ctx context.Context, transfer stripeTransfer, stream *copyStream) (err error) {
	epochs := []parity.EpochID{transfer.Span.EpochID}
	if transfer.IsRow() {
		epochs = transfer.stripe.Stripe.ListEpochs()
	}
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	for _, id := range epochs { // A refusal asks the writer of an open epoch to seal it, so none ends the loop.
		err = cmp.Or(r.joinNodeset(ctx, stream, epochID(id)), err)
	}
	return err
}

// sendSpan reads or decodes each contiguous part of a span's bytes.
func (r *round) sendSpan(ctx context.Context, transfer stripeTransfer, stream *copyStream) error {
	manifest, err := r.Stripes.GetManifest(ctx, transfer.stripe)
	span := transfer.Span
	for sequence := span.First; sequence <= span.Last && err == nil && !stream.hasFailed.Load(); {
		column, batch, _ := manifest.Locate(span.EpochID, sequence)
		for sequence++; sequence <= span.Last; sequence++ {
			_, next, _ := manifest.Locate(span.EpochID, sequence)
			if next.Offset != batch.Offset+batch.Size || batch.Size+next.Size/2 > rebuildBatchBytes {
				break
			}
			batch.Size += next.Size
		}
		err = r.readBatch(ctx, manifest, column, batch, func(bodies []byte) error {
			for _, entry := range manifest.ListEntries(column, batch) {
				item := segment.Segment{Header: entry.Header, Body: bufferpool.Copy(bodies[:entry.StoredSize])}
				err := r.sendSegment(ctx, stream, item, Evacuating)
				if item.Body.Release(); err != nil {
					return err
				}
				bodies = bodies[entry.StoredSize:]
			}
			return nil
		})
	}
	return err
}

func (r *Repairer) readBatch(ctx context.Context, manifest *parity.Manifest, shard int, batch parity.Range, consume func([]byte) error) error {
	readBytes, err := r.Stripes.ReadForRepair(ctx, manifest, shard, batch, consume)
	if err == nil {
		r.Counters.RebuiltBytes.Add(batch.Size)
	}
	return errors.Join(err, waitForBytes(ctx, r.decodeLimiter, int(readBytes)))
}

// requestRow gives up on a destination whose failure would otherwise delay the rounds for rowTimeout.
func (r *round) requestRow(ctx context.Context, transfer stripeTransfer, stream *copyStream) error {
	ctx, cancel := context.WithTimeout(ctx, rowTimeout)
	defer cancel()
	go func() {
		for concurrency.Sleep(ctx, time.Second) {
			if node, _ := r.Control.GetNode(transfer.Destination); node.DownSince != 0 {
				cancel()
			}
		}
	}()
	name := transfer.stripe.GetRowName()
	request := rowRequest{Name: name, Row: transfer.Row, Source: r.Name, SourceRow: bits.TrailingZeros8(r.Stripes.GetCompleteRows(name))}
	_, err := rebuildRow.Call(ctx, r.Client, stream.destination.Address, request)
	if err == nil {
		r.progress.recordCopy(transfer.Bytes, Evacuating)
	}
	return err
}

// serveRowRequest stores the summary last, so no round sees the row before it is complete.
func (r *Repairer) serveRowRequest(ctx context.Context, request rowRequest) (rpc.Empty, error) {
	if request.Row < 0 || request.Row >= parity.RowCount {
		return rpc.Empty{}, fmt.Errorf("row %d is outside 0 to %d", request.Row, parity.RowCount-1)
	} else if err := r.rebuiltRows.Acquire(ctx, 1); err != nil {
		return rpc.Empty{}, err
	}
	defer r.rebuiltRows.Release(1)
	if !r.syncView(ctx) { // The caller has just added this node to the stripe's epochs.
		return rpc.Empty{}, errors.New("control does not answer")
	}
	manifest, err := r.Stripes.FetchManifest(ctx, request.Source, request.Name, request.SourceRow)
	if err != nil {
		return rpc.Empty{}, err
	}
	writer, local := coded.NewRowWriter(manifest), newRowAppender(r.Store.AppendShard)
	batches, batchContext := errgroup.WithContext(ctx)
	batches.SetLimit(rowBatchCount)
	var mutex sync.Mutex
	for offset := int64(0); offset < manifest.RowBytes && batchContext.Err() == nil; offset += rebuildBatchBytes {
		batch := parity.Range{Offset: offset, Size: min(rebuildBatchBytes, manifest.RowBytes-offset)}
		batches.Go(func() error {
			return r.readBatch(batchContext, manifest, len(manifest.Columns)+request.Row, batch, func(data []byte) error {
				mutex.Lock()
				defer mutex.Unlock()
				return writer.WriteRange(request.Row, offset, data, local.appendChunk)
			})
		})
	}
	if err := errors.Join(batches.Wait(), local.wait(), ctx.Err()); err != nil {
		return rpc.Empty{}, err
	}
	defer r.RequestRound()
	return rpc.Empty{}, errors.Join(writer.WriteMetadata(request.Row, local.appendChunk), local.wait(),
		r.Stripes.LoadRow(ctx, request.Name, uint32(request.Row)))
}
