package checker

import (
	"math"
	"time"
)

// The promised limits.
const (
	AlertLatencyLimit = 3 * time.Second
	RecordingLagLimit = 5 * time.Second
	FrameAgeLimit     = 3 * time.Second
)

const (
	// maxTimestampError bounds the difference between a frame's recorded and true capture time.
	maxTimestampError = 500 * time.Millisecond
	// FaultTail extends a fault's window in the report, to include the recovery from it.
	FaultTail          = 5 * time.Second
	maxReportedPerKind = 25
)

// Result is the verdict on a run.
type Result struct {
	// Violations holds the earliest violations of each kind, and ViolationCounts counts them all.
	Violations      []Violation  `json:"violations"`
	ViolationCounts map[Kind]int `json:"violation_counts"`
	CameraCount     int          `json:"camera_count"`
	OnsetToAlert    Percentiles  `json:"onset_to_alert_ms"`
	RecordingLag    Percentiles  `json:"recording_lag_ms"`
	FrameAge        Percentiles  `json:"frame_age_ms"`
	Checked         Counters     `json:"checked"`
	Measures        Measures     `json:"measures"`
	// Faults has one item for each of Truth.Faults, in the same order.
	Faults []FaultResult `json:"faults"`
	Shards []ShardResult `json:"shards"`
	Phases []Phase       `json:"phases"`
	Series []Point       `json:"series"`
}

// FaultResult holds the figures of one timeline entry.
type FaultResult struct {
	Name         string   `json:"name"`
	Type         string   `json:"fault"`
	StartSeconds float64  `json:"start_s"`
	EndSeconds   float64  `json:"end_s"`
	Nodes        []string `json:"nodes,omitempty"`
	CameraCount  int      `json:"camera_count,omitempty"`
	Measures     Measures `json:"measures"`
}

// Point holds one second's figures over the healthy cameras, by capture time.
type Point struct {
	Second             int         `json:"time_s"`
	OnsetToAlert       Percentiles `json:"onset_to_alert_ms"`
	RecordingLag       Percentiles `json:"recording_lag_ms"`
	FrameAge           Percentiles `json:"frame_age_ms"`
	AnalyzedFrameCount int         `json:"analyzed_frames"` // of all cameras
}

// evaluation is the state of one call of EvaluateShare or Conclude.
type evaluation struct {
	tally
	truth        *Truth
	observations *Observations
	run          Interval
	cameras      map[string]*cameraEvaluation

	// The following series and distributions are part of the tally.
	onsetToAlert, sampleToAlert timeSeries
	recordingLag, frameAge      timeSeries
	timestampError              *Distribution
	unrecordedDuration          *Distribution // has one sample for each camera
	resumeTimes, failoverGaps   map[*Fault]*Distribution
	// These have the samples of the cameras that are healthy for the whole run.
	alwaysHealthy struct{ onsetToAlert, recordingLag, frameAge *Distribution }
	shards        map[int]*shardEvaluation

	// checkedCounterCount is the number of cameras whose frame counters were checked.
	checkedCounterCount int
}

type cameraEvaluation struct {
	*CameraTruth
	observed   CameraObservation
	exemptions exemptions
	// unrecordedDuration sums the intervals of the run's frames that are in no segment.
	unrecordedDuration time.Duration
}

func (c *cameraEvaluation) addIfAlwaysHealthy(distribution *Distribution, at, value time.Duration) {
	if !c.exemptions.overlaps(scopeUnhealthy, Interval{0, math.MaxInt64}) {
		distribution.AddSample(c.ID, at, value)
	}
}

// Names of the counted measures.
const (
	measureLostFrames          = "lost_frames"
	measureUnrecordedFrames    = "unrecorded_frames"
	measureIntrusions          = "intrusions"
	measureMissedIntrusions    = "missed_intrusions"
	measureDuplicateAlerts     = "duplicate_alerts"
	measureStaleAlerts         = "stale_alerts"
	measureMoves               = "moves"
	measureMovesWithoutFailure = "moves_without_failure"
)

func (e *evaluation) evaluateCamera(camera *cameraEvaluation) {
	e.evaluateRecording(camera)
	e.unrecordedDuration.AddSample(camera.ID, 0, camera.unrecordedDuration)
	e.evaluateFrameAge(camera)
	e.countMoves(camera)
	e.measureSegmentPhases(camera)
	for index := range e.truth.Faults {
		if fault := &e.truth.Faults[index]; fault.isSlowdown() {
			e.measureSlowMachine(camera, index)
		} else if fault.isMachineFailure() {
			e.measureFailover(camera, index)
		}
	}
}

