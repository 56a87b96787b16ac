package tracking

import (
	"cmp"
	"math"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
)

const (
	// An object's size is the square root of its box's area, at least minSize. It is expected within one size
	// of its predicted position, plus maxSpeedError sizes per second of prediction.
	minSize       = 0.02
	maxSpeedError = 1.5
	// maxInitialSpeed applies to an object with one sighting, in frame lengths per second.
	maxInitialSpeed = 0.75
	// maxPrediction bounds the time over which a velocity is extrapolated.
	maxPrediction = time.Second
	// An object that would exceed Config.MaxArea within growthPrediction is not reported yet. A train is
	// small in its first frames.
	growthPrediction = 2 * time.Second
	// maxAreaRatio is the largest ratio between the areas of two boxes of similar size.
	maxAreaRatio = 2.5
	// restartCost exceeds any other cost. A moving object continues a static one only if no other track can take it.
	restartCost = 100
)

// Track is one object. Its exported fields change with each frame.
type Track struct {
	Detection detector.Detection // the latest
	LastSeen  clock.Time
	// EnteredAt is the first frame of the object's stay in the zones, or zero. EntryBox is its box then.
	EnteredAt clock.Time
	EntryBox  detector.Box
	// ObservedBeforeEntry is for how long the tracker had received frames at EnteredAt.
	ObservedBeforeEntry time.Duration
	// SkippedBeforeEntry is the duration of the samples that are missing right before EnteredAt.
	SkippedBeforeEntry time.Duration
	// IsFirstInZones is true if the frame that confirmed the entry showed no other reported object.
	IsFirstInZones bool

	firstSeen    clock.Time
	stay         Stay
	successor    *Track        // has taken over the stay that this track had last
	lastInterval time.Duration // between the last two sightings
	velocity     [2]float64    // per second
	entryArea    float64
	lastStatic   Position // the last sighting at rest
	isReported   bool
	isOversized  bool
	isCovered    bool // by a larger object, in the latest frame
}

func getArea(detection *detector.Detection) float64 {
	return cmp.Or(detection.Area, detection.Box.GetArea())
}

func getSize(box detector.Box) float64 { return max(math.Sqrt(box.GetArea()), minSize) }

func haveSimilarSize(a, b detector.Box) bool {
	return max(a.GetArea(), b.GetArea()) <= maxAreaRatio*min(a.GetArea(), b.GetArea())
}

// canHaveSize reports whether sighting can be this object by its size. A moving object's size varies as it merges and
// splits, but what has another size than an object that was just at rest is someone at its position.
func (t *Track) canHaveSize(captureTime clock.Time, sighting *detector.Detection) bool {
	isLeaving := sighting.Box.TouchesFrameEdge() && sighting.Box.GetArea() < t.lastStatic.Box.GetArea()
	return captureTime.Sub(t.lastStatic.Time).Abs() > clearDuration && !t.Detection.IsStatic || sighting.IsStatic ||
		isLeaving || haveSimilarSize(t.lastStatic.Box, sighting.Box)
}

// canReappearAt reports whether box is on the path that the object has followed since its last sighting.
func (t *Track) canReappearAt(captureTime clock.Time, box detector.Box) bool {
	from, to := cluster.GetFootPosition(t.Detection.Box), cluster.GetFootPosition(box)
	elapsed := captureTime.Sub(t.LastSeen).Abs().Seconds()
	x, y, pathX, pathY := to[0]-from[0], to[1]-from[1], t.velocity[0]*elapsed, t.velocity[1]*elapsed
	length := max(math.Hypot(pathX, pathY), minSize)
	progress := min(max((x*pathX+y*pathY)/(length*length), 0), 1)
	return math.Hypot(x-progress*pathX, y-progress*pathY) <= (getSize(box)+progress*length)/2 ||
		t.Detection.Box.ComputeOverlap(box) >= minSameObjectOverlap
}

// computeCost returns how unlike the track's next sighting the given one is. previousTime is that of the previous frame.
func (t *Track) computeCost(previousTime, captureTime clock.Time, sighting *Sighting) (cost float64, isPossible bool) {
	last, next := t.Detection.Box, sighting.Box
	size, nextSize := getSize(last), getSize(next)
	if t.Detection.Object != sighting.Object || t.isOversized && !t.canBeRemainder(captureTime, next) {
		return 0, false
	}
	// A wrong match with a reported track suppresses an alert, so it needs more evidence.
	isLost := t.LastSeen != previousTime && t.LastSeen != t.firstSeen && !t.isCovered
	if t.isReported && (!t.canHaveSize(captureTime, &sighting.Detection) || isLost && !t.canReappearAt(captureTime, next)) {
		return 0, false
	}
	elapsed := min(captureTime.Sub(t.LastSeen).Abs(), maxPrediction).Seconds()
	from, to := cluster.GetFootPosition(last), cluster.GetFootPosition(next)
	distance := min(math.Hypot(to[0]-from[0], to[1]-from[1]),
		math.Hypot(to[0]-from[0]-t.velocity[0]*elapsed, to[1]-from[1]-t.velocity[1]*elapsed))
	radius := min(size, nextSize) * (1 + maxSpeedError*elapsed)
	if t.firstSeen == t.LastSeen && !t.isReported && t.LastSeen == previousTime {
		radius = max(radius, maxInitialSpeed*elapsed)
	}
	// Among equally close tracks, the one that was seen last and has the same size wins.
	cost = distance/max(size, nextSize) + math.Abs(math.Log(size/nextSize)) + elapsed/2
	if t.isReported && t.Detection.IsStatic && !sighting.IsStatic {
		cost += restartCost
	}
	return cost, distance <= radius || last.ComputeOverlap(next) >= minCoveredOverlap
}

