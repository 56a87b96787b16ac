package protocol

import (
	"slices"

	"github.com/faircam/faircam/internal/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/segment"
)

// tail is one member's answer to KindFence or KindGetTail.
type tail struct {
	node      string
	startedAt clock.Time // any copy that the member has lost was written before this time
	Response
}

func (t tail) findHeader(sequence uint64) (segment.Header, bool) {
	index := slices.IndexFunc(t.Headers, func(header segment.Header) bool { return header.Sequence == sequence })
	if index < 0 {
		return segment.Header{}, false
	}
	return t.Headers[index], true
}

func (t *tail) discardHeader(sequence uint64, now clock.Time) {
	t.Headers = slices.DeleteFunc(t.Headers, func(header segment.Header) bool { return header.Sequence == sequence })
	t.Reconciled, t.startedAt = false, now
}

func listNodes(tails []tail) []string {
	nodes := make([]string, len(tails))
	for index, t := range tails {
		nodes[index] = t.node
	}
	return nodes
}

// MergeWatermarks returns the longest prefix that answers to KindGetTail prove to be acknowledged.
// If no answer knows its End, the Start of the next listed segment stands in, and isExact is false.
func MergeWatermarks(known Watermark, responses []Response) (merged Watermark, isExact bool) {
	merged = known
	for _, response := range responses {
		merged = merged.Merge(response.Watermark)
	}
	nextStart := clock.MaxTime
	for _, response := range responses {
		for _, header := range response.Headers {
			if header.Sequence == merged.Sequence {
				merged = merged.extendTo(header)
			} else if header.Sequence > merged.Sequence {
				nextStart = min(nextStart, header.Start)
			}
		}
	}
	isExact = merged.Sequence == 0 || merged.End != 0
	if !isExact && nextStart != clock.MaxTime {
		merged.End = nextStart
	}
	return merged, isExact
}

type sealDecision struct {
	seal cluster.Seal
	// acknowledged is the sequence up to which the segments are known to have had two copies.
	acknowledged uint64
}

// decideSeal returns the seal that includes every segment that the epoch's writer can have
// acknowledged, given the tails of a quorum of fenced members. The seal is provisional when such a
// segment may exist only on the member that has not answered.
func decideSeal(epoch cluster.Epoch, tails []tail, haveAllAnswered bool, now clock.Time) sealDecision {
	known, endLimit := Watermark{}, clock.MaxTime
	if epoch.Seal != nil {
		known, endLimit = GetSealWatermark(*epoch.Seal), epoch.Seal.ExtendableUntil
	}
	responses := make([]Response, len(tails))
	for index, t := range tails {
		responses[index] = t.Response
	}
	watermark, _ := MergeWatermarks(known, responses)
	if watermark.End > endLimit {
		watermark = known // the next epoch already holds that time; only a clock fault leads here
	}
	decision := sealDecision{acknowledged: watermark.Sequence}
	for {
		header, isFound, absentCount := locateSegment(tails, watermark.Sequence+1)
		// With two copies, an acknowledged segment is absent from at most all but two members.
		isUnacknowledged := absentCount >= len(epoch.Nodeset)-1 || isFound && header.End > endLimit
		if isFound && !isUnacknowledged {
			watermark = watermark.extendTo(header)
			continue
		}
		decision.seal = watermark.toSeal()
		if !isUnacknowledged && !haveAllAnswered {
			decision.seal.ExtendableUntil = max(watermark.End, boundLostCopies(epoch, tails, now), 1)
		}
		return decision
	}
}

// locateSegment returns the header of a segment, and how many members prove that they never held it.
func locateSegment(tails []tail, sequence uint64) (header segment.Header, isFound bool, absentCount int) {
	for _, t := range tails {
		if candidate, found := t.findHeader(sequence); found {
			header, isFound = candidate, true
		} else if t.Reconciled {
			absentCount++
		}
	}
	return header, isFound, absentCount
}

// boundLostCopies returns a time after which no copy was written that a member may have lost.
func boundLostCopies(epoch cluster.Epoch, tails []tail, now clock.Time) (bound clock.Time) {
	if len(tails) < len(epoch.Nodeset)-1 {
		return now // a member has been removed
	}
	for _, t := range tails {
		if !t.Reconciled {
			bound = max(bound, t.startedAt)
		}
	}
	return bound
}
