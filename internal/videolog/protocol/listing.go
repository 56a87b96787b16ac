package protocol

import (
	"cmp"
	"slices"
	"sort"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
)

// MissingRange is an interval whose acknowledged segments cannot be read. Cause is expired,
// disk_full, unavailable or data_lost. Start is zero when it is unknown.
type MissingRange struct {
	clock.Interval
	Cause cluster.GapCause
	// Message is the error with which a member answered, if that makes the range unavailable.
	Message string
}

// SegmentInfo is a listed segment with the locations of its copies.
type SegmentInfo struct {
	segment.Header
	// Nodes have a whole copy, and ParityNodes can decode the segment. Machines has those of both.
	Nodes, ParityNodes []string
	Machines           []string
}

// Listing merges the answers of an epoch's members to one KindList request. Every sequence up to
// the bound is known to exist, so the result is complete as soon as no sequence is missing,
// whichever members have not answered.
type Listing struct {
	// Retention is set before the first answer.
	Retention Retention

	request      Request
	epoch        cluster.Epoch
	bound        Watermark
	pendingCount int
	runs         []segment.Run
	codedRuns    []nodeRuns
	segments     []SegmentInfo
	lastDeletion LastDeletion
	refusal      string // of the first member that answered with an error
}

// NewListing returns an empty listing. bound is the epoch's seal, or a watermark that was obtained
// before the request was sent; its Start may be any lower bound.
func NewListing(request Request, epoch cluster.Epoch, bound Watermark, memberCount int) *Listing {
	return &Listing{request: request, epoch: epoch, bound: bound, pendingCount: memberCount}
}

// AddResponse merges the answer of one member. A failure says nothing about what the member holds.
func (l *Listing) AddResponse(node string, response Response) {
	if response.Status != StatusOK {
		l.refusal = cmp.Or(l.refusal, response.DescribeRefusal(node))
		return
	}
	if response.ListedUntil > l.request.Interval.Start {
		l.request.Interval.End = min(l.request.Interval.End, response.ListedUntil)
	}
	l.pendingCount--
	l.lastDeletion = l.lastDeletion.Merge(response.LastDeletion)
	l.addRuns(response.PackedRuns)
	l.addHeaders(node, response.Headers)
	l.addCodedResponse(node, response)
}

func (l *Listing) addRuns(runs []segment.Run) {
	if len(runs) == 0 || slices.Equal(runs, l.runs) {
		return
	}
	l.runs = slices.Grow(l.runs, len(runs))
	for _, run := range runs {
		if run.Last > l.bound.Sequence {
			run.Last, run.End = l.bound.Sequence, l.bound.End
		}
		if run.First <= run.Last {
			l.runs = append(l.runs, run)
		}
	}
	l.runs = segment.MergeRuns(l.runs)
}

// addHeaders takes an empty node for headers without a copy.
func (l *Listing) addHeaders(node string, headers []segment.Header) {
	knownCount := len(l.segments)
	for _, header := range headers {
		index, found := slices.BinarySearchFunc(l.segments[:knownCount], header.Sequence,
			func(info SegmentInfo, sequence uint64) int {
				return cmp.Compare(info.Sequence, sequence)
			})
		if !found && header.Sequence <= l.bound.Sequence {
			index, found = len(l.segments), true
			l.segments = append(l.segments, SegmentInfo{Header: header, Nodes: make([]string, 0, cluster.WriteCopyCount)})
		}
		if found && node != "" {
			l.segments[index].Nodes = append(l.segments[index].Nodes, node)
		}
	}
	slices.SortFunc(l.segments, func(a, b SegmentInfo) int { return cmp.Compare(a.Sequence, b.Sequence) })
	l.segments = slices.DeleteFunc(l.segments, func(info SegmentInfo) bool { return info.Start >= l.GetEnd() })
	l.segments = l.segments[:min(len(l.segments), l.request.Limit)]
}

// Progress says what further answers can add to a Listing.
type Progress int

// Values of Progress.
const (
	// MissingSegments means that a member that has not answered may hold more segments.
	MissingSegments Progress = iota
	// MissingCopies means that such a member may make a listing with ReadDecoded unnecessary.
	MissingCopies
	// MissingLocations means that every segment is listed, but not with a write quorum of copies.
	MissingLocations
	// MissingExpired means that only segments are missing that other members have already deleted.
	MissingExpired
	Complete
)

