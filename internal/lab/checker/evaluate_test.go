package checker

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/lab/scenario"
)

func newInterval(startSeconds, endSeconds float64) Interval {
	return Interval{time.Duration(startSeconds * 1e9), time.Duration(endSeconds * 1e9)}
}

// testRun is a correct 60 s run of one camera, with an intrusion at 30 s and two consumers.
type testRun struct {
	Truth
	observations Observations
	camera       *CameraObservation
}

func newTestRun() *testRun {
	camera := CameraObservation{
		ID: testCamera, FrameAgesMS: slices.Repeat([]uint16{150}, 600), AnalyzedCounts: slices.Repeat([]uint8{5}, 60),
		ReportingPeriods: []ReportingPeriod{{newInterval(0, 60), "capture-0"}},
	}
	for second := range uint64(60) {
		interval, first := newInterval(float64(second), float64(second+1)), testOriginSequence+second*testFPS
		camera.Segments = append(camera.Segments, Segment{
			Interval: interval, AcknowledgedAt: interval.End + 50*time.Millisecond, FirstFrameTime: interval.Start,
			FrameCount: testFPS, FirstSequence: first, LastSequence: first + testFPS - 1,
		})
	}
	r := &testRun{Truth: Truth{Duration: time.Minute, Cameras: []CameraTruth{newCameraTruth(newInterval(30, 32))}}}
	r.observations = Observations{
		Cameras: []CameraObservation{camera},
		Alerts:  map[string]Alert{"alert": {Camera: testCamera, CaptureTime: 30100 * time.Millisecond, Stored: true}},
	}
	for index, url := range []string{"http://first", "http://second"} {
		r.observations.Consumers = append(r.observations.Consumers, ConsumerObservation{
			GatewayCount: 2, Connections: []Connection{{GatewayURL: url}},
			Deliveries: []Delivery{{AlertID: "alert", ReceivedAt: time.Duration(30200+100*index) * time.Millisecond}},
		})
	}
	r.camera = &r.observations.Cameras[0]
	return r
}

func (r *testRun) addGap(startSecond, endSecond int, cause cluster.GapCause) {
	r.camera.Segments = slices.Delete(r.camera.Segments, startSecond, endSecond)
	r.camera.Gaps = append(r.camera.Gaps, Gap{newInterval(float64(startSecond), float64(endSecond)), cause})
}

func (r *testRun) setEpoch(firstIndex, endIndex, epoch int) {
	for index := firstIndex; index < endIndex; index++ {
		r.camera.Segments[index].ID = fmt.Sprint(epoch, "-", index)
	}
}

func (r *testRun) addNodeFault(fault scenario.Fault, startSeconds float64, nodes ...Node) {
	r.Faults = append(r.Faults, Fault{Interval: newInterval(startSeconds, startSeconds+15), Type: fault, Nodes: nodes})
}

func (r *testRun) addCameraFault(fault scenario.Fault) {
	interval := newInterval(10, 20)
	r.Faults = append(r.Faults, Fault{Interval: interval, Type: fault, Cameras: map[string]Interval{testCamera: interval}})
}

var (
	ownerNode   = Node{Name: "capture-0", Role: cluster.RoleCapture}
	recordNodes = []Node{{Role: cluster.RoleRecord, Machine: "first"}, {Role: cluster.RoleRecord, Machine: "second"}}
)