func newEvaluation(truth *Truth, observations *Observations) *evaluation {
	secondCount := (truth.Duration + time.Second - 1) / time.Second
	e := &evaluation{
		tally: newTally(), truth: truth, observations: observations, run: Interval{0, truth.Duration},
		cameras: map[string]*cameraEvaluation{}, shards: map[int]*shardEvaluation{},
		resumeTimes: map[*Fault]*Distribution{}, failoverGaps: map[*Fault]*Distribution{},
	}
	for name, series := range map[string]*timeSeries{
		"onset_to_alert": &e.onsetToAlert, "sample_to_alert": &e.sampleToAlert, "recording_lag": &e.recordingLag,
		"frame_age": &e.frameAge,
	} {
		*series = make(timeSeries, secondCount)
		e.Series[name] = *series
	}
	for name, distribution := range map[string]**Distribution{
		"timestamp_error": &e.timestampError, "always_healthy.onset_to_alert": &e.alwaysHealthy.onsetToAlert,
		"always_healthy.recording_lag": &e.alwaysHealthy.recordingLag, "always_healthy.frame_age": &e.alwaysHealthy.frameAge,
		"unrecorded": &e.unrecordedDuration,
	} {
		*distribution = e.getDistribution(distributionKey{Name: name})
	}
	for _, name := range []string{
		measureLostFrames, measureUnrecordedFrames, measureIntrusions, measureMissedIntrusions, measureDuplicateAlerts,
		measureStaleAlerts, measureMoves, measureMovesWithoutFailure,
	} {
		e.Counts[name] = make([]int, secondCount)
	}
	for index := range truth.Faults {
		e.resumeTimes[&truth.Faults[index]] = e.getDistribution(distributionKey{Name: "resume", Index: index})
		e.failoverGaps[&truth.Faults[index]] = e.getDistribution(distributionKey{Name: "failover_gap", Index: index})
	}
	observed := map[string]CameraObservation{}
	for _, camera := range observations.Cameras {
		observed[camera.ID] = camera
	}
	for index := range truth.Cameras {
		camera := &truth.Cameras[index]
		e.cameras[camera.ID] = &cameraEvaluation{
			CameraTruth: camera, observed: observed[camera.ID],
			exemptions: listExemptions(truth.Faults, camera, observed[camera.ID].ReportingPeriods),
		}
	}
	return e
}

// addViolation drops the violations that a camera caused by sending something other than its log.
func (e *evaluation) addViolation(violation Violation) {
	switch violation.Kind {
	case FrameChanged, WrongTimestamp, FalseAlert, WrongStaleMark:
		if camera := e.cameras[violation.Camera]; camera != nil &&
			camera.exemptions.covers(scopeContent, violation.getTime()) {
			return
		}
	}
	e.Violations = append(e.Violations, violation)
	e.ViolationCounts[violation.Kind]++
}

func (e *evaluation) addCount(measure string, at time.Duration) {
	if e.run.Contains(at) {
		e.Counts[measure][at/time.Second]++
	}
}

// evaluateFrameAge reports the worst sample of each period above the limit.
func (e *evaluation) evaluateFrameAge(camera *cameraEvaluation) {
	if !camera.Analyzed {
		return
	}
	excess := excessTracker{evaluation: e, kind: FrameAge, camera: camera.ID, limit: FrameAgeLimit}
	for index, ageMS := range camera.observed.FrameAgesMS {
		at, age := time.Duration(index)*frameAgePeriod, time.Duration(ageMS)*time.Millisecond
		if !camera.exemptions.covers(scopeAnalysis, at) {
			e.frameAge.addSample(camera.ID, at, age)
			e.getShard(camera.observed.ShardIndex).frameAge.AddSample(camera.ID, at, age)
			camera.addIfAlwaysHealthy(e.alwaysHealthy.frameAge, at, age)
			excess.addSample(at, age)
		}
	}
	excess.flushViolation()
}

// excessTracker turns each run of consecutive samples at or above limit into one violation.
type excessTracker struct {
	evaluation   *evaluation
	kind         Kind
	camera       string
	limit        time.Duration
	start, worst time.Duration
}

func (t *excessTracker) addSample(at, value time.Duration) {
	if value < t.limit {
		t.flushViolation()
		return
	}
	if t.worst == 0 {
		t.start = at
	}
	t.worst = max(t.worst, value)
}

func (t *excessTracker) flushViolation() {
	if t.worst > 0 {
		t.evaluation.addViolation(NewViolation(t.kind, t.camera, t.start, "%s reached %v, and the limit is %v", t.kind,
			t.worst.Round(time.Millisecond), t.limit))
		t.worst = 0
	}
}

func (e *evaluation) buildResult() Result {
	result := Result{
		Violations: []Violation{}, ViolationCounts: e.ViolationCounts, CameraCount: len(e.truth.Cameras),
		OnsetToAlert: e.onsetToAlert.getPercentiles(e.run), RecordingLag: e.recordingLag.getPercentiles(e.run),
		FrameAge: e.frameAge.getPercentiles(e.run), Checked: e.observations.Counters,
		Measures: e.measureRun(), Faults: []FaultResult{}, Series: e.buildSeries(), Shards: e.buildShardResults(),
		Phases: e.buildPhases(),
	}
	e.trimViolations()
	for _, violation := range e.Violations {
		for _, fault := range e.truth.Faults {
			if (Interval{fault.Start - failoverMargin, fault.End + FaultTail}).Contains(violation.getTime()) {
				violation.Faults = append(violation.Faults, fault.Name)
			}
		}
		result.Violations = append(result.Violations, violation)
	}
	for index := range e.truth.Faults {
		result.Faults = append(result.Faults, e.measureFault(index))
	}
	return result
}
