package checker

import (
	"math"
	"slices"
	"sync"
	"time"
)

// reportingTimeout is the silence that ends a node's ReportingPeriod.
const reportingTimeout = time.Second

// analysisTracker turns the capture nodes' progress reports about one camera into frame age samples.
// A sample is the observer's time minus the newest capture time reported so far, so a node that
// stops reporting makes the age grow.
type analysisTracker struct {
	mutex          sync.Mutex
	newest         time.Duration
	sampleCount    int // of the whole run
	agesMS         []uint16
	analyzedCounts []uint8
	periods        []ReportingPeriod
}

func newAnalysisTracker(duration time.Duration) *analysisTracker {
	return &analysisTracker{
		newest: -time.Hour, sampleCount: int(duration / frameAgePeriod), analyzedCounts: make([]uint8, duration/time.Second),
	}
}

func (t *analysisTracker) addReport(node string, newest, receivedAt time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.extendReportingPeriod(node, receivedAt)
	index := int(receivedAt / frameAgePeriod)
	t.fillSamples(index)
	if second := int(receivedAt / time.Second); newest > t.newest && receivedAt >= 0 && second < len(t.analyzedCounts) {
		t.analyzedCounts[second]++
	}
	t.newest = max(t.newest, newest)
	if receivedAt >= 0 && index == len(t.agesMS) && index < t.sampleCount {
		t.appendSample(receivedAt)
	}
}

// fillSamples adds a sample at the start of each period before endIndex that had no report.
func (t *analysisTracker) fillSamples(endIndex int) {
	for len(t.agesMS) < min(endIndex, t.sampleCount) {
		t.appendSample(time.Duration(len(t.agesMS)) * frameAgePeriod)
	}
}

func (t *analysisTracker) appendSample(at time.Duration) {
	t.agesMS = append(t.agesMS, uint16(min(max((at-t.newest).Milliseconds(), 0), math.MaxUint16)))
}

func (t *analysisTracker) extendReportingPeriod(node string, at time.Duration) {
	for index, period := range slices.Backward(t.periods) {
		if period.Node == node && at < period.End+reportingTimeout {
			t.periods[index].End = max(period.End, at+frameAgePeriod)
			return
		}
	}
	t.periods = append(t.periods, ReportingPeriod{Interval: Interval{at, at + frameAgePeriod}, Node: node})
}
