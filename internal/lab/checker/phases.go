package checker

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

// The phases of an alert and of a segment follow each other, and add up to their total. Those of a failover each count
// from the failure.
const (
	PhaseAlertTotal    = "alert.total"    // from the onset to the last consumer
	PhaseAlertSampling = "alert.sampling" // to the capture of the analyzed frame
	PhaseAlertAnalysis = "alert.analysis" // to raised_at
	PhaseAlertDelivery = "alert.delivery" // to the first consumer
	PhaseAlertFanOut   = "alert.fan_out"  // to 90% of each shard's consumers
	PhaseAlertTail     = "alert.tail"     // to the last consumer

	PhaseSegmentTotal    = "segment.total"    // from the segment's end to its event at a client
	PhaseSegmentStorage  = "segment.storage"  // to acknowledged_at
	PhaseSegmentDelivery = "segment.delivery" // to the client

	PhaseFailoverElection        = "failover.election"              // another control node leads, if the leader failed
	PhaseFailoverDetection       = "failover.node_down"             // a client is told that a node is down
	PhaseFailoverFrame           = "failover.first_frame"           // the capture of the new owner's first recorded frame
	PhaseFailoverAnalysis        = "failover.first_analysis"        // the new owner reports an analyzed frame
	PhaseFailoverAcknowledgement = "failover.first_acknowledgement" // its first segment event arrives
	PhaseFailoverBacklog         = "failover.backlog"               // its last segment above RecordingLagLimit arrives
)

var phaseNames = []string{
	PhaseAlertTotal, PhaseAlertSampling, PhaseAlertAnalysis, PhaseAlertDelivery, PhaseAlertFanOut, PhaseAlertTail,
	PhaseSegmentTotal, PhaseSegmentStorage, PhaseSegmentDelivery,
	PhaseFailoverElection, PhaseFailoverDetection, PhaseFailoverFrame,
	PhaseFailoverAnalysis, PhaseFailoverAcknowledgement, PhaseFailoverBacklog,
}

// phasePrefix marks the distributions that hold one machine's samples of a phase.
const phasePrefix = "phase "

// Phase is a row of the table of where the time goes.
type Phase struct {
	Name  string  `json:"name"`
	Count int64   `json:"count"`
	P50   float64 `json:"p50_ms"`
	P90   float64 `json:"p90_ms"`
	P99   float64 `json:"p99_ms"`
	Max   float64 `json:"max_ms"`
	// Limit is the least P99 that the hardware allows. The checker leaves it to its caller.
	Limit    float64       `json:"limit_ms"`
	Machines PhaseMachines `json:"by_machine"`
}

// PhaseMachines ranks the machines that own the cameras by their own 99th percentile, or in a failover by their
// last camera. A failed machine's cameras count for their new owners.
type PhaseMachines struct {
	Count       int     `json:"count"`
	Half        float64 `json:"half_ms"`
	P90         float64 `json:"p90_ms"`
	Last        float64 `json:"last_ms"`
	LastMachine string  `json:"last_machine"`
}

// addPhaseSample takes an empty node for a camera without analysis, whose owner is unknown.
func (e *evaluation) addPhaseSample(phase, node, camera string, at, value time.Duration) {
	key := distributionKey{Name: phasePrefix + phase, Machine: cmp.Or(e.truth.Machines[node], node)}
	e.getDistribution(key).AddSample(camera, at, value)
}

// listOwnerships omits the reporting periods that lie within an earlier one, as those of lost trials do.
func (c *cameraEvaluation) listOwnerships() (periods []ReportingPeriod) {
	for _, period := range c.observed.ReportingPeriods {
		if len(periods) == 0 || period.End > periods[len(periods)-1].End {
			periods = append(periods, period)
		}
	}
	return periods
}

// findOwner returns the node that owned the camera at the given time, or that did so next or last.
func findOwner(ownerships []ReportingPeriod, at time.Duration) (node string) {
	for _, period := range ownerships {
		if node = period.Node; at < period.End {
			break
		}
	}
	return node
}

