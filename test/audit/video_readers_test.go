//go:build linux

package audit

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"
)

// readAcknowledgedVideo reads an acknowledged segment, or an MP4 file that ends with it.
func (a *audit) readAcknowledgedVideo(gateway client, random *rand.Rand) {
	events := a.getSegmentEvents()
	if len(events) == 0 {
		return
	}
	if random.IntN(2) == 0 {
		events = events[max(0, len(events)-4*len(a.simulator.cameraIDs)):]
	}
	acknowledged := pickRandom(random, events).value
	if random.IntN(2) == 0 {
		a.recordSegmentRead(gateway, acknowledged)
	} else {
		a.recordExport(gateway, acknowledged, time.Duration(random.Int64N(int64(6*time.Second))))
	}
}

func (a *audit) getSegmentEvents() []observation[segment] {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.segmentEvents
}

// followLiveVideo reads each segment as soon as it is announced, which record nodes can serve from memory.
func (a *audit) followLiveVideo(ctx context.Context, gateway client) {
	isRead := map[[2]string]bool{}
	for eventCount := 0; sleepContext(ctx, 5*time.Millisecond); {
		for _, event := range a.getSegmentEvents()[eventCount:] {
			eventCount++
			if key := [2]string{event.cameraID, event.value.ID}; !isRead[key] && time.Since(event.call.End) < time.Second {
				isRead[key] = true
				a.addCount("live_reads", 1)
				a.recordSegmentRead(gateway, event.value)
			}
		}
	}
}

// exportLongVideos requests files with enough segments for the gateway to open a separate connection.
func (a *audit) exportLongVideos(ctx context.Context, gateway client, random *rand.Rand) {
	const minLength = 25 * time.Second
	for sleepContext(ctx, 200*time.Millisecond) {
		if events := a.getSegmentEvents(); len(events) > 0 && time.Since(a.window.Start) > minLength {
			last := pickRandom(random, events[max(0, len(events)-4*len(a.simulator.cameraIDs)):]).value
			a.addCount("long_exports", 1)
			a.recordExport(gateway, last, minLength+time.Duration(random.Int64N(int64(time.Minute))))
		}
	}
}

func (a *audit) recordSegmentRead(gateway client, acknowledged segment) {
	recordRead(a, nil, gateway, acknowledged.Camera, acknowledged.interval, func() ([]frame, error) {
		return readSegment(gateway, acknowledged)
	})
}

// recordExport reads an MP4 file from leadTime before last until its end.
func (a *audit) recordExport(gateway client, last segment, leadTime time.Duration) {
	query := interval{last.Start.Add(-leadTime), last.End}
	recordRead(a, &a.videos, gateway, last.Camera, query, func() ([]frame, error) {
		path := "cameras/" + last.Camera + "/video.mp4?" + query.getQuery()
		response := gateway.sendRequest("GET", path, nil)
		if !response.isSuccess() {
			return nil, fmt.Errorf("video.mp4: %s", response)
		}
		if leadTime%4 == 0 {
			a.checkExportRange(path, response, int(leadTime/4))
		}
		return parseMP4(response.body)
	})
}

// checkExportRange resumes a download on any gateway. One ETag must always stand for the same bytes.
// selector is a random number that chooses the gateway and the offset.
func (a *audit) checkExportRange(path string, whole reply, selector int) {
	if a.hasReleaseNode.Load() {
		return
	}
	gateway, offset, tag := a.gateways[selector%len(a.gateways)], selector%len(whole.body), whole.header.Get("ETag")
	if tag == "" {
		a.addCount("exports_without_etag", 1)
		return
	}
	rest := gateway.sendRequestWithHeader("GET", path, nil, http.Header{
		"Range": {fmt.Sprintf("bytes=%d-", offset)}, "If-Range": {tag},
	})
	switch {
	case rest.status == http.StatusPartialContent && bytes.Equal(rest.body, whole.body[offset:]):
		a.addCount("export_ranges", 1)
	case rest.status == http.StatusOK && rest.header.Get("ETag") != tag:
		a.addCount("changed_exports", 1)
	case rest.status != 0 && rest.status != http.StatusServiceUnavailable:
		a.addFinding("mp4-wrong-range", time.Now(), "%s %s from byte %d of %d: status %d with %d bytes", gateway.name, path,
			offset, len(whole.body), rest.status, len(rest.body))
	}
}

func readSegment(gateway client, listed segment) ([]frame, error) {
	response := gateway.sendRequest("GET", "cameras/"+listed.Camera+"/segments/"+listed.ID, nil)
	if !response.isSuccess() {
		return nil, fmt.Errorf("segment %s: %s", listed.ID, response)
	}
	return parseSegment(listed, response.body)
}
