//go:build linux

package audit

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// observation is a successful reply or an event.
type observation[Value any] struct {
	gateway, cameraID string
	// query is the requested interval, and call runs from the request to the reply.
	query, call interval
	value       Value
}

// faultRecord is an injected fault, from its start until the cluster has recovered, and what it may cost.
type faultRecord struct {
	interval
	name, target string
	undoneAt     time.Time
	// failedNodes crashed, or were paused, slow or cut off. A drained node has not failed.
	failedNodes []*node
	isCrash     bool
	// includesLeader is true if the control leader failed together with a capture node.
	includesLeader bool
	// unavailableCameras have video of which both copies are on failedNodes.
	unavailableCameras []string
	// delaysRecording turns a recording lag into a note.
	delaysRecording bool
	// lossyCameras may have gaps with one of causes, and may miss intrusions.
	lossyCameras, causes []string
	// stopsAnalysis permits missed intrusions, and stopsService permits failed and late replies.
	stopsAnalysis, stopsService bool
}

// finding is a broken promise. A kind that starts with "late/" is about time alone, and one that
// starts with "note/" is behavior that the documents permit.
type finding struct {
	kind, detail string
	time         time.Time
}

// history is everything that the clients sent and received.
type history struct {
	mutex          sync.Mutex
	cameraFrames   map[string]map[uint64]uint32 // checksums by camera and sequence, from the audit's RTSP sessions
	listedSegments []segment                    // from before the first event and each fault of a pair
	segmentEvents  []observation[segment]
	gapEvents      []observation[gap]
	alertEvents    [][]observation[alert] // by consumer
	segmentLists   []observation[[]segment]
	gapLists       []observation[[]gap]
	alertLists     []observation[[]alert]
	cameraReads    []observation[camera]
	assignments    []observation[camera]
	analyzedTimes  map[string][]observation[time.Time] // each camera's newest analyzed frames
	unknownAlerts  []observation[observation[alert]]   // deliveries whose acknowledgement got status 404
	webhookAlerts  []alert
	liveStreams    []observation[[]frame]
	videos         []observation[[]frame]
	failedReads    []observation[error]
	faults         []faultRecord
	findings       []finding
	counts         map[string]int
}

func appendLocked[Item any](h *history, items *[]Item, item Item) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	*items = append(*items, item)
}

func (h *history) addFinding(kind string, at time.Time, format string, arguments ...any) {
	appendLocked(h, &h.findings, finding{kind, fmt.Sprintf(format, arguments...), at})
}

func (h *history) addCount(name string, count int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.counts[name] += count
}

// hasFault extends during by the time for which video can be unacknowledged when a fault starts.
func (h *history) hasFault(during interval, matches func(faultRecord) bool) bool {
	if !during.End.IsZero() {
		during.End = during.End.Add(1500 * time.Millisecond)
	}
	return slices.ContainsFunc(h.faults, func(fault faultRecord) bool { return fault.overlaps(during) && matches(fault) })
}

// getLatestFault returns the last fault that started before the given time.
func (h *history) getLatestFault(at time.Time) faultRecord {
	for _, fault := range slices.Backward(h.faults) {
		if fault.Start.Before(at) {
			return fault
		}
	}
	return faultRecord{name: "start"}
}

// followsHostStall reports whether the audit's own probes found the host's CPU or disk stalled shortly before a time.
func (h *history) followsHostStall(at time.Time) bool {
	return slices.ContainsFunc(h.findings, func(found finding) bool {
		return (found.kind == "note/machine-stalled" || found.kind == "note/disk-stalled") &&
			interval{at.Add(-recordingLagLimit), at}.addMargin(time.Second).contains(found.time)
	})
}

// reportFindings prints the first findings of each kind after each fault. Unless requireIdleHost, a late answer that
// follows a stall of the host is a note.
func (h *history) reportFindings(t *testing.T, requireIdleHost bool) {
	const examplesPerGroup = 3
	groups := map[string][]finding{}
	for _, found := range h.findings {
		fault := h.getLatestFault(found.time)
		if strings.HasPrefix(found.kind, "late/") && found.kind != "late/recovery" && fault.stopsService {
			continue
		}
		if strings.HasPrefix(found.kind, "late/") && !requireIdleHost && h.followsHostStall(found.time) {
			found.kind = "note/" + found.kind
		}
		key := fmt.Sprintf("%s after %s %s %s", found.kind, formatTime(fault.Start), fault.name, fault.target)
		groups[key] = append(groups[key], found)
	}
	for _, key := range slices.Sorted(maps.Keys(groups)) {
		text := fmt.Sprintf("FINDING %s (%d times)", key, len(groups[key]))
		for _, found := range groups[key][:min(examplesPerGroup, len(groups[key]))] {
			text += "\n" + formatTime(found.time) + " " + strings.TrimSpace(found.detail)
		}
		t.Log(text)
		if !strings.HasPrefix(key, "note/") {
			t.Fail()
		}
	}
	t.Logf("CHECKED %d faults, %v", len(h.faults), h.counts)
}

func filterByCamera[Value any](observations []observation[Value], cameraID string) (matching []observation[Value]) {
	for _, observed := range observations {
		if observed.cameraID == cameraID {
			matching = append(matching, observed)
		}
	}
	return matching
}
