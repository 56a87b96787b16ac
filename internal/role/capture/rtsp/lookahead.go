package rtsp

// A keyframe after a jump in time follows a gap, because a camera that discards frames resumes at one. In two cases the
// next frames can show that nothing is missing, so a recording buffers that keyframe until they arrive. No frame is lost
// either way.
type lookahead uint8

const (
	noLookahead lookahead = iota
	// awaitsLowerRate is for a jump that may be the first interval of a lower frame rate.
	awaitsLowerRate
	// awaitsLeadingFrames is for a jump before an IDR picture that its leading pictures may fill.
	awaitsLeadingFrames
)

// startLookahead takes the latest frame, before it is buffered.
func (p *pipeline) startLookahead(latest *pendingFrame) {
	switch {
	case p.lookahead != noLookahead || !p.isRecording || latest.brokenBy != "":
	case latest.position.MayLowerRate:
		p.lookahead, p.lookaheadIndex = awaitsLowerRate, len(p.buffered)
	case latest.position.RequiredLeadingCount > 0:
		p.lookahead, p.lookaheadIndex = awaitsLeadingFrames, len(p.buffered)
	}
}

// resolveLookahead corrects the buffered keyframe, if the latest frame decides about it.
func (p *pipeline) resolveLookahead(latest *pendingFrame) {
	if p.lookahead == noLookahead {
		return
	}
	switch keyframe := &p.buffered[p.lookaheadIndex].position; {
	case p.lookahead == awaitsLowerRate:
		keyframe.LossBefore = !latest.position.ConfirmsLowerRate || latest.brokenBy != ""
	case latest.position.IsLeading && latest.brokenBy == "":
		keyframe.RequiredLeadingCount--
		if keyframe.LossBefore = keyframe.RequiredLeadingCount > 0; keyframe.LossBefore {
			return
		}
	}
	p.lookahead = noLookahead
}
