package control

import (
	"cmp"
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/control/placement"
)

// holdIndex sums the holds and losses of all cameras.
type holdIndex struct {
	holdCount, holdReasonBytes int
	// heldBytes is the space that admission reserves for holds.
	heldBytes float64
	// pendingHoldCameras has the IDs of the cameras with a pending hold, and lossCameras those with an
	// unacknowledged loss.
	pendingHoldCameras, lossCameras map[string]bool
}

// indexHolds updates the totals and the sets of cameras in holdIndex.
func (s *stateStore) indexHolds(previous, next *cluster.Camera) {
	state := &s.holdIndex
	state.holdCount += len(next.Holds) - len(previous.Holds)
	state.holdReasonBytes += sumReasonBytes(next.Holds) - sumReasonBytes(previous.Holds)
	state.heldBytes = max(state.heldBytes+estimateHeldBytes(next)-estimateHeldBytes(previous), 0)
	delete(state.pendingHoldCameras, next.ID)
	delete(state.lossCameras, next.ID)
	if slices.ContainsFunc(next.Holds, func(hold cluster.Hold) bool { return hold.IsPending }) {
		state.pendingHoldCameras[next.ID] = true
	}
	if slices.ContainsFunc(next.Losses, isUnacknowledged) {
		state.lossCameras[next.ID] = true
	}
}

func sumReasonBytes(holds []cluster.Hold) (sum int) {
	for index := range holds {
		sum += len(holds[index].Reason)
	}
	return sum
}

// estimateHeldBytes returns the size of all copies of a camera's held intervals at its declared bitrate. It omits
// the time in which the camera was not admitted and the video that was deleted before it was held.
func estimateHeldBytes(camera *cluster.Camera) float64 {
	var seconds float64
	for _, interval := range camera.ListHeldIntervals(holdMargin) {
		end := min(interval.End, cmp.Or(camera.RemovedAt, clock.MaxTime))
		seconds += max(end.Sub(max(interval.Start, camera.AdmittedAt)), 0).Seconds()
	}
	copyCount := float64(cluster.WriteCopyCount)
	if seconds > 0 && camera.HasCodedEpoch() {
		copyCount = cluster.HeldCopyCount
	}
	return copyCount * seconds *
		placement.GetDemand(&camera.Spec).GetStoredBytesPerSecond(placement.DefaultSegmentDuration)
}
