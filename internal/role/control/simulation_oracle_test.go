package control

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
)

// keptSegmentCount is what a cluster without a retention must keep: admission allows about 250 segments with two
// copies, and fewer after the removal of a node, with holds, or with third copies.
const keptSegmentCount = 100

// provableStepLimit allows for a change that follows the step's audit.
const provableStepLimit = 1

type removalKind int

const (
	notRemoved removalKind = iota
	removedByExpiry
	removedByEviction
	removedWithDisk
)

type epochID struct {
	Camera string
	Epoch  uint32
}

// trackedSegment is the truth about an acknowledged segment.
type trackedSegment struct {
	segment.Header
	index    int
	trueTime clock.Time
	holders  map[*simulatedNode]bool
	holdIDs  []string // confirmed while it was stored
	// removal is that of its last copy. mustPage means that it was protected then.
	removal           removalKind
	mustPage          bool
	provableStepCount int
	// wasUnlocatable means that after a restore only nodes outside its nodeset had it, and they were unreachable.
	wasUnlocatable bool
	// isPastOwnRetention is set for the video of ownRetentionCameraID.
	isPastOwnRetention bool
}

// oracle knows what the admin intends, and checks the product against it.
type oracle struct {
	segments []*trackedSegment
	epochs   map[epochID][]*trackedSegment
	// The segments before expiredCount are past the intended retention.
	retention    time.Duration
	expiredCount int
	// With changesOwnRetention, ownRetentionCameraID follows ownRetention instead, unless that is zero.
	changesOwnRetention bool
	ownRetention        time.Duration
	// holds has the cameras of the holds that have not been released, by ID.
	holds             map[string]string
	confirmedHolds    map[string]bool
	listedLossCount   int
	heldIntervals     []clock.Interval // of every hold so far
	hasLostWatermarks bool
	violations        map[string]string
}

func (s *simulation) reportViolation(property string, header segment.Header) {
	if s.oracle.violations[property] == "" {
		s.oracle.violations[property] = fmt.Sprintf("step %d, camera %s, segment %d/%d ending %s", s.step, header.Camera,
			header.Epoch, header.Sequence, header.End)
	}
}

func (s *simulation) addSegment(header segment.Header, holders []*simulatedNode) {
	o, id := &s.oracle, epochID{Camera: header.Camera, Epoch: header.Epoch}
	added := &trackedSegment{
		Header: header, index: len(o.segments), trueTime: getTrueTime(), holders: map[*simulatedNode]bool{},
	}
	for _, n := range holders {
		added.holders[n] = true
	}
	o.segments, o.epochs[id] = append(o.segments, added), append(o.epochs[id], added)
}

func (o *oracle) advance() {
	if o.retention == 0 {
		o.expiredCount = max(o.expiredCount, len(o.segments)-keptSegmentCount)
	}
	for o.retention > 0 && o.expiredCount < len(o.segments) &&
		o.segments[o.expiredCount].trueTime <= getTrueTime().Add(time.Second-o.retention) {
		o.expiredCount++
	}
	for index := 0; o.changesOwnRetention && index < len(o.segments); index++ {
		if tracked := o.segments[index]; tracked.trueTime <= getTrueTime().Add(time.Second-cmp.Or(o.ownRetention, o.retention)) {
			tracked.isPastOwnRetention = true
		}
	}
}

func (o *oracle) isUnexpired(tracked *trackedSegment) bool {
	if o.changesOwnRetention && tracked.Camera == ownRetentionCameraID {
		return !tracked.isPastOwnRetention
	}
	return tracked.index >= o.expiredCount
}

func (o *oracle) isHeld(tracked *trackedSegment) bool {
	return slices.ContainsFunc(tracked.holdIDs, func(id string) bool { return o.holds[id] != "" })
}

func (o *oracle) isProtected(tracked *trackedSegment) bool {
	return o.isUnexpired(tracked) || o.isHeld(tracked)
}

// observeCopies compares the stores with the oracle, and attributes the copies that have left to kind.
func (s *simulation) observeCopies(kind removalKind) {
	s.oracle.advance()
	for id, segments := range s.oracle.epochs {
		if !slices.ContainsFunc(segments, func(tracked *trackedSegment) bool { return len(tracked.holders) > 0 }) {
			continue
		}
		var removals []func()
		for _, n := range s.nodes {
			if n.store == nil {
				continue
			}
			runs := n.store.GetInventory(id.Camera, id.Epoch).Runs
			for _, tracked := range segments {
				if slices.ContainsFunc(runs, func(run segment.Run) bool {
					return run.First <= tracked.Sequence && tracked.Sequence <= run.Last
				}) {
					tracked.holders[n] = true
				} else if tracked.holders[n] {
					removals = append(removals, func() { s.removeCopy(tracked, n, kind) })
				}
			}
		}
		for _, remove := range removals {
			remove()
		}
	}
}

func (s *simulation) removeCopy(tracked *trackedSegment, n *simulatedNode, kind removalKind) {
	delete(tracked.holders, n)
	s.oracle.hasLostWatermarks = s.oracle.hasLostWatermarks || kind != removedByExpiry
	if kind == removedByExpiry && s.oracle.isUnexpired(tracked) {
		s.reportViolation("unexpired_deleted", tracked.Header)
	}
	if len(tracked.holders) == 0 {
		tracked.removal = kind
		tracked.mustPage = s.oracle.isProtected(tracked)
		if kind != removedWithDisk && s.oracle.isHeld(tracked) {
			s.reportViolation("held_deleted", tracked.Header)
		}
	}
}

