package capture

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/faircam/faircam/internal/base/clock"
)

func TestRecordingIsBehindOnlyWhereMoreCPUCouldHelp(t *testing.T) {
	const cameraCount, now = 40, clock.Time(time.Hour)
	timely := recordingProgress{lastArrival: now, lastAcknowledgement: now}
	waiting := recordingProgress{lastArrival: now, storageWait: 2 * time.Second}
	for name, test := range map[string]struct {
		late       recordingProgress
		lateCount  int
		cpuWait    time.Duration
		isExpected bool
	}{
		"a third waits for storage":    {late: waiting, lateCount: 13, isExpected: true},
		"a third is received late":     {late: recordingProgress{lastArrival: now, receiveDelay: time.Second}, lateCount: 13, isExpected: true},
		"one waits on a starved node":  {late: waiting, lateCount: 1, cpuWait: 2 * severeCPUWait, isExpected: true},
		"a few are far behind":         {late: recordingProgress{storageWait: time.Minute}, lateCount: 3, isExpected: true},
		"one is stuck":                 {late: recordingProgress{storageWait: time.Hour}, lateCount: 1},
		"one waits":                    {late: waiting, lateCount: 1},
		"none waits on a starved node": {cpuWait: 2 * severeCPUWait},
		"one waits for the encoder":    {late: recordingProgress{encoderWait: 300 * time.Millisecond}, lateCount: 1, cpuWait: severeCPUWait, isExpected: true},
		"a burst fills the encoder":    {late: recordingProgress{encoderWait: time.Second}, lateCount: 13, cpuWait: 2 * time.Millisecond},
		"storage is unavailable":       {late: waiting, lateCount: cameraCount},
		"most have vanished":           {late: recordingProgress{lastArrival: now.Add(-time.Second), receiveDelay: time.Second}, lateCount: 35},
	} {
		cameras := slices.Concat(slices.Repeat([]recordingProgress{test.late}, test.lateCount),
			slices.Repeat([]recordingProgress{timely}, cameraCount-test.lateCount))
		assert.Equal(t, test.isExpected, isRecordingBehind(cameras, test.cpuWait, now), name)
	}
}