// canBeRemainder reports whether box can be the visible part of an oversized object in the next frame, such
// as the end of a leaving train, and not a person where that object was.
func (t *Track) canBeRemainder(captureTime clock.Time, box detector.Box) bool {
	last := t.Detection.Box
	hasSameExtent := box[2] > 0.7*last[2] || box[3] > 0.7*last[3]
	return captureTime.Sub(t.LastSeen).Abs() <= dwellResetDuration+t.lastInterval &&
		(box.GetArea() > last.GetArea()/2 || hasSameExtent && box.TouchesFrameEdge())
}

func (t *Track) addSighting(captureTime clock.Time, sighting Sighting, maxArea float64) {
	if t.LastSeen != 0 && captureTime > t.LastSeen {
		t.lastInterval = captureTime.Sub(t.LastSeen)
		from, to, elapsed := cluster.GetFootPosition(t.Detection.Box), cluster.GetFootPosition(sighting.Box),
			t.lastInterval.Seconds()
		weight := 0.5
		if t.firstSeen == t.LastSeen {
			weight = 1
		}
		for axis := range t.velocity {
			t.velocity[axis] += weight * ((to[axis]-from[axis])/elapsed - t.velocity[axis])
		}
	}
	t.Detection, t.LastSeen = sighting.Detection, captureTime
	if sighting.IsStatic {
		t.lastStatic = Position{captureTime, sighting.Box}
	}
	t.isOversized = t.isOversized || maxArea > 0 && getArea(&t.Detection) > maxArea
}

func (t *Track) updateZone(captureTime clock.Time, sighting Sighting, observed, skipped time.Duration) {
	position := Position{captureTime, sighting.Box}
	switch {
	case sighting.IsUncertain && t.isReported:
	case sighting.IsUncertain || sighting.Zone == NoZone:
		return
	case t.EnteredAt == 0:
		t.EnteredAt, t.EntryBox, t.entryArea = captureTime, sighting.Box, getArea(&sighting.Detection)
		t.ObservedBeforeEntry, t.SkippedBeforeEntry, t.successor = observed, skipped, nil
		t.stay = Stay{First: position, Last: position}
		if observed >= interruptionThreshold {
			t.stay.EarliestEntry = captureTime.Add(-skipped)
		}
	}
	// After that long without frames this can be another object, which the earlier one's alert must not stand for.
	if absence := captureTime.Sub(t.stay.Last.Time).Abs(); absence >= clearDuration && observed < absence {
		t.stay = Stay{First: position}
	}
	t.stay.Last = position
}

// isEntryDue runs once for each frame, after every track has its sighting.
func (t *Track) isEntryDue(captureTime clock.Time, config Config) bool {
	absence, stay := captureTime.Sub(t.stay.Last.Time).Abs(), captureTime.Sub(t.EnteredAt)
	switch {
	case t.isReported && absence >= clearDuration && t.LastSeen == captureTime,
		!t.isReported && absence >= dwellResetDuration:
		t.EnteredAt, t.isReported = 0, false
		return false
	case t.isReported || t.isOversized || absence > 0 || stay < config.Dwell ||
		captureTime.Sub(t.firstSeen) < config.MinAge:
		return false
	case config.MaxArea == 0 || !t.Detection.Box.TouchesFrameEdge() || stay >= growthPrediction:
		return true
	default:
		area := getArea(&t.Detection)
		return stay > 0 && area+(area-t.entryArea)*growthPrediction.Seconds()/stay.Seconds() <= config.MaxArea
	}
}

// followCover moves the box of a reported object that has no sighting with the larger one that covers it. Two people
// who walk as one blob then keep their tracks until they part.
func (t *Track) followCover(captureTime clock.Time, sightings []Sighting) {
	box, wasCovered := &t.Detection.Box, t.isCovered
	if t.isCovered = false; !t.isReported || t.LastSeen == captureTime {
		return
	}
	predicted := *box
	if elapsed := captureTime.Sub(t.LastSeen); elapsed <= splitDuration {
		predicted[0], predicted[1] = box[0]+t.velocity[0]*elapsed.Seconds(), box[1]+t.velocity[1]*elapsed.Seconds()
	}
	for _, cover := range sightings {
		overlap := max(cover.Box.ComputeOverlap(*box), cover.Box.ComputeOverlap(predicted))
		isInZone := cover.Zone != NoZone && t.Detection.Zone != NoZone
		t.isCovered = !cover.IsStatic && cover.Box.GetArea() > box.GetArea() &&
			(overlap >= minCoveredOverlap || wasCovered && isInZone && overlap >= minSameObjectOverlap)
		if !t.isCovered {
			continue
		}
		for axis := 0; axis < 2 && isInZone; axis++ {
			box[axis] = max(min(box[axis], cover.Box[axis]+cover.Box[axis+2]-box[axis+2]), cover.Box[axis])
		}
		return
	}
}

func (t *Track) hasEnded(captureTime clock.Time) bool {
	return captureTime.Sub(t.LastSeen).Abs() >= clearDuration && !t.isCovered
}
