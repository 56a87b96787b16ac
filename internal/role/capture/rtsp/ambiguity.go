package rtsp

import (
	"cmp"

	"github.com/faircam/faircam/internal/cluster"
)

// ambiguity is a property of a frame that only later frames can establish. A recording holds its frames meanwhile. If
// the session ends or the held frames reach their limit first, the frame is delivered without the property, except that
// a suspected discard gets frameCadence.getDefaultVerdict.
type ambiguity uint8

const (
	unambiguous ambiguity = iota
	// mayFollowDiscard is an inter frame after a jump in time that its slice header cannot explain.
	mayFollowDiscard
	// mayLowerRate is a keyframe after a jump in time that may be the first interval of a lower frame rate.
	mayLowerRate
	// mayHaveLeadingFrames is an IDR picture after a jump in time that its leading pictures may fill.
	mayHaveLeadingFrames
)

// verdict is what the frames so far say about an ambiguity.
type verdict uint8

const (
	refuted verdict = iota
	undecided
	confirmed
)

func getVerdict(isConfirmed bool) verdict {
	if isConfirmed {
		return confirmed
	}
	return refuted
}

// findAmbiguity takes the latest frame.
func (p *pipeline) findAmbiguity(latest *pendingFrame) ambiguity {
	switch {
	case !p.isRecording || latest.brokenBy != "":
		return unambiguous
	case p.parameters.discards.suspicion.isNew:
		return mayFollowDiscard
	case p.parameters.refresh.isCandidate:
		return unambiguous
	case latest.position.MayLowerRate:
		return mayLowerRate
	case latest.position.RequiredLeadingCount > 0:
		return mayHaveLeadingFrames
	default:
		return unambiguous
	}
}

// resolveAmbiguity corrects the ambiguous held frame, if the latest frame decides about it.
func (p *pipeline) resolveAmbiguity(latest *pendingFrame) {
	if p.ambiguity == unambiguous {
		return
	}
	var result verdict
	switch held := &p.held[p.ambiguousIndex]; p.ambiguity {
	case mayFollowDiscard:
		result = p.parameters.discards.suspicion.verdict
		p.applyDiscardVerdict(result)
	case mayHaveLeadingFrames:
		if latest.position.IsLeading && latest.brokenBy == "" {
			held.position.RequiredLeadingCount--
			if held.position.LossBefore = held.position.RequiredLeadingCount > 0; held.position.LossBefore {
				result = undecided
			}
		}
	default:
		held.position.LossBefore = !latest.position.ConfirmsLowerRate || latest.brokenBy != ""
	}
	if result != undecided {
		p.ambiguity = unambiguous
	}
}

// resolveCycleCandidate makes the held candidate a keyframe, if the latest frame confirms its cycle.
func (p *pipeline) resolveCycleCandidate() {
	if result := p.parameters.refresh.firstFrameVerdict; p.hasCandidate && result != undecided {
		p.held[p.candidateIndex].frame.Keyframe, p.hasCandidate = result == confirmed, false
	}
}

func (p *pipeline) isAmbiguous() bool { return p.ambiguity != unambiguous || p.hasCandidate }

func (p *pipeline) applyDiscardVerdict(result verdict) {
	if held := &p.held[p.ambiguousIndex]; result == confirmed {
		held.brokenBy = cmp.Or(held.brokenBy, cluster.CauseCameraStalled)
	}
}
