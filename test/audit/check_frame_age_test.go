//go:build linux

package audit

import (
	"context"
	"encoding/json"
	"time"
)

const frameAgeLimit = 3 * time.Second

// consumeAnalysisEvents records each advance of a camera's newest analyzed frame that the gateway delivers first.
func (a *audit) consumeAnalysisEvents(ctx context.Context, gateway client) {
	for sleepContext(ctx, 50*time.Millisecond) {
		streamEvents(ctx, gateway, "type=analysis", "", func(fields map[string]string) {
			var progress struct {
				NewestMillis map[string]int64 `json:"newest_analyzed_ms"`
			}
			if fields["event"] != "analysis" {
				return
			}
			if json.Unmarshal([]byte(fields["data"]), &progress) != nil {
				a.addFinding("event-malformed", time.Now(), "%s: %s", gateway.name, fields["data"])
			}
			a.mutex.Lock()
			defer a.mutex.Unlock()
			now := time.Now()
			for id, millis := range progress.NewestMillis {
				times, captureTime := a.analyzedTimes[id], time.UnixMilli(millis)
				if len(times) == 0 || captureTime.After(times[len(times)-1].value) {
					a.analyzedTimes[id] = append(times, observation[time.Time]{call: interval{now, now}, value: captureTime})
				}
			}
		})
	}
}

// checkFrameAges bounds the age of each healthy camera's newest analyzed frame, which is greatest just before the
// next one is reported. The age includes the event's delivery.
func (a *audit) checkFrameAges() {
	for _, id := range a.simulator.cameraIDs {
		times := a.analyzedTimes[id]
		if len(times) == 0 {
			a.addFinding("nothing-checked", time.Now(), "%s has no analysis event", id)
		}
		for index, analyzed := range times {
			newest := interval{analyzed.value, a.window.End}
			if index+1 < len(times) {
				newest.End = times[index+1].call.End
			}
			a.addCount("frame_ages", 1)
			if age := newest.End.Sub(newest.Start); age > frameAgeLimit && !a.isLossPermitted(id, newest) &&
				!a.hasFault(newest, func(fault faultRecord) bool { return fault.stopsAnalysis || fault.stopsService }) {
				a.addFinding("late/frame-age", newest.End, "%s (%s) has a frame age of %s", id,
					a.simulator.specs[id]["priority"], age)
			}
		}
	}
}
