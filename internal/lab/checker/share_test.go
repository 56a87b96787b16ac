package checker

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/lab/scenario"
)

func sendThroughCBOR[T any](t *testing.T, value *T) (*T, int) {
	data, err := cbor.Marshal(value)
	require.NoError(t, err)
	received := new(T)
	require.NoError(t, cbor.Unmarshal(data, received))
	return received, len(data)
}

// evaluateInShards gives each camera and each consumer an observer of its own, which knows only the alerts that it
// received, and one more observer the rest.
func evaluateInShards(t *testing.T, truth *Truth, all *Observations) Result {
	rest := *all
	rest.Cameras, rest.Consumers = nil, nil
	parts := []Observations{rest}
	for _, camera := range all.Cameras {
		parts = append(parts, Observations{Cameras: []CameraObservation{camera}})
	}
	for _, consumer := range all.Consumers {
		part := Observations{Consumers: []ConsumerObservation{consumer}, Alerts: map[string]Alert{}}
		for _, delivery := range consumer.Deliveries {
			alert := all.Alerts[delivery.AlertID]
			alert.Stored = false
			part.Alerts[delivery.AlertID] = alert
		}
		parts = append(parts, part)
	}
	remoteTruth, _ := sendThroughCBOR(t, truth)
	var shares []*Share
	for _, part := range parts {
		share, _ := sendThroughCBOR(t, EvaluateShare(remoteTruth, &part))
		shares = append(shares, share)
	}
	return Conclude(truth, shares...)
}

// evaluateBothWays requires that a sharded evaluation gives the same verdict and figures as a single one.
func evaluateBothWays(t *testing.T, truth *Truth, observations *Observations) Result {
	expected, actual := Evaluate(truth, observations), evaluateInShards(t, truth, observations)
	assert.Equal(t, expected.ViolationCounts, actual.ViolationCounts)
	assert.Len(t, actual.Violations, len(expected.Violations))
	assert.Equal(t, expected.Measures, actual.Measures)
	assert.Equal(t, expected.Faults, actual.Faults)
	assert.Equal(t, expected.Series, actual.Series)
	return expected
}

func TestShareDoesNotGrowWithItsConsumers(t *testing.T) {
	r := newTestRun()
	_, smallSize := sendThroughCBOR(t, EvaluateShare(&r.Truth, &r.observations))
	r.observations.Consumers = slices.Repeat(r.observations.Consumers, 500)
	share, size := sendThroughCBOR(t, EvaluateShare(&r.Truth, &r.observations))
	assert.InDelta(t, smallSize, size, 16)
	assert.Empty(t, share.Observations.Cameras[0].Segments)
}

func TestViolationsBeyondTheReportedOnesAreCounted(t *testing.T) {
	r := newTestRun()
	for index := range 2 * maxReportedPerKind {
		r.observations.Violations = append(r.observations.Violations,
			NewViolation(SegmentLost, testCamera, time.Duration(50-index)*time.Second, "lost"))
	}
	result := evaluateInShards(t, &r.Truth, &r.observations)
	assert.Equal(t, 2*maxReportedPerKind, result.ViolationCounts[SegmentLost])
	assert.Len(t, result.Violations, maxReportedPerKind)
	assert.InDelta(t, 1, result.Violations[0].Seconds, 0)
}

func TestLateSimulatorExemptsOnlyItsCamerasAndThatTime(t *testing.T) {
	delay := []Interval{newInterval(10.1, 10.9)}
	loseSeconds := func(start, end int, cause cluster.GapCause) func(*testRun) {
		return func(r *testRun) { r.addGap(start, end, cause) }
	}
	for name, test := range map[string]struct {
		delays   []Interval
		editRun  func(*testRun)
		expected []Kind
	}{
		"stall in the delay": {delay, loseSeconds(10, 12, cluster.CauseCameraStalled), nil},
		"stall without one":  {nil, loseSeconds(10, 12, cluster.CauseCameraStalled), []Kind{FramesLost, WrongGapCause}},
		"loss before it":     {delay, loseSeconds(9, 12, cluster.CauseCameraStalled), []Kind{FramesLost}},
		"loss after it":      {delay, loseSeconds(10, 13, cluster.CauseCameraStalled), []Kind{FramesLost}},
		"wrong cause":        {delay, loseSeconds(10, 12, cluster.CauseAuthenticationFailed), []Kind{WrongGapCause}},
		"silent hole": {delay, func(r *testRun) {
			r.camera.Segments = slices.Delete(r.camera.Segments, 10, 11)
		}, []Kind{SilentHole}},
		"changed frame": {delay, func(r *testRun) {
			r.observations.Violations = []Violation{NewViolation(FrameChanged, testCamera, 10500*time.Millisecond, "changed")}
		}, []Kind{FrameChanged}},
		"late alert after it": {[]Interval{newInterval(27, 27.8)}, func(r *testRun) {
			r.observations.Consumers[1].Deliveries[0].ReceivedAt = 34 * time.Second
		}, []Kind{LateAlert}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newTestRun()
			r.Cameras[0].SimulatorDelays = test.delays
			test.editRun(r)
			result := evaluateBothWays(t, &r.Truth, &r.observations)
			assert.ElementsMatch(t, test.expected, slices.Collect(maps.Keys(result.ViolationCounts)), "%+v", result.Violations)
		})
	}
}

