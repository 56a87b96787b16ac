package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/base/tick"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/record/coded"
	"github.com/faircam/faircam/internal/role/record/parity"
	"github.com/faircam/faircam/internal/role/record/volume"
)

const (
	encoderInterval = time.Second
	// A journal that no stripe has replaced this many windows, and at least minJournalAge, after its window becomes video
	// with two copies.
	maxJournalWindowCount = 3
	minJournalAge         = time.Minute
	// encodePassBytes of each row are computed from one sweep of the journal.
	encodePassBytes = 8 * coded.ChunkSize
	// maxPendingChunkCount bounds the chunks of the local row that are not yet durable.
	maxPendingChunkCount = 8
)

// runEncoder replaces each closed journal with stripes, and deletes the expired stripes, until ctx ends. It never drops a
// copy: a round does, once it has verified the stripe.
func (r *Repairer) runEncoder(ctx context.Context) {
	for tick.Sleep(ctx, encoderInterval) {
		r.Stripes.DropExpiredStripes()
		for _, journal := range r.Store.ListJournals() {
			if err := r.encodeJournal(ctx, journal); err != nil && ctx.Err() == nil {
				r.logLimiter.Do(func() {
					r.Logger.Warn("computing parity failed; the video keeps two copies", "window_end", journal.WindowEnd, "error", err)
				})
			}
		}
	}
}

// encodeJournal moves what it cannot code to data volumes. It can be repeated at any step.
func (r *Repairer) encodeJournal(ctx context.Context, journal volume.Journal) error {
	entries, err := journal.ListEntries(ctx)
	if err != nil {
		return err
	}
	isCoded := func(header segment.Header) bool {
		return r.Stripes.HasExcusingStripe(header, func(*coded.Stripe) bool { return true })
	}
	epochs, groups, window := r.groupEntries(entries, isCoded)
	if r.GetTime().Sub(journal.WindowEnd) > max(maxJournalWindowCount*window, minJournalAge) {
		r.countUncodedBytes(entries, func(segment.Header) bool { return false })
		journal.Keep()
		return nil
	}
	if len(groups) > 0 {
		defer r.RequestRound()
		s := r.surveyJournal(ctx, epochs)
		// The newest epoch has the column count of the current machines.
		newest := slices.MaxFunc(epochs, func(a, b *EpochInventory) int { return cmp.Compare(a.Epoch.OpenedAt, b.Epoch.OpenedAt) })
		for group, entries := range groups {
			group.ColumnCount = newest.Epoch.Parity.ColumnCount
			for _, manifest := range s.Pack(group, entries) {
				err = errors.Join(err, r.storeStripe(ctx, manifest, s.addresses[group.RowHolders[1]]))
			}
		}
	}
	if ctx.Err() != nil {
		return nil // The next start continues.
	}
	r.countUncodedBytes(entries, isCoded)
	return errors.Join(err, journal.CopyUncodedSegments(ctx, isCoded))
}

func (r *Repairer) countUncodedBytes(entries []volume.JournalEntry, isCoded func(segment.Header) bool) {
	for _, entry := range entries {
		if !isCoded(entry.Header) {
			r.Counters.UncodedBytes.Add(int64(entry.StoredSize))
		}
	}
}

// groupEntries returns the entries that are in no stripe, with their epochs, and the longest window of all entries.
func (r *Repairer) groupEntries(entries []volume.JournalEntry, isCoded func(segment.Header) bool) (epochs []*EpochInventory,
	groups map[parity.Group][]parity.Entry, window time.Duration) {
	groups = map[parity.Group][]parity.Entry{}
	inventories, ownRetentions := map[epochID]*EpochInventory{}, map[string]time.Duration{}
	for _, entry := range entries {
		id := epochID{entry.Camera, entry.Epoch}
		if inventories[id] == nil {
			camera, _ := r.Control.GetCamera(id.Camera)
			epoch, _ := camera.GetEpoch(id.Epoch)
			inventories[id], ownRetentions[id.Camera] = r.newEpochInventory(id.Camera, epoch), camera.Spec.Retention
		}
		e := inventories[id]
		if e.Epoch.Parity == nil || e.getSelf() == nil {
			continue
		}
		code := e.Epoch.Parity
		if window = max(window, code.Window); isCoded(entry.Header) {
			continue
		}
		if !e.hasStripes {
			e.hasStripes, epochs = true, append(epochs, e)
		}
		group := parity.Group{
			WindowEnd: cluster.GetWindowEnd(entry.End, code.Window), OwnRetention: ownRetentions[id.Camera],
			RowHolders: [parity.RowCount]string{r.Name, code.Partner},
		}
		groups[group] = append(groups[group], parity.Entry{Header: entry.Header, StoredSize: entry.StoredSize, StoredChecksum: entry.StoredChecksum})
	}
	return epochs, groups, window
}

