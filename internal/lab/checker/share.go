package checker

import (
	"cmp"
	"maps"
	"slices"
)

// Share is the evaluation of one observer's cameras and consumers. Its size does not depend on the number of segments
// or of deliveries.
type Share struct {
	// Observations has only what Conclude needs: no segments, gaps, frame ages, consumers or violations.
	Observations Observations
	Tally        tally
}

// tally holds the results that add up over shares.
type tally struct {
	// Violations holds at least the earliest of each kind, and ViolationCounts counts them all.
	Violations      []Violation
	ViolationCounts map[Kind]int
	Series          map[string]timeSeries
	Distributions   map[distributionKey]*Distribution
	// Counts holds the totals of each counted measure, by second.
	Counts        map[string][]int
	ConsumerCount int
	Receipts      []receipts
	StaleAlertIDs map[string]bool
}

// distributionKey names a distribution of the whole run, of the fault or shard with Index, or of Machine.
type distributionKey struct {
	_       struct{} `cbor:",toarray"`
	Name    string
	Index   int
	Machine string
}

// EvaluateShare judges what one observer can judge alone: the recording and frame age of its cameras, and the
// deliveries to its consumers.
func EvaluateShare(truth *Truth, observations *Observations) *Share {
	e := newEvaluation(truth, observations)
	for _, violation := range observations.Violations {
		e.addViolation(violation)
	}
	reduced := *observations
	reduced.Cameras, reduced.Consumers, reduced.Violations = nil, nil, nil
	for _, observed := range observations.Cameras {
		if camera := e.cameras[observed.ID]; camera != nil {
			e.evaluateCamera(camera)
		}
		observed.Segments, observed.Gaps, observed.UnindexedSilences, observed.FrameAgesMS = nil, nil, nil, nil
		reduced.Cameras = append(reduced.Cameras, observed)
	}
	e.evaluateConsumers()
	e.trimViolations()
	return &Share{Observations: reduced, Tally: e.tally}
}

// Conclude combines the shares of a run into its verdict. A camera that is in no share has recorded nothing.
func Conclude(truth *Truth, shares ...*Share) Result {
	return evaluateShares(truth, shares...).buildResult()
}

func evaluateShares(truth *Truth, shares ...*Share) *evaluation {
	total := MergeShares(shares...)
	e := newEvaluation(truth, &total.Observations)
	e.merge(&total.Tally)
	for _, listed := range truth.Cameras {
		camera := e.cameras[listed.ID]
		if camera.observed.ID == "" {
			e.evaluateCamera(camera)
		}
		e.evaluateFrameCounts(camera)
	}
	e.evaluateAlerts()
	return e
}

// Evaluate compares all the observations of a run with truth.
func Evaluate(truth *Truth, observations *Observations) Result {
	return Conclude(truth, EvaluateShare(truth, observations))
}

// MergeShares returns one share that stands for all of shares.
func MergeShares(shares ...*Share) *Share {
	total := &Share{Observations: *newObservations(), Tally: newTally()}
	for _, share := range shares {
		total.Observations.Merge(&share.Observations)
		total.Tally.merge(&share.Tally)
	}
	return total
}

func newTally() tally {
	return tally{
		ViolationCounts: map[Kind]int{}, Series: map[string]timeSeries{}, Distributions: map[distributionKey]*Distribution{},
		Counts: map[string][]int{}, StaleAlertIDs: map[string]bool{},
	}
}

func (t *tally) getDistribution(key distributionKey) *Distribution {
	if t.Distributions[key] == nil {
		t.Distributions[key] = &Distribution{}
	}
	return t.Distributions[key]
}

// merge adds other, which has the same duration.
func (t *tally) merge(other *tally) {
	t.Violations, t.Receipts = append(t.Violations, other.Violations...), append(t.Receipts, other.Receipts...)
	t.ConsumerCount += other.ConsumerCount
	maps.Copy(t.StaleAlertIDs, other.StaleAlertIDs)
	for kind, count := range other.ViolationCounts {
		t.ViolationCounts[kind] += count
	}
	for key, distribution := range other.Distributions {
		t.getDistribution(key).merge(distribution)
	}
	for name, series := range other.Series {
		if t.Series[name] == nil {
			t.Series[name] = make(timeSeries, len(series))
		}
		for second := range series {
			t.Series[name][second].merge(&series[second])
		}
	}
	for name, counts := range other.Counts {
		if t.Counts[name] == nil {
			t.Counts[name] = make([]int, len(counts))
		}
		for second, count := range counts {
			t.Counts[name][second] += count
		}
	}
}

// trimViolations keeps the earliest maxReportedPerKind violations of each kind, in order.
func (t *tally) trimViolations() {
	slices.SortStableFunc(t.Violations, func(a, b Violation) int { return cmp.Compare(a.Seconds, b.Seconds) })
	keptCounts := map[Kind]int{}
	t.Violations = slices.DeleteFunc(t.Violations, func(violation Violation) bool {
		keptCounts[violation.Kind]++
		return keptCounts[violation.Kind] > maxReportedPerKind
	})
}