func TestHealthFollowsFromInjectedFaults(t *testing.T) {
	failOver := func(fault scenario.Fault, node Node, endSecond int, cause cluster.GapCause) func(*testRun) {
		return func(r *testRun) {
			r.addNodeFault(fault, 10.5, node)
			r.addGap(10, endSecond, cause)
		}
	}
	loseFrames := func(fault scenario.Fault, endSecond int, cause cluster.GapCause) func(*testRun) {
		return func(r *testRun) {
			r.addCameraFault(fault)
			r.addGap(10, endSecond, cause)
		}
	}
	raiseSecondAlert := func(fault scenario.Fault, second Alert) func(*testRun) {
		return func(r *testRun) {
			r.addNodeFault(fault, 30.2, ownerNode)
			second.Camera, second.CaptureTime, second.Stored = testCamera, 31*time.Second, true
			r.observations.Alerts["second"] = second
		}
	}
	raiseAlertInPartition := func(standbyCameras map[string]bool) func(*testRun) {
		return func(r *testRun) {
			raiseSecondAlert(scenario.Partition, Alert{SameAs: []string{"alert"}})(r)
			r.Faults[0].Nodes = []Node{{Name: "capture-1", Role: cluster.RoleCapture}}
			r.Faults[0].StandbyCameras = standbyCameras
		}
	}
	delaySegmentNearBurst := func(index int) func(*testRun) {
		return func(r *testRun) {
			r.addCameraFault(scenario.Burst)
			r.Faults[0].Cameras[testCamera] = newInterval(10.8, 20)
			r.camera.Segments[index].AcknowledgedAt = 17 * time.Second
		}
	}
	dateLateInCongestion := func(lacksSenderReports bool) func(*testRun) {
		return func(r *testRun) {
			r.addCameraFault(scenario.Congest)
			r.Cameras[0].LacksSenderReports = lacksSenderReports
			r.camera.Segments[12].FirstFrameTime += 800 * time.Millisecond
			r.camera.Segments[12].TimeError = time.Second
		}
	}
	countFrames := func(count int64) func(*testRun) {
		return func(r *testRun) {
			r.observations.FrameCounts = map[string][]FrameCount{
				testCamera: {{ownerNode.Name, 10, 0}, {ownerNode.Name, 10 + count, time.Minute}},
			}
		}
	}
	for _, test := range []struct {
		name     string
		editRun  func(r *testRun)
		expected []Kind
	}{
		{"vanished camera", loseFrames(scenario.Vanish, 22, cluster.CauseCameraUnreachable), nil},
		{"camera resumes too late", loseFrames(scenario.Vanish, 25, cluster.CauseCameraUnreachable), []Kind{FramesLost}},
		{"camera never resumes", loseFrames(scenario.Vanish, 60, cluster.CauseCameraUnreachable), []Kind{FramesLost}},
		{
			"wrong camera-side cause", loseFrames(scenario.RejectAuth, 22, cluster.CauseCameraUnreachable),
			[]Kind{WrongGapCause},
		},
		{
			"raised bitrate is healthy", loseFrames(scenario.BitrateIncrease, 12, cluster.CauseOverRate),
			[]Kind{FramesLost, WrongGapCause},
		},
		{
			"congestion blamed on a failover", loseFrames(scenario.Congest, 12, cluster.CauseCaptureFailover),
			[]Kind{WrongGapCause},
		},
		{"congested camera changes owner", func(r *testRun) {
			loseFrames(scenario.Congest, 12, cluster.CauseCaptureFailover)(r)
			r.setEpoch(10, 58, 1)
			r.setEpoch(9, 11, 2)
		}, []Kind{CongestionBlamedOnMove}},
		{"congested camera with RTCP is dated late", dateLateInCongestion(false), []Kind{WrongTimestamp}},
		{"congested camera without RTCP is dated late", dateLateInCongestion(true), []Kind{LateWithoutRTCP}},
		{"gap without a missing frame at a fault", func(r *testRun) {
			r.addCameraFault(scenario.Congest)
			r.camera.Segments[11].End -= time.Millisecond
			r.camera.Segments[12].TimeError = 100 * time.Millisecond
			r.camera.Gaps = []Gap{{Interval{r.camera.Segments[11].End, 12 * time.Second}, cluster.CauseDiscontinuity}}
		}, []Kind{UnprovedJoin}},
		{"import in a congested epoch blamed on a failover", func(r *testRun) {
			loseFrames(scenario.Congest, 12, cluster.CauseCaptureFailover)(r)
			r.setEpoch(9, 10, 2)
		}, []Kind{WrongGapCause}},
		{"open gap shown late", func(r *testRun) {
			loseFrames(scenario.Vanish, 22, cluster.CauseCameraUnreachable)(r)
			r.camera.UnindexedSilences = []Interval{newInterval(10, 15)}
		}, []Kind{GapShownLate}},
		{"bounded failover gap", failOver(scenario.Kill, ownerNode, 14, cluster.CauseCaptureFailover), nil},
		{"unbounded failover gap", failOver(scenario.Kill, ownerNode, 24, cluster.CauseCaptureFailover), []Kind{FramesLost}},
		{
			"failover blamed on the camera", failOver(scenario.Kill, ownerNode, 14, cluster.CauseCameraStalled),
			[]Kind{WrongGapCause},
		},
		{
			"another capture node fails", failOver(scenario.Kill, Node{Name: "capture-1"}, 14, cluster.CauseCaptureFailover),
			[]Kind{FramesLost},
		},
		{
			"graceful stop loses frames", failOver(scenario.Terminate, ownerNode, 11, cluster.CauseCaptureFailover),
			[]Kind{FramesLost},
		},
		{"critical camera loses frames", func(r *testRun) {
			failOver(scenario.Kill, ownerNode, 11, cluster.CauseCaptureFailover)(r)
			r.Cameras[0].Priority = cluster.PriorityCritical
		}, []Kind{FramesLost}},
		{"lag on a slow disk", func(r *testRun) {
			r.addNodeFault(scenario.SlowDisk, 10, recordNodes[0])
			r.camera.Segments[12].AcknowledgedAt = 17 * time.Second
		}, []Kind{RecordingLag}},
		{"unread segment that was acknowledged after its expiry", func(r *testRun) {
			r.camera.Segments[12].AcknowledgedAt, r.camera.Segments[12].FrameCount = 35*time.Second, 0
		}, []Kind{RecordingLag}},
		{"lag of the segment in which the camera's burst begins", delaySegmentNearBurst(10), nil},
		{"lag of the segment before the camera's burst", delaySegmentNearBurst(9), []Kind{RecordingLag}},
		{"lag while two record machines are down", func(r *testRun) {
			r.addNodeFault(scenario.Kill, 10, recordNodes...)
			r.camera.Segments[12].AcknowledgedAt = 27 * time.Second
		}, nil},
		{"frame age on a hung detector", func(r *testRun) {
			r.addNodeFault(scenario.HangDetector, 10, Node{Role: cluster.RoleDetect})
			r.camera.FrameAgesMS[130] = 3000
		}, []Kind{FrameAge}},
		{"one consumer is late", func(r *testRun) {
			r.observations.Consumers[1].Deliveries[0].ReceivedAt = 34 * time.Second
		}, []Kind{LateAlert}},
		{"consumer of a paused gateway is late", func(r *testRun) {
			r.addNodeFault(scenario.Pause, 29, Node{APIURL: "http://second", Role: cluster.RoleGateway})
			r.observations.Consumers[1].Deliveries[0].ReceivedAt = 34 * time.Second
		}, []Kind{LateAlert}},
		{"consumer of a partitioned gateway is late", func(r *testRun) {
			r.addNodeFault(scenario.Partition, 29, Node{APIURL: "http://second", Role: cluster.RoleGateway})
			r.observations.Consumers[1].Deliveries[0].ReceivedAt = 34 * time.Second
		}, nil},
		{"slow owner", failOver(scenario.LimitLink, ownerNode, 14, cluster.CauseCaptureFailover), nil},
		{"slow owner without an allowance", func(r *testRun) {
			failOver(scenario.LimitCPU, ownerNode, 14, cluster.CauseCaptureFailover)(r)
			r.Faults[0].ExemptsNoCamera = true
		}, []Kind{FramesLost}},
		{
			"slow owner blames the camera", failOver(scenario.LimitCPU, ownerNode, 14, cluster.CauseCameraUnreachable),
			[]Kind{WrongGapCause},
		},
		{
			"another machine is slow", failOver(scenario.LimitLink, recordNodes[0], 14, cluster.CauseCaptureFailover),
			[]Kind{FramesLost},
		},
		{"closed session before a rejected login", func(r *testRun) {
			loseFrames(scenario.RejectAuth, 22, cluster.CauseCameraUnreachable)(r)
			r.camera.Gaps[0].End = 11 * time.Second
			r.camera.Gaps = append(r.camera.Gaps, Gap{newInterval(11, 22), cluster.CauseAuthenticationFailed})
		}, nil},
		{"late login after a rejection", loseFrames(scenario.RejectAuth, 26, cluster.CauseAuthenticationFailed), []Kind{LoginBackoff}},
		{"move of a camera with one session", func(r *testRun) {
			r.Cameras[0].HasSingleSession = true
			r.camera.ReportingPeriods = []ReportingPeriod{{newInterval(0, 10), "capture-0"}, {newInterval(11, 60), "capture-1"}}
			r.addGap(10, 11, cluster.CauseCaptureFailover)
		}, []Kind{OneSessionMove}},
		{"wrong cause beside a right one", func(r *testRun) {
			loseFrames(scenario.Vanish, 22, cluster.CauseCameraUnreachable)(r)
			r.camera.Gaps[0].End = 20 * time.Second
			r.camera.Gaps = append(r.camera.Gaps, Gap{newInterval(20, 22), cluster.CauseAuthenticationFailed})
		}, []Kind{WrongGapCause}},
		{"repeated frames are recorded twice", func(r *testRun) {
			r.addCameraFault(scenario.ResendOld)
			r.camera.Segments[12].FirstSequence--
			r.camera.Segments[12].FirstFrameTime -= time.Second / testFPS
		}, []Kind{DuplicateFrame}},
		{
			"second alert in a drain", raiseSecondAlert(scenario.Drain, Alert{SameAs: []string{"alert"}}),
			[]Kind{DuplicateAlert},
		},
		{"linked second alert after a crash", raiseSecondAlert(scenario.Kill, Alert{SameAs: []string{"alert"}}), nil},
		{"unlinked second alert after a crash", raiseSecondAlert(scenario.Kill, Alert{}), []Kind{DuplicateAlert}},
		{"unlinked second alert in a pause", raiseSecondAlert(scenario.Pause, Alert{}), []Kind{DuplicateAlert}},
		{"linked second alert of a partitioned standby", raiseAlertInPartition(map[string]bool{testCamera: true}), []Kind{StandbySecondAlert}},
		{"linked second alert in another node's partition", raiseAlertInPartition(nil), []Kind{DuplicateAlert}},
		{"time error does not make an alert stale", func(r *testRun) {
			r.observations.Alerts["alert"] = Alert{
				Camera: testCamera, CaptureTime: 30100 * time.Millisecond, TimeError: 11 * time.Second, Stored: true,
			}
		}, []Kind{WrongStaleMark}},
		{"all samples are counted", countFrames(300), nil},
		{"skipped samples are not counted", countFrames(200), []Kind{UncountedSkips}},
		{"consumer of a failed gateway misses an alert", func(r *testRun) {
			r.addNodeFault(scenario.Kill, 29, Node{APIURL: "http://second"})
			r.observations.Consumers[1].Deliveries = nil
		}, []Kind{AlertNotDelivered}},
		{"replay is not marked stale", func(r *testRun) {
			consumer := &r.observations.Consumers[0]
			consumer.Deliveries = append(consumer.Deliveries, Delivery{AlertID: "alert", ReceivedAt: 45 * time.Second})
		}, []Kind{WrongStaleMark}},
		{"alert is not stored", func(r *testRun) {
			r.observations.Alerts["alert"] = Alert{Camera: testCamera, CaptureTime: 30 * time.Second}
		}, []Kind{AlertNotStored}},
		{"camera was not observed", func(r *testRun) { r.observations.Cameras = nil }, []Kind{SilentHole, FramesLost}},
	} {
		t.Run(test.name, func(t *testing.T) {
			r := newTestRun()
			test.editRun(r)
			result := evaluateBothWays(t, &r.Truth, &r.observations)
			assert.ElementsMatch(t, test.expected, slices.Collect(maps.Keys(result.ViolationCounts)), "%+v", result.Violations)
		})
	}
}