// surveyJournal asks the members of epochs. The video of one that fails to answer keeps two copies.
func (r *Repairer) surveyJournal(ctx context.Context, epochs []*EpochInventory) *survey {
	epochsByMember := map[string][]*EpochInventory{}
	for index, local := range r.getLocalInventories(epochs) {
		e := epochs[index]
		e.getSelf().setAnswer(local)
		for _, name := range e.Epoch.ListOtherMembers([]string{r.Name}) {
			epochsByMember[name] = append(epochsByMember[name], e)
		}
	}
	var calls sync.WaitGroup
	for name, epochs := range epochsByMember {
		if member, found := r.Control.GetNode(name); found && member.DownSince == 0 {
			calls.Go(func() { _ = r.queryMember(ctx, member, epochs) }) // The rounds report a failure.
		}
	}
	calls.Wait()
	return newSurvey(epochs, false)
}

// storeStripe computes both rows, and stores the first here and the second on the partner at address. The local row is
// complete first, so that the partner never sees a stripe whose first row is still to come.
func (r *Repairer) storeStripe(ctx context.Context, manifest *parity.Manifest, address string) (err error) {
	ctx, cancel := context.WithCancel(ctx) // Its end closes the connection.
	defer cancel()
	writer, local := coded.NewRowWriter(manifest), newRowAppender(r.Store.AppendNewRow)
	stream := newCopyStream(cluster.RepairTarget{Name: manifest.FirstRowHolders[1], Address: address}, frameRowChunk)
	if !manifest.IsEncrypted() {
		stream.kind = frameRowPart
	}
	sendChunk := func(item segment.Segment) error {
		defer item.Body.Release()
		return r.writeSegment(ctx, stream, item)
	}
	r.unfinishedStripe.Store(writer.GetRowName())
	defer r.unfinishedStripe.Store("")
	defer func() {
		if err != nil {
			_ = local.wait() // The first error is the one to report.
			r.Stripes.DropRows(writer.GetRowName())
			err = fmt.Errorf("store stripe %x with node %q: %w", manifest.ID, stream.destination.Name, err)
		} else {
			r.Counters.EncodedBytes.Add(manifest.SumDataBytes())
		}
	}()
	if r.rowBuffer == nil {
		r.rowBuffer = make([]byte, parity.RowCount*encodePassBytes)
	}
	for offset := int64(0); offset < manifest.RowBytes; offset += encodePassBytes {
		size := min(encodePassBytes, manifest.RowBytes-offset)
		rows := [parity.RowCount][]byte{r.rowBuffer[:size], r.rowBuffer[size:][:size]}
		if err := r.computeRows(ctx, manifest, parity.Range{Offset: offset, Size: size}, rows); err != nil {
			return err
		}
		if err := errors.Join(writer.WriteRange(1, offset, rows[1], sendChunk), writer.WriteRange(0, offset, rows[0], local.appendChunk)); err != nil {
			return err
		}
	}
	if err := errors.Join(writer.WriteMetadata(0, local.appendChunk), local.wait()); err != nil {
		return err
	}
	stream.kind = frameRowPart
	if err := errors.Join(r.Stripes.LoadRow(ctx, writer.GetRowName(), 0), writer.WriteMetadata(1, sendChunk)); err != nil {
		return err
	}
	return finishStream(stream.conn)
}

// computeRows reads the journal in file order.
func (r *Repairer) computeRows(ctx context.Context, manifest *parity.Manifest, bytes parity.Range, rows [parity.RowCount][]byte) error {
	var ranges []volume.SequenceRange
	for column := range manifest.Columns {
		for _, entry := range manifest.ListEntries(column, bytes) {
			next := volume.SequenceRange{Camera: entry.Camera, Epoch: entry.Epoch, First: entry.Sequence, End: entry.Sequence + 1}
			if last := len(ranges) - 1; last >= 0 && ranges[last].End == next.First && ranges[last].Epoch == next.Epoch && ranges[last].Camera == next.Camera {
				ranges[last].End++
			} else {
				ranges = append(ranges, next)
			}
		}
	}
	builder := manifest.NewRowBuilder(bytes, rows)
	var mutex sync.Mutex
	r.Store.RunSweep(ctx, volume.Sweep{
		IsEncoding: true, Ranges: ranges, Deadline: time.Now().Add(time.Hour), IsNeeded: func(int) bool { return true },
		Deliver: func(_ int, item segment.Segment, err error) {
			if err != nil {
				return // Finish reports the missing body.
			}
			if item.StoredChecksum == 0 {
				item.StoredChecksum = segment.ComputeChecksum(item.Body.Bytes)
			}
			mutex.Lock()
			defer mutex.Unlock()
			builder.AddBody(parity.EpochID{Camera: item.Camera, Epoch: item.Epoch}, item.Sequence, item.Body.Bytes, item.StoredChecksum)
		},
	})
	return builder.Finish()
}

// rowAppender stores the chunks of a local row.
type rowAppender struct {
	appendSegment func(segment.Segment, func(error))
	writes        errgroup.Group
}

func newRowAppender(appendSegment func(segment.Segment, func(error))) *rowAppender {
	a := &rowAppender{appendSegment: appendSegment}
	a.writes.SetLimit(maxPendingChunkCount)
	return a
}

// appendChunk leaves its error to wait.
func (a *rowAppender) appendChunk(item segment.Segment) error {
	a.writes.Go(func() error {
		result := make(chan error, 1)
		a.appendSegment(item, func(err error) { result <- err })
		return <-result
	})
	return nil
}

func (a *rowAppender) wait() error { return a.writes.Wait() }
