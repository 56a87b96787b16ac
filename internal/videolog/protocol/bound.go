package protocol

import (
	"slices"

	"github.com/faircam/faircam/internal/cluster"
)

// BoundQuery finds the prefix of an unsealed epoch that a reader shows.
//
// A segment is acknowledged or shown only after a quorum of members knows a watermark that includes
// it. Answers that intersect every such quorum therefore reveal it, without the owner or a seal.
type BoundQuery struct {
	camera       string
	epoch        cluster.Epoch
	presentCount int
	tails        []tail // the latest answer of each member

	// visible is known to a quorum. committed is the highest watermark in any answer, and stops
	// advancing once isComplete: it then includes all that was acknowledged or shown before the query.
	visible, committed Watermark
	isComplete         bool
	isFenced           bool
}

// NewBoundQuery starts a query. presentCount is the number of members that have not been removed,
// and visible is the bound from an earlier query, or zero.
func NewBoundQuery(camera string, epoch cluster.Epoch, presentCount int, visible Watermark) *BoundQuery {
	return &BoundQuery{camera: camera, epoch: epoch, presentCount: presentCount, visible: visible, committed: visible}
}

// AddOwnerResponse merges the owner's answer to KindGetWatermark. It precedes AddTail.
func (q *BoundQuery) AddOwnerResponse(response Response) {
	q.visible = q.visible.Merge(response.Watermark)
	q.committed = q.visible.Merge(response.Committed)
	q.isComplete = response.Status == StatusOK || response.IsFinal
	q.isFenced = response.Status == StatusFenced && !response.IsFinal
}

// BuildTailRequest returns the request for the members, which also gives them the highest known
// watermark. A second round thereby makes visible what only one member knew in the first.
func (q *BoundQuery) BuildTailRequest() Request {
	return Request{Kind: KindGetTail, Camera: q.camera, Epoch: q.epoch.Number, Watermark: q.committed}
}

// AddTail merges a member's answer to BuildTailRequest.
func (q *BoundQuery) AddTail(node string, response Response) {
	if response.Status != StatusOK {
		return
	}
	response.Watermark = response.Watermark.Merge(response.Committed)
	q.tails = append(slices.DeleteFunc(q.tails, func(t tail) bool { return t.node == node }),
		tail{node: node, Response: response})
	q.isFenced = q.isFenced || response.Fenced
	responses := listResponses(q.tails)
	if !q.isComplete {
		q.committed = MergeWatermarks(q.committed, responses)
		q.isComplete = q.committed.Sequence >= findHighestWatermark(responses) && q.excludesNextSegment()
	}
	q.extendVisible()
}

// isQuorum reports whether a reader may show a watermark that members know. One member suffices in a
// nodeset of two, whose members both hold every committed segment.
func (q *BoundQuery) isQuorum(members []string) bool {
	return q.epoch.HasWriteQuorum(members) || len(q.epoch.Nodeset) <= cluster.WriteCopyCount && len(members) > 0
}

// excludesNextSegment reports whether the tails prove that the segment after committed was neither
// acknowledged nor shown before the query.
func (q *BoundQuery) excludesNextSegment() bool {
	var reconciled []string
	for _, t := range q.tails {
		if t.Reconciled {
			reconciled = append(reconciled, t.node)
		}
	}
	_, isFound, nonHolders := locateSegment(q.tails, q.committed.Sequence+1)
	return !q.isQuorum(q.epoch.ListOtherMembers(reconciled)) ||
		!q.epoch.HasWriteQuorum(q.epoch.ListOtherMembers(nonHolders)) ||
		!isFound && len(q.tails) >= q.presentCount
}

// extendVisible advances to committed if a quorum knows it, and to the watermarks in the listed
// headers, which the writer had acknowledged.
func (q *BoundQuery) extendVisible() {
	var informed []string
	acknowledged := findStoredWatermark(q.tails)
	for _, t := range q.tails {
		if t.Watermark.Sequence >= q.committed.Sequence {
			informed = append(informed, t.node)
		}
	}
	if header, isFound, _ := locateSegment(q.tails, acknowledged); isFound {
		q.visible = q.visible.Merge(Watermark{Start: q.committed.Start}.extendTo(header))
	}
	if q.isQuorum(informed) || acknowledged >= q.committed.Sequence {
		q.visible = q.visible.Merge(q.committed)
	}
}

// GetBound returns a prefix that every final seal includes. isExact means that it includes every
// segment that was acknowledged, or shown without a seal, before the query started.
func (q *BoundQuery) GetBound() (bound Watermark, isExact bool) {
	return q.visible, q.isComplete && !q.NeedsWriteBack()
}

// NeedsWriteBack reports whether too few members know the highest watermark.
func (q *BoundQuery) NeedsWriteBack() bool { return q.visible.Sequence < q.committed.Sequence }

// IsFenced reports whether an answer shows that the epoch may have a seal and a successor.
func (q *BoundQuery) IsFenced() bool { return q.isFenced }
