package capture

import (
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// listSourceChanges returns the times at which an admin ended the recording of the camera's source, in order.
func listSourceChanges(camera *cluster.Camera) []clock.Time {
	changes := []clock.Time{camera.RemovedAt, camera.MainURLChangedAt}
	for _, removal := range camera.Removals {
		changes = append(changes, removal.Start)
	}
	slices.Sort(changes)
	return changes
}

// getSourceStart returns heldSegment.sourceStart for a node that knows camera.
func getSourceStart(camera *cluster.Camera) clock.Time {
	return max(slices.Max(listSourceChanges(camera)), camera.AdmittedAt)
}

// discardFormerSource settles the segments that a node received after a removal or a change of the URL because it had
// not learned of that. They can show another site's device. It reports whether there were any.
func (b *backlog) discardFormerSource(camera *cluster.Camera) (hasDiscarded bool) {
	changes := listSourceChanges(camera)
	b.setState(stateSettled, func(held *heldSegment) bool {
		next, _ := slices.BinarySearch(changes, held.sourceStart+1)
		isFormer := held.sourceStart != 0 && next < len(changes) && held.Start >= changes[next] &&
			(held.state == statePending || held.state == stateOffered)
		hasDiscarded = hasDiscarded || isFormer
		return isFormer
	})
	return hasDiscarded
}
