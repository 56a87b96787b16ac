package bench

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/lab/checker"
	"github.com/faircam/faircam/internal/lab/scenario"
)

func newEmptyRecord() *runRecord {
	return &runRecord{
		Start: time.Unix(1000, 0), Truth: checker.Truth{Duration: time.Minute},
		Observations: &checker.Observations{},
	}
}

func TestExternalFaultOutsideItsToleranceNeedsItsTrueTime(t *testing.T) {
	for name, test := range map[string]struct {
		observedStart *time.Duration
		given         externalFault
		isValid       bool
	}{
		"on time":      {observedStart: new(11 * time.Second), isValid: true},
		"late":         {observedStart: new(18 * time.Second)},
		"early":        {observedStart: new(7500 * time.Millisecond)},
		"not observed": {},
		"late, with time": {
			observedStart: new(18 * time.Second), given: externalFault{start: time.Unix(1018, 0)}, isValid: true,
		},
	} {
		record := newEmptyRecord()
		record.Truth.Faults = []checker.Fault{{
			Name: "crash", Type: scenario.Kill, Interval: checker.Interval{Start: 10 * time.Second, End: 30 * time.Second},
			IsExternal: true, Tolerance: 2 * time.Second, ObservedStart: test.observedStart,
		}}
		record.applyExternalFaults(map[string]externalFault{"crash": test.given})
		assert.Equal(t, test.isValid, buildReport(scenario.Scenario{}, record, time.Second).Valid, name)
	}
}

func TestObserverThatFellBehindMakesTheRunInvalid(t *testing.T) {
	record := newEmptyRecord()
	record.Observations.Shards = []checker.ShardObservation{
		{Index: 0, TimerDelays: map[int]time.Duration{5: 900 * time.Millisecond}},
		{Index: 1, EventDelays: map[int]time.Duration{7: 3 * time.Second}},
	}
	report := buildReport(scenario.Scenario{}, record, time.Second)
	assert.False(t, report.Passed)
	assert.Len(t, report.InvalidReasons, 1)
	assert.Contains(t, report.InvalidReasons[0], "shard 1 fell behind by 3000 ms at 7 s")
}

func TestLateSimulatorsMakeTheRunInvalidAboveHalfAPercent(t *testing.T) {
	for cameraCount, isValid := range map[int]bool{8: true, 7: false} {
		record := newEmptyRecord()
		record.Truth.Cameras = slices.Repeat([]checker.CameraTruth{{FPS: 5, GOP: time.Second}}, cameraCount)
		delay := checker.Interval{Start: 10 * time.Second, End: 10500 * time.Millisecond} // It exempts 2.25 s.
		record.Truth.Cameras[0].SimulatorDelays = []checker.Interval{delay, delay}
		record.SimulatorDelays = []simulatorDelay{{"http://late", delay}}
		report := buildReport(scenario.Scenario{}, record, time.Second)
		assert.Equal(t, isValid, report.Valid, report.InvalidReasons)
		assert.Equal(t, []string{"simulator http://late fell behind by up to 500ms, at 10.0 s"}, report.SimulatorDelays)
	}
}

func TestSavedRunWithoutObservationsRefusesAnotherFaultTime(t *testing.T) {
	record := newEmptyRecord()
	record.Truth.Faults = []checker.Fault{{Name: "crash", Type: scenario.Kill, IsExternal: true}}
	record.Share = checker.EvaluateShare(&record.Truth, &checker.Observations{})
	assert.NoError(t, record.applyLaterFaults(nil))
	assert.ErrorContains(t, record.applyLaterFaults(map[string]externalFault{"crash": {start: time.Unix(1018, 0)}}),
		"--save-observations")
}

func TestMachineTimeIsSplitAcrossARestart(t *testing.T) {
	second := processSample{
		At: 2 * time.Second, CPUSeconds: 3, CalibratedSeconds: 1, RunQueueSeconds: 4, HostBusySeconds: 4, HostStolenSeconds: 1,
		HostIdleSeconds: 3,
	}
	history := processHistory{
		Node: checker.Node{Machine: "m"}, Samples: []processSample{{}, second, {At: 9 * time.Second, StartTime: 8}},
	}
	assert.Equal(t, []MachineUsage{{
		Machine: "m", CalibratedCores: 1, WorkCores: 2, WaitingCores: 4, BusyPercent: 50, StolenPercent: 12.5, IdlePercent: 37.5,
	}}, summarizeMachines([]processHistory{history, history}))
}

func TestUnboundedMemoryFailsTheRun(t *testing.T) {
	record := newEmptyRecord()
	record.Processes = []processHistory{{
		Node:    checker.Node{Role: cluster.RoleCapture},
		Samples: []processSample{{}, {At: time.Second, RSSBytes: 600 * mebibyte}},
	}}
	report := buildReport(scenario.Scenario{}, record, time.Second)
	assert.Equal(t, map[checker.Kind]int{checker.MemoryGrowth: 1}, report.ViolationCounts)
	assert.False(t, report.Passed || report.TargetsMet)
}
