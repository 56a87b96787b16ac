//go:build linux

package audit

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"
)

// checkCameraFilters adds consumers of one camera, of another and of all to each gateway. The other
// consumers must have ended: while one has no filter, capture nodes send its gateway every segment event.
func (a *audit) checkCameraFilters() {
	var consumers sync.WaitGroup
	defer consumers.Wait()
	ctx, cancel := context.WithCancel(a.t.Context())
	defer cancel()
	ids := a.simulator.cameraIDs
	for index, gateway := range a.gateways {
		for _, filter := range []string{ids[index%len(ids)], ids[(index+1)%len(ids)], ""} {
			var received sync.Map
			consumers.Go(func() { a.consumeFilteredSegments(ctx, gateway, filter, &received) })
			err := waitUntil(processTimeout, func() error {
				missing := slices.DeleteFunc(slices.Clone(ids), func(id string) bool {
					_, isReceived := received.Load(id)
					return isReceived || filter != "" && id != filter
				})
				if len(missing) > 0 {
					return fmt.Errorf("no segment event of %v", missing)
				}
				return nil
			})
			a.addCount("camera_filters", 1)
			if err != nil {
				a.addFinding("filter-omits-camera", time.Now(), "%s with filter %q: %v", gateway.name, filter, err)
				return
			}
		}
	}
}

// consumeFilteredSegments adds each segment event's camera to received. filter is a camera ID, or empty for all.
func (a *audit) consumeFilteredSegments(ctx context.Context, gateway client, filter string, received *sync.Map) {
	query := "type=segment"
	if filter != "" {
		query += "&camera=" + filter
	}
	for sleepContext(ctx, 50*time.Millisecond) {
		streamEvents(ctx, gateway, query, "", func(fields map[string]string) {
			var announced segment
			if fields["event"] != "segment" {
				return
			}
			if json.Unmarshal([]byte(fields["data"]), &announced) != nil || filter != "" && announced.Camera != filter {
				a.addFinding("filter-wrong-event", time.Now(), "%s with filter %q delivered %s", gateway.name, filter,
					fields["data"])
			}
			received.Store(announced.Camera, true)
		})
	}
}
