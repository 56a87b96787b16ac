package bench

import (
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
		shardResult: shardResult{Observations: &checker.Observations{}},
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
