package protocol

import (
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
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

func listResponses(tails []tail) []Response {
	responses := make([]Response, len(tails))
	for index, t := range tails {
		responses[index] = t.Response
	}
	return responses
}

// MergeWatermarks returns the longest prefix that answers to KindGetTail prove to be committed
// and whose End they know.
func MergeWatermarks(known Watermark, responses []Response) Watermark {
	acknowledged := findHighestWatermark(responses)
	for _, response := range responses {
		if response.Watermark.End != 0 {
			known = known.Merge(response.Watermark)
		}
		for _, header := range response.Headers {
			if header.Sequence <= acknowledged {
				known = known.Merge(Watermark{}.extendTo(header))
			}
		}
	}
	return known
}

func findHighestWatermark(responses []Response) (sequence uint64) {
	for _, response := range responses {
		sequence = max(sequence, response.Watermark.Sequence)
	}
	return sequence
}

// findStoredWatermark returns the highest watermark in the listed headers.
func findStoredWatermark(tails []tail) (sequence uint64) {
	for _, t := range tails {
		for _, header := range t.Headers {
			sequence = max(sequence, header.Watermark)
		}
	}
	return sequence
}

// findAcknowledgedPrefix is MergeWatermarks for a seal, which must also include segments whose copies
// have all expired or been lost. The Start of the next listed segment then stands in for the End.
func findAcknowledgedPrefix(known Watermark, tails []tail, haveAllAnswered bool) Watermark {
	responses := listResponses(tails)
	prefix, acknowledged := MergeWatermarks(known, responses), findHighestWatermark(responses)
	if prefix.Sequence >= acknowledged || !haveAllAnswered {
		return prefix
	}
	for _, response := range responses {
		for _, header := range response.Headers {
			if header.Sequence > acknowledged && (prefix.Sequence < acknowledged || header.Start < prefix.End) {
				prefix.Sequence, prefix.End = acknowledged, header.Start
			}
		}
	}
	return prefix
}

type sealDecision struct {
	seal cluster.Seal
	// tailStart is the first sequence that gets two copies on the answering members, so that the successor can announce it.
	tailStart uint64
	// committedSequence is the last one that has had a write quorum. The seal waits only for the copies of later ones.
	committedSequence uint64
}

// decideSeal returns the seal that includes every segment that the epoch's writer can have
// acknowledged, given the tails of a quorum of fenced members. The seal is provisional when such a
// segment may exist only on a member that has not answered.
func decideSeal(epoch cluster.Epoch, tails []tail, haveAllAnswered bool, now clock.Time) sealDecision {
	known, endLimit := Watermark{}, clock.MaxTime
	if epoch.Seal != nil {
		known, endLimit = GetSealWatermark(*epoch.Seal), epoch.Seal.ExtendableUntil
	}
	watermark := findAcknowledgedPrefix(known, tails, haveAllAnswered)
	if watermark.End > endLimit {
		watermark = known // the next epoch already holds that time; only a clock fault leads here
	}
	decision := sealDecision{tailStart: watermark.Sequence + 1, committedSequence: watermark.Sequence}
	if slices.ContainsFunc(tails, func(t tail) bool { return len(t.Headers) > 0 }) {
		decision.tailStart = min(watermark.Sequence, max(known.Sequence, findStoredWatermark(tails))) + 1
	}
	for {
		header, isFound, nonHolders := locateSegment(tails, watermark.Sequence+1)
		isUnacknowledged := !epoch.HasWriteQuorum(epoch.ListOtherMembers(nonHolders)) || isFound && header.End > endLimit
		if isFound && !isUnacknowledged {
			watermark = watermark.extendTo(header)
			continue
		}
		decision.seal = watermark.toSeal()
		if !isUnacknowledged && !haveAllAnswered {
			decision.seal.ExtendableUntil = max(watermark.End, computeEndLimit(epoch, tails, now), 1)
		} else if !isUnacknowledged {
			decision.seal.IsTailLost = epoch.HasWriteQuorum(epoch.ListOtherMembers(listNodes(tails)))
		}
		return decision
	}
}

// locateSegment returns the header of a segment, and the members that prove that they never held it.
func locateSegment(tails []tail, sequence uint64) (header segment.Header, isFound bool, nonHolders []string) {
	for _, t := range tails {
		if candidate, found := t.findHeader(sequence); found {
			header, isFound = candidate, true
		} else if t.Reconciled {
			nonHolders = append(nonHolders, t.node)
		}
	}
	return header, isFound, nonHolders
}

// computeEndLimit returns a time that no acknowledged segment ends after. Each has had a copy on
// one of the members, which lists it or a later one, or has lost it before it restarted.
func computeEndLimit(epoch cluster.Epoch, tails []tail, now clock.Time) (bound clock.Time) {
	if epoch.HasWriteQuorum(epoch.ListOtherMembers(listNodes(tails))) {
		return now // a member has been removed
	}
	for _, t := range tails {
		if !t.Reconciled {
			bound = max(bound, t.startedAt)
		}
		bound = max(bound, t.Watermark.End)
		for _, header := range t.Headers {
			bound = max(bound, header.End)
		}
	}
	return bound
}
