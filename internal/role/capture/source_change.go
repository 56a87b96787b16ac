package capture

import "github.com/faircam/faircam/internal/cluster"

// discardFormerSource settles the segments that a node received after a removal or a change of the URL because it had
// not learned of that. It reports whether there were any.
func (b *backlog) discardFormerSource(camera *cluster.Camera) (hasDiscarded bool) {
	b.setState(stateSettled, func(entry *backlogSegment) bool {
		isFormer := (entry.state == statePending || entry.state == stateOffered) &&
			camera.IsFormerSource(entry.sourceStart, entry.Start)
		hasDiscarded = hasDiscarded || isFormer
		return isFormer
	})
	return hasDiscarded
}