// GetProgress returns what further answers can add.
func (l *Listing) GetProgress() Progress {
	missing := l.ListMissing()
	switch {
	case l.pendingCount == 0:
		return Complete
	case len(missing) > 0 && l.NeedsDecodedList():
		return MissingCopies
	case len(missing) > 0 && cluster.GetRedundancy().CanLoseVideo(l.pendingCount),
		slices.ContainsFunc(missing, func(r MissingRange) bool { return r.Cause == cluster.CauseUnavailable }):
		return MissingSegments
	case slices.ContainsFunc(l.segments, l.lacksLocations):
		return MissingLocations
	case len(missing) > 0:
		return MissingExpired
	}
	return Complete
}

// GetEnd returns the end of the interval that the listing describes, which a truncated answer makes earlier than the
// requested one.
func (l *Listing) GetEnd() clock.Time { return l.request.Interval.End }

// GetOuterRuns returns the nearest known run on each side of the interval.
func (l *Listing) GetOuterRuns() (runs []segment.Run) {
	first := sort.Search(len(l.runs), func(index int) bool { return l.runs[index].End > l.request.Interval.Start })
	end := sort.Search(len(l.runs), func(index int) bool { return l.runs[index].Start >= l.GetEnd() })
	return slices.Concat(l.runs[max(first-1, 0):first], l.runs[end:min(end+1, len(l.runs))])
}

// ListRuns returns the runs that overlap the requested interval.
func (l *Listing) ListRuns() []segment.Run {
	return slices.DeleteFunc(slices.Clone(l.runs), func(run segment.Run) bool {
		return !run.Interval().Overlaps(l.request.Interval)
	})
}

// ListSegments returns the first Limit segments that overlap the requested interval.
func (l *Listing) ListSegments() []SegmentInfo {
	for index := 0; index < len(l.segments) && len(l.codedRuns) > 0; index++ {
		l.segments[index].ParityNodes = l.listParityNodes(&l.segments[index])
	}
	return l.segments
}

// ListMissing returns the parts of the requested interval that lie between listed sequences that
// are not consecutive.
func (l *Listing) ListMissing() []MissingRange {
	var missing []MissingRange
	previous := segment.Run{End: l.bound.Start}
	for index := range len(l.runs) + 1 {
		run := segment.Run{First: l.bound.Sequence + 1, Start: l.bound.End}
		if index < len(l.runs) {
			run = l.runs[index]
		}
		if run.First > previous.Last+1 {
			deletion, isCovered := l.lastDeletion, l.lastDeletion.Covers(l.request.Epoch, run.First-1, run.Start)
			if !isCovered {
				deletion = deletion.Merge(l.Retention.getCommittedDeletion(l.pendingCount))
			}
			deletedUntil := min(max(previous.End, deletion.Run.End), run.Start)
			cause := cluster.CauseUnavailable
			if l.pendingCount == 0 {
				cause = cluster.CauseDataLost
			}
			deleted, end := clock.Interval{Start: previous.End, End: deletedUntil}, run.Start
			// If deletion accounts for every missing sequence, the rest was never recorded.
			if isCovered {
				end = deletedUntil
			}
			start := deleted.Start
			for _, part := range clock.SubtractIntervals(deleted, l.Retention.ListRetained(l.pendingCount, deletion)) {
				missing = AppendMissing(missing, clock.Interval{Start: start, End: part.Start}, l.request.Interval, cause)
				missing, start = AppendMissing(missing, part, l.request.Interval, deletion.Cause), part.End
			}
			missing = AppendMissing(missing, clock.Interval{Start: start, End: end}, l.request.Interval, cause)
		}
		previous = run
	}
	for index := range missing {
		if missing[index].Cause == cluster.CauseUnavailable {
			missing[index].Message = l.refusal
		}
	}
	return missing
}

// AppendMissing appends the part of interval that lies within bounds, if any.
func AppendMissing(missing []MissingRange, interval, bounds clock.Interval, cause cluster.GapCause) []MissingRange {
	clipped := clock.Interval{Start: max(interval.Start, bounds.Start), End: min(interval.End, bounds.End)}
	if clipped.Start >= clipped.End {
		return missing
	}
	return append(missing, MissingRange{Interval: clipped, Cause: cause})
}

// Merge returns the later last deletion of two answers to one request, with the higher Sequence.
func (h LastDeletion) Merge(other LastDeletion) LastDeletion {
	if other.Run.End > h.Run.End {
		h.Run, h.Cause = other.Run, other.Cause
	}
	h.Sequence = max(h.Sequence, other.Sequence)
	return h
}

// Covers reports whether deletion has reached a segment that ends at or before end.
func (h LastDeletion) Covers(epoch uint32, sequence uint64, end clock.Time) bool {
	return h.Run.End != 0 && (h.Run.End >= end || h.Sequence >= sequence || h.Run.Epoch == epoch && h.Run.Last >= sequence)
}
