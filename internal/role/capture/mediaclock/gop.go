package mediaclock

// gopTracker counts the received frames of each GOP. An encoder's GOP has a fixed length, so a discard shortens it, and
// a pause or a lower frame rate does not.
type gopTracker struct {
	frameCount       int  // since the latest keyframe, inclusive; zero before the first
	expectedLength   int  // of the latest GOP without a loss, or zero
	hasLoss, hasStep bool // in the current GOP
	// leadingCount is the number of frames that directly follow the latest IDR picture and are shown before it, while
	// isAfterIDR. maxLeadingCount is the largest such number.
	leadingCount, maxLeadingCount int
	isAfterIDR                    bool
}

// isComplete reports whether the current GOP is known to have all its frames.
func (g *gopTracker) isComplete() bool {
	return g.expectedLength > 0 && g.frameCount == g.expectedLength
}

// addFrame takes the frame's advance from the latest presentation time.
func (g *gopTracker) addFrame(position Position, advanceTicks int64) {
	if g.isAfterIDR && advanceTicks < 0 {
		g.leadingCount++
		g.maxLeadingCount = max(g.maxLeadingCount, g.leadingCount)
	} else {
		g.isAfterIDR, g.leadingCount = position.sample.IsIDR, 0
	}
	g.hasLoss = g.hasLoss || position.LossBefore || position.sample.FramesMissing
	g.hasStep = g.hasStep || position.isAfterStep
	switch {
	case position.sample.Keyframe:
		if !g.hasLoss {
			g.expectedLength = g.frameCount
		}
		g.frameCount, g.hasLoss, g.hasStep = 1, false, false
	case g.frameCount > 0:
		g.frameCount++
	}
}