func TestSilentHoleDescribesTheNextSegment(t *testing.T) {
	for endSecond, expected := range map[int]string{20: "first seen at 21.050 s", 60: "no later segment was seen"} {
		r := newTestRun()
		r.camera.Segments = slices.Delete(r.camera.Segments, 10, endSecond)
		result := Evaluate(&r.Truth, &r.observations)
		assert.EqualValues(t, 1, result.ViolationCounts[SilentHole])
		assert.Contains(t, fmt.Sprint(result.Violations), expected)
	}
}

func TestMeasuresFollowTheDefinitions(t *testing.T) {
	r := newTestRun()
	r.addCameraFault(scenario.Vanish)
	r.addGap(10, 22, cluster.CauseCameraUnreachable)
	result := Evaluate(&r.Truth, &r.observations)
	assert.Equal(t, Percentiles{P50: 300, P99: 300, Max: 300, Count: 1, WorstCamera: testCamera, WorstSeconds: 30},
		result.OnsetToAlert)
	assert.InDelta(t, 1050, result.RecordingLag.Max, 0)
	assert.InDelta(t, 600, result.RecordingLag.P50, 60)
	assert.InDelta(t, 2000, result.Faults[0].Measures["resume_ms.max"], 0)
	assert.InDelta(t, 120, result.Measures[measureUnrecordedFrames], 0)
	assert.Zero(t, result.Series[15].FrameAge.Count, "an unhealthy camera has no samples")
}