func (e *evaluation) countMoves(camera *cameraEvaluation) {
	ownerships := camera.listOwnerships()
	for index := 1; index < len(ownerships); index++ {
		previous, next := ownerships[index-1], ownerships[index]
		if previous.Node == next.Node {
			continue
		}
		at := max(previous.End, next.Start)
		e.addCount(measureMoves, at)
		if !slices.ContainsFunc(e.truth.Faults, func(fault Fault) bool {
			return (fault.isMachineFailure() || fault.isSlowdown()) &&
				Interval{fault.Start - fault.Tolerance, fault.End + fault.Tolerance + FaultTail}.Contains(at) &&
				fault.hasNode(previous.Node)
		}) {
			e.addCount(measureMovesWithoutFailure, at)
		}
	}
}

func (f *Fault) hasNode(name string) bool {
	return slices.ContainsFunc(f.Nodes, func(node Node) bool { return node.Name == name })
}

// getActualStart prefers the time at which an external fault was seen to its scheduled one.
func (f *Fault) getActualStart() time.Duration { return *cmp.Or(f.ObservedStart, &f.Start) }

func (e *evaluation) measureAlertPhases(camera *cameraEvaluation, onset time.Duration, alert Alert, total receipts) {
	owner := findOwner(camera.listOwnerships(), onset)
	for phase, value := range map[string]time.Duration{
		PhaseAlertTotal: total.Last - onset, PhaseAlertSampling: alert.CaptureTime - onset,
		PhaseAlertAnalysis: alert.RaisedAt - alert.CaptureTime, PhaseAlertDelivery: total.First - alert.RaisedAt,
		PhaseAlertFanOut: total.Most - total.First, PhaseAlertTail: total.Last - total.Most,
	} {
		e.addPhaseSample(phase, owner, camera.ID, onset, value)
	}
}

func (e *evaluation) measureSegmentPhases(camera *cameraEvaluation) {
	ownerships := camera.listOwnerships()
	for _, segment := range camera.observed.Segments {
		if segment.StoredAt == 0 || !e.run.Contains(segment.End) || camera.exemptions.overlaps(scopeLag, segment.Interval) {
			continue
		}
		owner := findOwner(ownerships, segment.End)
		e.addPhaseSample(PhaseSegmentTotal, owner, camera.ID, segment.End, segment.AcknowledgedAt-segment.End)
		e.addPhaseSample(PhaseSegmentStorage, owner, camera.ID, segment.End, segment.StoredAt-segment.End)
		e.addPhaseSample(PhaseSegmentDelivery, owner, camera.ID, segment.End, segment.AcknowledgedAt-segment.StoredAt)
	}
}

// measureFailover adds the phases of a camera whose owner failed, if a later epoch continued its recording.
func (e *evaluation) measureFailover(camera *cameraEvaluation, faultIndex int) {
	fault := &e.truth.Faults[faultIndex]
	start, segments := fault.getActualStart(), camera.observed.Segments
	if !fault.hitsOwner(camera.ID, camera.observed.ReportingPeriods) ||
		camera.hasOwnFault(Interval{start, start + failoverRecoveryTime}) {
		return
	}
	failedEpoch := 0
	for _, segment := range segments {
		if segment.AcknowledgedAt <= start {
			failedEpoch = max(failedEpoch, segment.getEpoch())
		}
	}
	if slices.ContainsFunc(segments, func(segment Segment) bool { // The camera had just moved to another owner.
		return segment.getEpoch() == failedEpoch && segment.Start > start+reportingTimeout
	}) {
		return
	}
	segments = slices.DeleteFunc(slices.Clone(segments), func(segment Segment) bool {
		return segment.getEpoch() <= failedEpoch || segment.End <= start || segment.Start > fault.End+outageRecoveryTime
	})
	if len(segments) == 0 {
		return
	}
	first := slices.MinFunc(segments, func(a, b Segment) int { return cmp.Compare(a.AcknowledgedAt, b.AcknowledgedAt) })
	// What precedes the new owner's epoch was imported, possibly when the failed machine returned.
	segments = segments[slices.IndexFunc(segments, func(s Segment) bool { return s.getEpoch() == first.getEpoch() }):]
	times := map[string]time.Duration{
		PhaseFailoverFrame: segments[0].Start, PhaseFailoverAcknowledgement: first.AcknowledgedAt,
		PhaseFailoverBacklog: first.AcknowledgedAt,
	}
	for _, segment := range segments {
		if segment.AcknowledgedAt-segment.Start < RecordingLagLimit {
			break
		}
		times[PhaseFailoverBacklog] = max(times[PhaseFailoverBacklog], segment.AcknowledgedAt)
	}
	var owner string
	for _, period := range camera.listOwnerships() {
		if period.End > start && !fault.hasNode(period.Node) {
			owner, times[PhaseFailoverAnalysis] = period.Node, period.Start
			break
		}
	}
	for phase, at := range times {
		e.addPhaseSample(phase, owner, camera.ID, start, max(0, at-start))
		e.getDistribution(distributionKey{Name: phase, Index: faultIndex}).AddSample(camera.ID, start, max(0, at-start))
	}
}