func TestPhasesFollowTheDefinitions(t *testing.T) {
	r := newTestRun()
	r.Machines = map[string]string{"capture-0": "first", "capture-1": "second"}
	r.addNodeFault(scenario.Kill, 10.5, ownerNode)
	r.Faults[0].Nodes = append(slices.Clip(r.Faults[0].Nodes), Node{Name: "control-0", Role: cluster.RoleControl})
	r.Elections = map[string][]time.Duration{"control-1": {time.Second, 11400 * time.Millisecond}, "control-2": {12 * time.Second}}
	r.observations.NodeFailures = map[string][]time.Duration{ownerNode.Name: {time.Second, 11700 * time.Millisecond}}
	r.camera.ReportingPeriods = []ReportingPeriod{{newInterval(0, 10.5), "capture-0"}, {newInterval(12.2, 60), "capture-1"}}
	for index := range r.camera.Segments {
		segment := &r.camera.Segments[index]
		segment.ID, segment.StoredAt = fmt.Sprint(1+min(index/10, 1), "-", index), segment.End+40*time.Millisecond
	}
	r.camera.Segments[12].AcknowledgedAt, r.camera.Segments[13].AcknowledgedAt = 19*time.Second, 20*time.Second
	r.addGap(10, 12, cluster.CauseCaptureFailover)
	alert := r.observations.Alerts["alert"]
	alert.RaisedAt = 30130 * time.Millisecond
	r.observations.Alerts["alert"] = alert

	result := evaluateBothWays(t, &r.Truth, &r.observations)
	maximums, lastMachines := map[string]float64{}, map[string]string{}
	for _, phase := range result.Phases {
		maximums[phase.Name], lastMachines[phase.Name] = phase.Max, phase.Machines.LastMachine
	}
	assert.Equal(t, map[string]float64{
		PhaseAlertTotal: 300, PhaseAlertSampling: 100, PhaseAlertAnalysis: 30, PhaseAlertDelivery: 70, PhaseAlertFanOut: 100,
		PhaseAlertTail: 0, PhaseSegmentTotal: 50, PhaseSegmentStorage: 40, PhaseSegmentDelivery: 10,
		PhaseFailoverDetection: 1200, PhaseFailoverFrame: 1500, PhaseFailoverAnalysis: 1700,
		PhaseFailoverAcknowledgement: 4550, PhaseFailoverBacklog: 9500, PhaseFailoverElection: 900,
	}, maximums)
	assert.Equal(t, "first", lastMachines[PhaseFailoverDetection])
	assert.Equal(t, "second", lastMachines[PhaseFailoverAcknowledgement])
	assert.InDelta(t, 4550, result.Faults[0].Measures["failover.first_acknowledgement_ms.max"], 0)
	assert.Equal(t, []float64{1, 0}, []float64{result.Measures[measureMoves], result.Measures[measureMovesWithoutFailure]})
}

func TestCameraThatLeftItsOwnerBeforeAFailureHasNoFailoverPhase(t *testing.T) {
	r := newTestRun()
	r.addNodeFault(scenario.Kill, 10.5, ownerNode)
	r.Faults[0].OwnedCameras, r.Faults[0].End = map[string]bool{testCamera: true}, 30*time.Second
	for index := range r.camera.Segments {
		r.camera.Segments[index].ID = fmt.Sprint(1+min(index/8, 1)+index/30, "-", index)
	}
	result := evaluateBothWays(t, &r.Truth, &r.observations)
	assert.False(t, slices.ContainsFunc(result.Phases, func(phase Phase) bool { return phase.Name == PhaseFailoverFrame }))
}
