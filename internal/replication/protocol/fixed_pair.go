package protocol

// This file is the alternative to writing to any two members: each epoch uses one pair, and leaving
// a slow or failed node takes a new epoch and a seal. Detection and probing are unchanged.

func (m *member) isHealthy() bool {
	return !m.link.isGraylisted && (m.link.isReachable() || m.link.generation == 0)
}

func (w *Writer) selectFixedPair() {
	if !w.sender.config.FixedPairs {
		return
	}
	selectedCount := 0
	for index, m := range w.members {
		isRequired := len(w.members)-index <= CopyCount-selectedCount
		if m.isSpare = selectedCount == CopyCount || !m.isHealthy() && !isRequired; !m.isSpare {
			selectedCount++
		}
	}
}

func (w *Writer) isPairChangeDue() bool {
	hasUnhealthyMember, hasHealthySpare := false, false
	for _, m := range w.members {
		hasUnhealthyMember = hasUnhealthyMember || !m.isSpare && !m.isHealthy()
		hasHealthySpare = hasHealthySpare || m.isSpare && m.isHealthy()
	}
	return hasUnhealthyMember && hasHealthySpare && !w.options.Import
}
