package segment

import (
	"cmp"
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
)

// Run summarizes the segments First to Last, inclusive, of one epoch. Each of them starts exactly
// where the previous one ends, so [Start, End) has no missing frame.
type Run struct {
	Epoch uint32     `cbor:"Epoch"`
	First uint64     `cbor:"First"`
	Last  uint64     `cbor:"Last"`
	Start clock.Time `cbor:"Start"`
	End   clock.Time `cbor:"End"`
	// IsUnverified is that of each of their headers.
	IsUnverified bool `cbor:"IsUnverified,omitempty"`
}

// Run returns the run that consists of this one segment.
func (h Header) Run() Run {
	return Run{Epoch: h.Epoch, First: h.Sequence, Last: h.Sequence, Start: h.Start, End: h.End, IsUnverified: h.IsUnverified}
}

// Interval returns [Start, End).
func (r Run) Interval() clock.Interval { return clock.Interval{Start: r.Start, End: r.End} }

// MergeRuns returns the fewest runs that hold the same segments as runs, ordered by epoch and
// sequence. It reuses the storage of runs.
func MergeRuns(runs []Run) []Run {
	slices.SortFunc(runs, func(a, b Run) int {
		return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.First, b.First))
	})
	merged := runs[:0]
	for _, run := range runs {
		if len(merged) == 0 || !merged[len(merged)-1].continuesWith(run) {
			merged = append(merged, run)
		} else if last := &merged[len(merged)-1]; run.Last > last.Last {
			last.Last, last.End = run.Last, run.End
		}
	}
	return merged
}

func (r Run) continuesWith(next Run) bool {
	return r.Epoch == next.Epoch && (next.First <= r.Last ||
		next.First == r.Last+1 && next.Start == r.End && next.IsUnverified == r.IsUnverified)
}
