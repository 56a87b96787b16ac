package bench

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/lab/checker"
	"github.com/faircam/faircam/internal/lab/scenario"
)

// The inputs of the limits that a run does not measure.
const (
	samplingPeriod = 200 * time.Millisecond
	// The calibrated work at a cost scale of 1, for a batch of one frame and for a megabyte.
	detectionTime, encodingTime = 6 * time.Millisecond, 10 * time.Millisecond
	// Noticing a failure, electing a leader and filling a segment each take failoverStepTime.
	failoverStepTime = time.Second
)

// setPhaseLimits counts only what no design avoids: the wait for a sample, a frame or a keyframe, the calibrated
// work, the mean measured commit, and the measured round trip for each message and its reply.
func (r *Report) setPhaseLimits(s scenario.Scenario, record *runRecord) {
	var roundTrip, sampling, frameInterval, gop time.Duration
	for _, offset := range record.ClockOffsets {
		if strings.HasPrefix(offset.Source, simulatorSourcePrefix) {
			roundTrip = min(cmp.Or(roundTrip, 2*offset.ErrorBound), 2*offset.ErrorBound)
		}
	}
	for _, camera := range record.Truth.Cameras {
		sampling, gop = max(sampling, samplingPeriod-time.Second/time.Duration(camera.FPS)), max(gop, camera.GOP)
		frameInterval = max(frameInterval, time.Second/time.Duration(camera.FPS))
	}
	scale := func(cost time.Duration, factor float64) time.Duration {
		return time.Duration(float64(cost) * factor * s.Cluster.CostScale)
	}
	segmentMegabytes := float64(r.Checked.VerifiedBytes) / 1e6 / float64(max(r.Checked.VerifiedSegmentCount, 1))
	analysis := scale(detectionTime, 1) + roundTrip*3/2
	storage := frameInterval + scale(encodingTime, segmentMegabytes) + computeMeanCommitTime(record.Processes) + roundTrip*3/2
	detection := failoverStepTime
	if slices.ContainsFunc(record.Truth.Faults, func(fault checker.Fault) bool {
		return slices.ContainsFunc(fault.Nodes, func(node checker.Node) bool { return node.Role == cluster.RoleControl })
	}) {
		detection += failoverStepTime
	}
	limits := map[string]time.Duration{
		checker.PhaseAlertTotal: sampling + analysis + roundTrip, checker.PhaseAlertSampling: sampling,
		checker.PhaseAlertAnalysis: analysis, checker.PhaseAlertDelivery: roundTrip,
		checker.PhaseSegmentTotal: storage + roundTrip, checker.PhaseSegmentStorage: storage,
		checker.PhaseSegmentDelivery:   roundTrip,
		checker.PhaseFailoverDetection: detection, checker.PhaseFailoverFrame: detection + gop,
		checker.PhaseFailoverElection:        failoverStepTime,
		checker.PhaseFailoverAnalysis:        detection + gop + analysis,
		checker.PhaseFailoverAcknowledgement: detection + gop + failoverStepTime + storage,
		checker.PhaseFailoverBacklog:         detection + gop + failoverStepTime + storage,
	}
	for index := range r.Phases {
		r.Phases[index].Limit = checker.ConvertToMilliseconds(limits[r.Phases[index].Name])
	}
}

// listElections returns the times after clusterStart at which each control node became the leader, by name.
func listElections(histories []processHistory, clusterStart time.Time) map[string][]time.Duration {
	elections := map[string][]time.Duration{}
	for _, history := range histories {
		for _, sample := range history.Samples {
			at, name := time.UnixMilli(int64(sample.ElectionTime*1000)).Sub(clusterStart), history.Node.Name
			if at > 0 && !slices.Contains(elections[name], at) {
				elections[name] = append(elections[name], at)
			}
		}
	}
	return elections
}

func computeMeanCommitTime(histories []processHistory) time.Duration {
	var seconds, count float64
	for _, history := range histories {
		seconds += sumIncreases(history.Samples, func(s processSample) float64 { return s.CommitSeconds })
		count += sumIncreases(history.Samples, func(s processSample) float64 { return s.CommitCount })
	}
	return time.Duration(seconds / max(count, 1) * float64(time.Second))
}

func writePhases(table io.Writer, phases []checker.Phase) {
	if len(phases) > 0 {
		fmt.Fprintln(table, "\nphase, in ms\tp50\tp90\tp99\tmax\tlimit\tmachines: half\t90%\tlast\t")
	}
	for _, p := range phases {
		fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%s\n", p.Name, p.P50, p.P90, p.P99, p.Max,
			p.Limit, p.Machines.Half, p.Machines.P90, p.Machines.Last, p.Machines.LastMachine)
	}
}