// measureDetection counts each failed node for its own machine.
func (e *evaluation) measureDetection() {
	for _, fault := range e.truth.Faults {
		for _, node := range fault.Nodes {
			start, reports := fault.getActualStart(), e.observations.NodeFailures[node.Name]
			index := slices.IndexFunc(reports, Interval{start, fault.End + fault.Tolerance}.Contains)
			if index >= 0 && fault.isMachineFailure() {
				e.addPhaseSample(PhaseFailoverDetection, node.Name, "", start, reports[index]-start)
			}
		}
	}
}

// measureElections counts the first election during each failure of a control node, for the winner's machine.
func (e *evaluation) measureElections() {
	for _, fault := range e.truth.Faults {
		if !fault.isMachineFailure() || !slices.ContainsFunc(fault.Nodes, func(node Node) bool { return node.Role == cluster.RoleControl }) {
			continue
		}
		winner, searched := "", Interval{fault.getActualStart(), fault.End}
		for name, times := range e.truth.Elections {
			if index := slices.IndexFunc(times, searched.Contains); index >= 0 && !fault.hasNode(name) {
				winner, searched.End = name, times[index]
			}
		}
		if winner != "" {
			e.addPhaseSample(PhaseFailoverElection, winner, "", searched.Start, searched.Length())
		}
	}
}

// buildPhases returns the phases that have samples.
func (e *evaluation) buildPhases() []Phase {
	e.measureDetection()
	e.measureElections()
	phases := []Phase{}
	for _, name := range phaseNames {
		percent := 99.0
		if strings.HasPrefix(name, "failover.") {
			percent = 100
		}
		var total Distribution
		machineTimes := map[string]float64{}
		for key, distribution := range e.Distributions {
			if key.Name == phasePrefix+name {
				total.merge(distribution)
				machineTimes[key.Machine] = distribution.getPercentile(percent)
			}
		}
		if summary := total.GetPercentiles(); summary.Count > 0 {
			delete(machineTimes, "")
			phases = append(phases, Phase{
				Name: name, Count: summary.Count, P50: summary.P50, P90: total.getPercentile(90), P99: summary.P99,
				Max: summary.Max, Machines: rankMachines(machineTimes),
			})
		}
	}
	return phases
}

func rankMachines(times map[string]float64) PhaseMachines {
	ranked := slices.SortedFunc(maps.Keys(times), func(a, b string) int {
		return cmp.Or(cmp.Compare(times[a], times[b]), cmp.Compare(a, b))
	})
	if len(ranked) == 0 {
		return PhaseMachines{}
	}
	last := ranked[len(ranked)-1]
	return PhaseMachines{
		Count: len(ranked), Half: times[GetQuantile(ranked, 0.5)], P90: times[GetQuantile(ranked, 0.9)], Last: times[last],
		LastMachine: last,
	}
}
