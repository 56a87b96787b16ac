package coded

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/record/parity"
	"github.com/faircam/faircam/internal/videolog/protocol"
)

var allTime = clock.Interval{End: clock.MaxTime}

// listPieces returns the unexpired pieces that may be recoverable, of the windows that overlap interval and of the nearest
// ones with a piece outside it.
func (x *Index) listPieces(camera string, epoch uint32, interval clock.Interval) (selected []indexedPiece) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	pieces := x.pieces[parity.EpochID{Camera: camera, Epoch: epoch}]
	if len(pieces) == 0 {
		return nil
	}
	first, end := seekWindow(pieces, interval.Start), seekWindow(pieces, interval.End)
	if first > 0 {
		first = seekWindow(pieces, pieces[first-1].stripe.Stripe.WindowEnd)
	}
	for range 2 { // The window with the end of interval, and the next.
		if end < len(pieces) {
			end = seekWindow(pieces, pieces[end].stripe.Stripe.WindowEnd+1)
		}
	}
	expiryTime := x.store.GetExpiryTime(camera)
	for _, piece := range pieces[first:end] {
		if piece.End > expiryTime && !piece.stripe.GetVerdict().IsUnrecoverable {
			selected = append(selected, piece)
		}
	}
	return selected
}

// ListRuns implements protocol.CodedStore.
func (x *Index) ListRuns(camera string, epoch uint32, interval clock.Interval, limit int) (runs []segment.Run) {
	for _, piece := range x.listPieces(camera, epoch, interval) {
		runs = append(runs, piece.GetRun())
	}
	runs = segment.MergeRuns(runs)
	for len(runs) > 1 && runs[1].End <= interval.Start {
		runs = runs[1:]
	}
	for len(runs) > 1 && runs[len(runs)-2].Start >= interval.End {
		runs = runs[:len(runs)-1]
	}
	return runs[:min(len(runs), limit)]
}

// ListHeaders implements protocol.CodedStore.
func (x *Index) ListHeaders(ctx context.Context, camera string, epoch uint32, interval clock.Interval,
	limit int) (headers []segment.Header, _ error) {
	pieces := x.listPieces(camera, epoch, interval)
	slices.SortFunc(pieces, func(a, b indexedPiece) int { return cmp.Compare(a.First, b.First) })
	var nextSequence uint64
	for _, piece := range pieces {
		if len(headers) == limit || !piece.GetRun().Interval().Overlaps(interval) {
			continue
		}
		manifest, err := x.GetManifest(ctx, piece.stripe)
		if err != nil {
			return nil, err
		}
		for nextSequence = max(nextSequence, piece.First); nextSequence <= piece.Last && len(headers) < limit; nextSequence++ {
			if entry := manifest.FindEntry(piece.EpochID, nextSequence); entry != nil && entry.Interval().Overlaps(interval) {
				headers = append(headers, entry.Header)
			}
		}
	}
	return headers, nil
}

// GetWatermark implements protocol.CodedStore. It includes segments that are expired or lost.
func (x *Index) GetWatermark(camera string, epoch uint32) (watermark protocol.Watermark) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if pieces := x.pieces[parity.EpochID{Camera: camera, Epoch: epoch}]; len(pieces) > 0 {
		for _, piece := range pieces[seekWindow(pieces, pieces[len(pieces)-1].stripe.Stripe.WindowEnd):] {
			watermark = watermark.Merge(protocol.Watermark{Sequence: piece.Last, End: piece.End})
		}
	}
	return watermark
}

// listPiecesWith returns those of listPieces that contain a segment.
func (x *Index) listPiecesWith(camera string, epoch uint32, sequence uint64) []indexedPiece {
	x.mutex.RLock()
	pieces := x.pieces[parity.EpochID{Camera: camera, Epoch: epoch}]
	// The pieces of one window are in no order, so the search ends in the segment's window or next to it.
	index := sort.Search(len(pieces), func(index int) bool { return pieces[index].Last >= sequence })
	var end clock.Time
	if len(pieces) > 0 {
		end = pieces[min(index, len(pieces)-1)].stripe.Stripe.WindowEnd
	}
	x.mutex.RUnlock()
	return slices.DeleteFunc(x.listPieces(camera, epoch, clock.Interval{Start: end, End: end}), func(piece indexedPiece) bool {
		return sequence < piece.First || sequence > piece.Last
	})
}

// FindRun implements protocol.CodedStore.
func (x *Index) FindRun(camera string, epoch uint32, sequence uint64) (segment.Run, bool) {
	if pieces := x.listPiecesWith(camera, epoch, sequence); len(pieces) > 0 {
		return pieces[0].GetRun(), true
	}
	return segment.Run{}, false
}

// HasPieces reports whether a stripe has a segment of an epoch.
func (x *Index) HasPieces(camera string, epoch uint32) bool {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return len(x.pieces[parity.EpochID{Camera: camera, Epoch: epoch}]) > 0
}

// ListRecoverableRuns returns the segments of ListRuns like volume.Inventory.Runs.
func (x *Index) ListRecoverableRuns(camera string, epoch uint32) []segment.Run {
	return joinSequences(x.listPieces(camera, epoch, allTime))
}

// ListExcusedRuns returns those of ListRecoverableRuns that need no second copy unless they are held.
func (x *Index) ListExcusedRuns(camera string, epoch uint32) []segment.Run {
	return joinSequences(slices.DeleteFunc(x.listPieces(camera, epoch, allTime), func(piece indexedPiece) bool { return !piece.isExcused() }))
}

func joinSequences(pieces []indexedPiece) (runs []segment.Run) {
	slices.SortFunc(pieces, func(a, b indexedPiece) int { return cmp.Compare(a.First, b.First) })
	for _, piece := range pieces {
		if last := len(runs) - 1; last < 0 || piece.First > runs[last].Last+1 {
			runs = append(runs, segment.Run{Epoch: piece.Epoch, First: piece.First, Last: piece.Last, Start: piece.Start, End: piece.End})
		} else if piece.Last > runs[last].Last {
			runs[last].Last, runs[last].End = piece.Last, piece.End
		}
	}
	return runs
}

// HasExcusingStripe reports whether a segment is among ListExcusedRuns through a stripe that satisfies a predicate.
func (x *Index) HasExcusingStripe(header segment.Header, isAccepted func(*Stripe) bool) bool {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	pieces := x.pieces[parity.EpochID{Camera: header.Camera, Epoch: header.Epoch}]
	pieces = pieces[seekWindow(pieces, header.End):]
	for _, piece := range pieces {
		if piece.stripe.Stripe.WindowEnd > pieces[0].stripe.Stripe.WindowEnd {
			break
		}
		if piece.First <= header.Sequence && header.Sequence <= piece.Last && piece.isExcused() && isAccepted(piece.stripe) {
			return true
		}
	}
	return false
}

func (p indexedPiece) isExcused() bool {
	verdict := p.stripe.GetVerdict()
	return !verdict.IsWithdrawn && !slices.Contains(verdict.OutlivingCameras, p.Camera)
}