func TestAlwaysHealthyMeasuresOmitACameraThatHadAFault(t *testing.T) {
	r := newTestRun()
	withoutFault := Evaluate(&r.Truth, &r.observations).Measures
	r.addCameraFault(scenario.Vanish)
	withFault := Evaluate(&r.Truth, &r.observations).Measures
	for name, expected := range map[string]float64{
		"onset_to_alert_ms.max": 300, "recording_lag_ms.max": 1050, "frame_age_ms.max": 150,
	} {
		assert.InDelta(t, expected, withoutFault["always_healthy."+name], 0)
		assert.Contains(t, withFault, name)
		assert.NotContains(t, withFault, "always_healthy."+name)
	}
}

func TestJainIndexComparesCamerasOfOnePriority(t *testing.T) {
	r := newTestRun()
	for id, priority := range map[string]cluster.Priority{
		"starved": cluster.PriorityNormal, "other": cluster.PriorityHigh,
	} {
		truth, observed := newCameraTruth(), *r.camera
		truth.ID, truth.Priority, observed.ID, observed.AnalyzedCounts = id, priority, id, slices.Repeat([]uint8{1}, 60)
		r.Cameras, r.observations.Cameras = append(r.Cameras, truth), append(r.observations.Cameras, observed)
	}
	measures := Evaluate(&r.Truth, &r.observations).Measures
	assert.InDelta(t, 36.0/52, measures["jain_index"], 1e-9)
	assert.InDelta(t, 1, measures["sampling_fps.min"], 0)
}

func TestFrameAgeGrowsWhileNoNodeReports(t *testing.T) {
	tracker := newAnalysisTracker(time.Second)
	tracker.addReport("capture-0", -50*time.Millisecond, 20*time.Millisecond)
	tracker.addReport("capture-1", 400*time.Millisecond, 430*time.Millisecond)
	tracker.addReport("capture-0", -50*time.Millisecond, 510*time.Millisecond)
	assert.Equal(t, []uint16{70, 150, 250, 350, 30, 110}, tracker.agesMS)
	assert.Equal(t, []uint8{2}, tracker.analyzedCounts)
}
