package protocol

import (
	"cmp"
	"context"
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media/segment"
)

// ReadMode says whether a request may use parity. The values are part of the wire format, since cluster.FormatVersion3.
type ReadMode uint8

// Values of ReadMode. Zero uses only whole copies.
const (
	// ReadDecoded costs a list a manifest for each window, and a read the other shards of the segment's stripe.
	ReadDecoded ReadMode = iota + 1
	// ReadForRepair reads a whole copy with the repair share of the disk.
	ReadForRepair
)

// CodedStore has the acknowledged segments that a record node can decode from its parity rows. A segment is in it before
// its copy leaves the Store.
type CodedStore interface {
	// ListRuns and ListHeaders are those of Store.
	ListRuns(camera string, epoch uint32, interval clock.Interval, limit int) []segment.Run
	ListHeaders(ctx context.Context, camera string, epoch uint32, interval clock.Interval, limit int) ([]segment.Header, error)
	// GetWatermark returns the prefix that ends with the epoch's last coded segment.
	GetWatermark(camera string, epoch uint32) Watermark
	// FindRun returns a run that contains a segment.
	FindRun(camera string, epoch uint32, sequence uint64) (segment.Run, bool)
	// Read is Store.Read under a mode other than zero.
	Read(ctx context.Context, mode ReadMode, camera string, epoch uint32, sequence uint64) (segment.Segment, error)
}

// addCodedSegments completes the answer to KindList. It follows the reads of the copies, so it misses no dropped one.
func (r *Replica) addCodedSegments(ctx context.Context, request Request, runLimit int, response *Response) (err error) {
	runs := r.config.Coded.ListRuns(request.Camera, request.Epoch, request.Interval, runLimit+1)
	if len(runs) > runLimit && runs[runLimit].Start < request.Interval.End {
		request.Interval.End, response.ListedUntil = runs[runLimit].Start, runs[runLimit].Start
	}
	if response.CodedRuns = runs; request.Mode != ReadDecoded || request.Limit == 0 {
		return nil
	}
	limit := min(request.Limit, MaxListedHeaders)
	coded, err := r.config.Coded.ListHeaders(ctx, request.Camera, request.Epoch, request.Interval, limit)
	copyCount := 0
	for len(coded)+len(response.Headers)-copyCount > 0 && copyCount+len(response.CodedHeaders) < limit {
		if len(coded) > 0 && (copyCount == len(response.Headers) || coded[0].Sequence < response.Headers[copyCount].Sequence) {
			response.CodedHeaders, coded = append(response.CodedHeaders, coded[0]), coded[1:]
			continue
		}
		if len(coded) > 0 && coded[0].Sequence == response.Headers[copyCount].Sequence {
			coded = coded[1:]
		}
		copyCount++
	}
	response.Headers = response.Headers[:copyCount]
	return err
}

// addCodedResponse merges the coded part of a member's answer. A listing of segments counts a coded run only with its headers.
func (l *Listing) addCodedResponse(node string, response Response) {
	if len(response.CodedRuns) == 0 {
		return
	}
	l.codedRuns = append(l.codedRuns, nodeRuns{node, response.CodedRuns})
	if l.request.Limit == 0 || l.request.Mode == ReadDecoded {
		l.addRuns(response.CodedRuns)
		l.addHeaders("", response.CodedHeaders)
	}
}

// nodeRuns is the Response.CodedRuns of a member.
type nodeRuns struct {
	node string
	runs []segment.Run
}

// listParityNodes returns the members that can decode a segment and have no copy of it.
func (l *Listing) listParityNodes(info *SegmentInfo) (nodes []string) {
	for _, coded := range l.codedRuns {
		index, _ := slices.BinarySearchFunc(coded.runs, info.Sequence, func(run segment.Run, sequence uint64) int {
			return cmp.Compare(run.Last, sequence)
		})
		if index < len(coded.runs) && coded.runs[index].First <= info.Sequence && !slices.Contains(info.Nodes, coded.node) {
			nodes = append(nodes, coded.node)
		}
	}
	return nodes
}

// lacksLocations reports whether neither a write quorum of copies nor parity is known for a segment.
func (l *Listing) lacksLocations(info SegmentInfo) bool {
	return !l.epoch.HasWriteQuorum(info.Nodes) && len(l.listParityNodes(&info)) == 0
}

// NeedsDecodedList reports whether the request must be repeated with ReadDecoded, because parity has segments of which no
// answer has a copy.
func (l *Listing) NeedsDecodedList() bool {
	if len(l.codedRuns) == 0 || l.request.Limit == 0 || l.request.Mode == ReadDecoded {
		return false
	}
	withCoded := *l
	withCoded.runs = slices.Clone(l.runs)
	for _, coded := range l.codedRuns {
		withCoded.addRuns(coded.runs)
	}
	return !slices.Equal(withCoded.ListMissing(), l.ListMissing())
}
