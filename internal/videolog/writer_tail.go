package videolog

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
)

// LogTail reads the end of a log by the seals that its writer knows. It needs no listing, no watermark and no current
// view, so a join waits for neither a silent member nor control.
type LogTail struct {
	reader *Reader
	epochs []cluster.Epoch // that have a Seal with segments, by its End
}

// GetTail returns the log up to the writer's last acknowledged segment.
func (w *Writer) GetTail() LogTail {
	tail := LogTail{reader: w.sender.reader}
	var known []cluster.Epoch
	w.sender.runCore(func() { known = w.core.ListKnownEpochs() })
	viewed, _ := w.sender.control.GetCamera(w.camera)
	for _, epoch := range known {
		if later, _ := viewed.GetEpoch(epoch.Number); !later.IsFinal() {
			tail.addEpoch(epoch)
		}
	}
	for _, epoch := range viewed.Epochs {
		if epoch.IsFinal() {
			tail.addEpoch(epoch)
		}
	}
	slices.SortFunc(tail.epochs, func(a, b cluster.Epoch) int { return cmp.Compare(a.Seal.End, b.Seal.End) })
	return tail
}

func (t *LogTail) addEpoch(epoch cluster.Epoch) {
	if epoch.Seal != nil && epoch.Seal.LastSequence > 0 {
		t.epochs = append(t.epochs, epoch)
	}
}

// ListSpans returns one Run for each epoch, ordered by End. It can contain gaps, and its Start can be zero.
func (t LogTail) ListSpans() []segment.Run {
	spans := make([]segment.Run, len(t.epochs))
	for index, epoch := range t.epochs {
		spans[index] = segment.Run{
			Epoch: epoch.Number, First: 1, Last: epoch.Seal.LastSequence, Start: epoch.Seal.Start, End: epoch.Seal.End,
		}
	}
	return spans
}

// ReadSegment is Reader.ReadSegment for a segment of ListSpans.
func (t LogTail) ReadSegment(ctx context.Context, camera string, number uint32, sequence uint64) (segment.Segment, error) {
	index := slices.IndexFunc(t.epochs, func(epoch cluster.Epoch) bool { return epoch.Number == number })
	if index < 0 {
		return segment.Segment{}, fmt.Errorf("epoch %d of camera %q: %w", number, camera, ErrNotFound)
	}
	epoch, id := t.epochs[index], segment.Header{Camera: camera, Epoch: number, Sequence: sequence, End: clock.MaxTime}
	sources := t.reader.orderSources(SegmentInfo{Header: id}, visibleEpoch{epoch: epoch})
	return t.reader.readFromNodes(ctx, id, epoch.Format, sources, t.reader.hedgeBudget)
}
