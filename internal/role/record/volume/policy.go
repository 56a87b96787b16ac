package volume

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// Policy is what control has committed about deletion. The store deletes nothing by its own clock.
type Policy struct {
	// ExpiryTime is the capture time at or before which unheld video has expired.
	ExpiryTime clock.Time
	// Retention bounds the age of an open volume. With zero, expired video stays until its space is needed.
	Retention time.Duration
	// CameraExpiries has the cameras to which ExpiryTime or Retention does not apply.
	CameraExpiries map[string]CameraExpiry
	// Holds lists, by camera, the intervals whose segments are never deleted. See ExtendToKeyframe.
	Holds map[string][]clock.Interval
	// Weights has each camera's share of a backlogged disk, which is its declared bitrate in Mbit/s.
	Weights map[string]int
	// BytesPerSecond has each camera's declared bitrate. A camera without one has no budget.
	BytesPerSecond map[string]float64
	// FormerRates has, by camera, the earlier bitrates, oldest first.
	FormerRates map[string][]FormerRate
	// OverBudgetCameras has those with cluster.Camera.IsOverBudget.
	OverBudgetCameras map[string]bool
	// UnexpiredEpochs lists, by camera, the epochs that may have video after its expiry time.
	UnexpiredEpochs map[string][]uint32
	// JournalWindows has, by camera and epoch, the cluster.ParityGroup.Window of the epochs that this node encodes.
	JournalWindows map[string]map[uint32]time.Duration
	// Record is written to every disk, and returned by GetRecoveredRecord after a restart.
	Record Record
}

// holdSet is one version of Policy.Holds. Its address identifies that version.
type holdSet struct{ byCamera map[string][]clock.Interval }

// GetHoldBounds returns the widest interval that ExtendToKeyframe can return for a hold.
func GetHoldBounds(hold clock.Interval) clock.Interval {
	return clock.Interval{Start: hold.Start.Add(-cluster.MaxKeyframeDistance), End: hold.End}
}

// maxDelayedFrameCount is the reorder depth that a hold allows for at low frame rates. Headers have no frame rate, but a
// segment lasts at least one frame.
const maxDelayedFrameCount = 4

// ExtendToKeyframe returns what a hold keeps of an epoch: its first frame needs the video from the last keyframe
// that is shown by then. When this node has no such keyframe, it keeps the preceding minute.
func (s *Store) ExtendToKeyframe(ctx context.Context, camera string, epoch uint32, hold clock.Interval) (clock.Interval,
	error) {
	extended := GetHoldBounds(hold)
	headers, err := s.ListHeaders(ctx, camera, epoch, 0, clock.Interval{Start: extended.Start, End: hold.Start + 1},
		math.MaxInt)
	for _, header := range headers {
		delay := max(maxPresentationDelay, maxDelayedFrameCount*header.End.Sub(header.Start))
		if header.FirstKeyframe <= hold.Start.Add(-delay) {
			extended.Start = max(extended.Start, header.FirstKeyframe)
		}
	}
	return extended, err
}

// SetPolicy applies a policy that has just been received from control, and which the caller must not modify
// afterwards. Its ExpiryTime covers only the volumes that are closed now, so it never deletes later video whose
// times are wrong. Nothing is deleted before the first policy. Once it returns, no held segment is deleted.
func (s *Store) SetPolicy(policy Policy) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, d := range s.disks {
		d.expiryCounterLimit = d.volumeCounter + 1
		for _, v := range d.volumes {
			if v.state == volumeOpen {
				d.expiryCounterLimit = min(d.expiryCounterLimit, v.getCounter())
			} else {
				v.wasClosedAtPolicy = true
			}
		}
	}
	s.dropUnusedWatermarks(&policy)
	s.applyPolicy(&policy)
}

// RestorePolicy is SetPolicy for a policy that was not just received. Its ExpiryTime covers no further volumes.
func (s *Store) RestorePolicy(policy Policy) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.applyPolicy(&policy)
}

func (s *Store) applyPolicy(policy *Policy) {
	if s.holds == nil || !maps.EqualFunc(s.holds.byCamera, policy.Holds, slices.Equal) {
		s.holds = &holdSet{policy.Holds}
	}
	s.applyRaises(policy)
	s.updateExpiries(policy)
	s.policy = policy
	for camera, eviction := range s.evictions {
		eviction.Start = max(eviction.Start, policy.getExpiry(camera).time)
		s.evictions[camera] = eviction
	}
	for _, d := range s.disks {
		d.countExpiredBytes()
		d.reclaimSignal.notify()
		d.recordSignal.notify()
	}
}
