// Package checker decides whether a run kept the five promises, from the public API and the
// simulator's log alone.
//
// It has two halves. An Observer runs during the scenario: it reads every acknowledged
// segment, verifies every frame and keeps a summary but no video. It knows nothing about faults,
// so observers on many machines can each take a share of the cameras. The evaluation is a pure function
// of the observations, the simulator's log and the faults that were injected. Each observer's machine runs
// EvaluateShare, and Conclude combines the results.
//
// Every time in this package is a duration since the start of the run.
package checker

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

// frameAgePeriod is the sampling period of frame age.
const frameAgePeriod = 100 * time.Millisecond

// Interval is the half-open range [Start, End).
type Interval struct {
	Start, End time.Duration
}

// Contains reports whether t is in the interval.
func (i Interval) Contains(t time.Duration) bool { return i.Start <= t && t < i.End }

// Overlaps reports whether the intervals share a time.
func (i Interval) Overlaps(other Interval) bool { return i.Start < other.End && other.Start < i.End }

// Length returns End minus Start.
func (i Interval) Length() time.Duration { return i.End - i.Start }

func formatInterval(i Interval) string {
	return fmt.Sprintf("[%.3f s, %.3f s)", i.Start.Seconds(), i.End.Seconds())
}

// Observations is what the API returned during a run.
type Observations struct {
	Cameras   []CameraObservation
	Consumers []ConsumerObservation
	Shards    []ShardObservation
	// FrameCounts has each camera's counters at the start and at the end of the run, by camera ID.
	FrameCounts map[string][]FrameCount
	// Alerts holds every alert that was delivered or listed, by ID.
	Alerts map[string]Alert
	// MachineSegmentCounts counts the acknowledged segments on each machine, by second.
	MachineSegmentCounts map[string][]int
	// NodeFailures has the times at which each node was reported as down, by name.
	NodeFailures map[string][]time.Duration
	// Violations are those that need no knowledge of the simulator's log.
	Violations []Violation
	Counters   Counters
}

// Counters describes the observers' work.
type Counters struct {
	VerifiedSegmentCount int64 `json:"verified_segments"`
	VerifiedFrameCount   int64 `json:"verified_frames"`
	VerifiedBytes        int64 `json:"verified_bytes"`
	RereadSegmentCount   int64 `json:"reread_segments"`
	RetriedRequestCount  int64 `json:"retried_requests"`
	// UnreadSegmentCount segments expired while they waited behind other reads.
	UnreadSegmentCount int64 `json:"unread_segments"`
	// LateSegmentCount segments were acknowledged so near their expiry that a check was skipped.
	LateSegmentCount int64 `json:"late_segments"`
}

// CameraObservation is what the API returned about one camera.
type CameraObservation struct {
	ID         string
	ShardIndex int
	Segments   []Segment // in order of Start
	Gaps       []Gap     // in order; an open gap ends when it was last listed
	// UnindexedSilences each run from the end of the acknowledged video to a gap query that showed
	// no gap after it.
	UnindexedSilences []Interval
	// FrameAgesMS has one sample per frameAgePeriod, and AnalyzedCounts one count per second.
	FrameAgesMS      []uint16
	AnalyzedCounts   []uint8
	ReportingPeriods []ReportingPeriod `cbor:"Tenures"`
}

// Segment summarizes one acknowledged segment.
type Segment struct {
	_ struct{} `cbor:",toarray"`
	Interval
	ID string
	// AcknowledgedAt is when the observer first learned of the segment.
	AcknowledgedAt time.Duration
	// StoredAt is the acknowledged_at of the segment's event, or zero without one.
	StoredAt time.Duration
	// FrameCount is the number of verified frames. It is zero when the segment was never read.
	FrameCount                  int
	FirstSequence, LastSequence uint64
	// FirstFrameTime is the time that the system gave to the first verified frame.
	FirstFrameTime time.Duration
	// TimeError is the segment's time_error_ms.
	TimeError time.Duration
}

// Gap is one entry of a camera's gap index.
type Gap struct {
	Interval
	Cause cluster.GapCause
}

// ReportingPeriod is an interval in which a capture node reported on a camera.
type ReportingPeriod struct {
	Interval
	Node string
}

// Alert combines what all deliveries and listings said about one alert.
type Alert struct {
	Camera      string
	CaptureTime time.Duration
	RaisedAt    time.Duration
	TimeError   time.Duration // zero if the alert states none
	Stored      bool          // GET /alerts returned it
	SameAs      []string      // with possibly_same_as
}

func (a Alert) merge(other Alert) Alert {
	a.Stored = a.Stored || other.Stored
	for _, id := range other.SameAs {
		if !slices.Contains(a.SameAs, id) {
			a.SameAs = append(slices.Clip(a.SameAs), id)
		}
	}
	return a
}

// ConsumerObservation is what one client of the alert feed received.
type ConsumerObservation struct {
	// Roaming consumers disconnect on purpose, so their latency is not judged.
	Roaming    bool
	ShardIndex int
	// GatewayCount is the number of gateways among which the consumer can choose.
	GatewayCount int
	Connections  []Connection
	Deliveries   []Delivery
}

// Connection is the start of a subscription, which lasts until the next one.
type Connection struct {
	Time       time.Duration
	GatewayURL string
}

// Delivery is one receipt of an alert.
type Delivery struct {
	_          struct{} `cbor:",toarray"`
	AlertID    string
	ReceivedAt time.Duration
	Stale      bool
}

func newObservations() *Observations {
	return &Observations{
		Alerts: map[string]Alert{}, MachineSegmentCounts: map[string][]int{}, FrameCounts: map[string][]FrameCount{},
		NodeFailures: map[string][]time.Duration{},
	}
}

// Merge adds the observations of another share of the cameras.
func (o *Observations) Merge(other *Observations) {
	o.Cameras = append(o.Cameras, other.Cameras...)
	o.Consumers = append(o.Consumers, other.Consumers...)
	o.Shards = append(o.Shards, other.Shards...)
	o.Violations = append(o.Violations, other.Violations...)
	maps.Copy(o.FrameCounts, other.FrameCounts) // Only one observer has these two.
	maps.Copy(o.NodeFailures, other.NodeFailures)
	for id, alert := range other.Alerts {
		o.Alerts[id] = alert.merge(o.Alerts[id])
	}
	for machine, counts := range other.MachineSegmentCounts {
		for second, count := range counts {
			o.addMachineSegments(machine, second, count)
		}
	}
	o.Counters.VerifiedSegmentCount += other.Counters.VerifiedSegmentCount
	o.Counters.VerifiedFrameCount += other.Counters.VerifiedFrameCount
	o.Counters.VerifiedBytes += other.Counters.VerifiedBytes
	o.Counters.RereadSegmentCount += other.Counters.RereadSegmentCount
	o.Counters.UnreadSegmentCount += other.Counters.UnreadSegmentCount
	o.Counters.LateSegmentCount += other.Counters.LateSegmentCount
	o.Counters.RetriedRequestCount += other.Counters.RetriedRequestCount
}

func (o *Observations) addMachineSegments(machine string, second, count int) {
	counts := o.MachineSegmentCounts[machine]
	for len(counts) <= second {
		counts = append(counts, 0)
	}
	counts[second] += count
	o.MachineSegmentCounts[machine] = counts
}