// observeControl notes the confirmed holds, and checks the committed state.
func (s *simulation) observeControl() {
	o := &s.oracle
	for _, id := range simulatedCameraIDs {
		for _, hold := range s.etcd.cameras[id].Holds {
			if o.holds[hold.ID] == "" || o.confirmedHolds[hold.ID] || hold.IsPending {
				continue
			}
			o.confirmedHolds[hold.ID] = true
			for _, tracked := range o.segments {
				if tracked.Camera == id && hold.Interval.Overlaps(tracked.Interval()) && s.isLocatable(tracked) {
					tracked.holdIDs = append(tracked.holdIDs, hold.ID)
				}
			}
		}
	}
	for _, tracked := range o.segments {
		camera := s.etcd.cameras[tracked.Camera]
		if o.isUnexpired(tracked) && tracked.End <= camera.ExpiredBefore {
			s.reportViolation("protected_epoch_pruned", tracked.Header)
		}
		tracked.wasUnlocatable = tracked.wasUnlocatable || len(tracked.holders) > 0 && !s.isLocatable(tracked)
		if tracked.mustPage && o.isProtected(tracked) {
			s.checkLossIsListed(camera, tracked)
		}
	}
}

// checkLossIsListed requires a lost segment to be listed once control has reached every member of its sealed epoch for
// provableStepLimit steps. Until then it is indistinguishable from a segment on an unreachable node.
func (s *simulation) checkLossIsListed(camera *cluster.Camera, tracked *trackedSegment) {
	epoch, _ := camera.GetEpoch(tracked.Epoch)
	tracked.provableStepCount++
	if s.step == s.electionStep || epoch.Seal == nil || slices.ContainsFunc(epoch.Nodeset, func(name string) bool {
		return !s.findNode(name).isConnected() && !s.etcd.nodes[name].IsDeclaredDead()
	}) {
		tracked.provableStepCount = 0
	}
	if isListedAsLost(camera, tracked) {
		tracked.mustPage = false
		s.oracle.listedLossCount++
	} else if tracked.provableStepCount > provableStepLimit {
		s.reportViolation("loss_labelled_expired", tracked.Header)
	}
}

// isLocatable reports whether a reader would look for the segment on a node that has it.
func (s *simulation) isLocatable(tracked *trackedSegment) bool {
	epoch, _ := s.etcd.cameras[tracked.Camera].GetEpoch(tracked.Epoch)
	return slices.ContainsFunc(epoch.Nodeset, func(name string) bool { return tracked.holders[s.findNode(name)] })
}

func isListedAsLost(camera *cluster.Camera, tracked *trackedSegment) bool {
	return slices.ContainsFunc(camera.Losses, func(loss cluster.Loss) bool {
		return loss.Interval.Overlaps(tracked.Interval())
	})
}

// checkFinalState runs long after the last fault.
func (s *simulation) checkFinalState() {
	o := &s.oracle
	for _, tracked := range o.segments {
		camera := s.etcd.cameras[tracked.Camera]
		isHeldByControl := slices.ContainsFunc(camera.Holds, func(hold cluster.Hold) bool {
			return hold.Interval.Overlaps(clock.Interval{Start: tracked.Start, End: tracked.End.Add(cluster.MaxKeyframeDistance)})
		})
		switch isStored := len(tracked.holders) > 0; {
		case isStored && o.isProtected(tracked) && !s.isLocatable(tracked):
			s.reportViolation("location_lost", tracked.Header)
		case isStored && o.isProtected(tracked) && len(tracked.holders) < 2:
			s.reportViolation("not_repaired", tracked.Header)
		case isStored && o.isHeld(tracked) && !isHeldByControl:
			s.reportViolation("hold_lost", tracked.Header)
		case isStored && !isHeldByControl && o.retention > 0 && tracked.trueTime < getTrueTime().Add(-quietDuration):
			s.reportViolation("never_deleted", tracked.Header)
		}
	}
	for id, segments := range o.epochs {
		camera := s.etcd.cameras[id.Camera]
		_, exists := camera.GetEpoch(id.Epoch)
		last := segments[len(segments)-1]
		if exists && len(camera.Holds) == 0 && o.retention > 0 && last.trueTime < getTrueTime().Add(-quietDuration) {
			s.reportViolation("never_pruned", last.Header)
		}
	}
	for _, id := range simulatedCameraIDs {
		for _, loss := range s.etcd.cameras[id].Losses {
			if !o.isLossJustified(id, loss) {
				s.reportViolation("expiry_paged", segment.Header{Camera: id, End: loss.Interval.End})
			}
		}
	}
}

// isLossJustified reports whether a listed loss covers a segment whose last copy did not expire. It also accepts the
// pause of a camera that follows expired segments, if nodes have since lost their deletion watermarks to an erased
// disk or an eviction: control then cannot tell the age of those segments.
func (o *oracle) isLossJustified(camera string, loss cluster.Loss) bool {
	isPause := !slices.ContainsFunc(o.heldIntervals, func(held clock.Interval) bool {
		return held.End == loss.Interval.End
	})
	for _, tracked := range o.segments {
		if tracked.Camera == camera && loss.Interval.Overlaps(tracked.Interval()) {
			if tracked.removal > removedByExpiry || tracked.wasUnlocatable {
				return true
			}
			isPause = false
		}
	}
	return isPause && o.hasLostWatermarks
}
