package gateway

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/gapcause"
	"github.com/faircam/faircam/internal/eventlog"
	eventpublisher "github.com/faircam/faircam/internal/eventlog/publisher"
	"github.com/faircam/faircam/internal/role/gateway/monitor"
)

const (
	gapCheckInterval = 3 * time.Second
	// gapSweepInterval is how often the changed cameras are checked, for the announcements of gateways that have failed since.
	gapSweepInterval = 10 * time.Minute
	// maxSweptCameraCount bounds the event group's reads in one gapCheckInterval of a sweep.
	maxSweptCameraCount = 150
	// checkedGapEventCount is the number of a camera's latest gap events that a check reads.
	checkedGapEventCount = 64
	// announcerCount gateways announce and check. The event group's load would otherwise grow with the number of gateways.
	announcerCount = 3
)

// ownerlessGapAnnouncer publishes the beginnings of the gaps that no capture node can announce, and the ends that no
// capture node has announced. It derives those from the stored events and the log, so any gateway ends an announcement
// of any other. All gateways give an event the same ID. The causes are those of the gap list.
type ownerlessGapAnnouncer struct {
	control     *controlclient.Client
	publisher   *eventpublisher.Publisher
	reader      limitedReader
	cameras     *monitor.Cameras
	eventReader *eventReader
	recordings  *recordingIndex

	// Only runChecks uses these. unswept is the rest of the current sweep, and sweptRevisions are those of the view at the
	// starts of the last two, the older first.
	unswept        []string
	sweptRevisions [2]int64

	mutex sync.Mutex
	// unrecorded has the view's revision at the start of each outage. Such a camera is checked only once it is recorded again.
	unrecorded map[string]int64
	unchecked  map[string]bool // in the next pass
	// announcedStarts are this gateway's announcements by camera, which may not be stored yet.
	announcedStarts map[string][]clock.Time
}

func newOwnerlessGapAnnouncer(recordings *recordingIndex, publisher *eventpublisher.Publisher) *ownerlessGapAnnouncer {
	return &ownerlessGapAnnouncer{
		control: recordings.control, publisher: publisher, reader: recordings.reader, cameras: recordings.cameras,
		eventReader: recordings.eventReader, recordings: recordings,
		unrecorded: map[string]int64{}, unchecked: map[string]bool{}, announcedStarts: map[string][]clock.Time{},
	}
}

func (a *ownerlessGapAnnouncer) isResponsible() bool {
	return cluster.IsAmongFirstRunning(a.control.ListNodes(cluster.RoleGateway), a.recordings.env.Config.Name, announcerCount)
}

// handleChange takes the cameras that have stopped or resumed being recorded.
func (a *ownerlessGapAnnouncer) handleChange(change api.Health) {
	isResponsible := a.isResponsible()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, id := range change.Cameras {
		camera, _ := a.control.GetCameraHead(id)
		if change.Healthy {
			if len(a.announcedStarts[id]) > 0 || a.mayHaveLostOwner(&camera, a.unrecorded[id]) {
				a.unchecked[id] = true
			}
			delete(a.unrecorded, id)
			continue
		}
		a.unrecorded[id] = a.control.GetRevision()
		if owner, _ := a.control.GetNode(camera.Owner); owner.DownSince != 0 && isResponsible {
			a.announcedStarts[id] = append(a.announcedStarts[id], owner.DownSince)
			a.publisher.Publish(newOwnerlessGapEvent(id, owner.DownSince, 0))
		}
	}
}

// mayHaveLostOwner is false if camera has had the same running owner since revision.
func (a *ownerlessGapAnnouncer) mayHaveLostOwner(camera *cluster.Camera, revision int64) bool {
	owner, _ := a.control.GetNode(camera.Owner)
	return owner.DownSince != 0 || max(camera.Revision, owner.Revision) > revision
}

func (a *ownerlessGapAnnouncer) runChecks(ctx context.Context) {
	for lastSweep := (time.Time{}); concurrency.Sleep(ctx, gapCheckInterval); {
		if !a.isResponsible() {
			continue // A sweep is due when that changes.
		}
		if time.Since(lastSweep) >= gapSweepInterval && len(a.unswept) == 0 {
			lastSweep = time.Now()
			a.startSweep()
		}
		a.checkCameras(ctx)
	}
}

// startSweep covers each change twice, because another gateway's announcement may not have been stored the first time.
func (a *ownerlessGapAnnouncer) startSweep() {
	revision, cameras := a.control.GetRevision(), a.cameras.List()
	for _, camera := range cameras {
		if a.mayHaveLostOwner(camera, a.sweptRevisions[0]) {
			a.unswept = append(a.unswept, camera.ID)
		}
	}
	a.sweptRevisions = [2]int64{a.sweptRevisions[1], revision}
}

// checkCameras ends the announcements of the unchecked cameras, and of the next ones of the sweep.
func (a *ownerlessGapAnnouncer) checkCameras(ctx context.Context) {
	var ids []string
	a.mutex.Lock()
	for count := 0; count < maxSweptCameraCount && len(a.unswept) > 0; count++ {
		a.unchecked[a.unswept[0]], a.unswept = true, a.unswept[1:]
	}
	for id := range a.unchecked {
		if _, isUnrecorded := a.unrecorded[id]; !isUnrecorded {
			ids = append(ids, id)
		}
	}
	a.mutex.Unlock()
	for _, id := range ids {
		a.mutex.Lock()
		starts := a.announcedStarts[id]
		delete(a.announcedStarts, id)
		delete(a.unchecked, id)
		a.mutex.Unlock()
		openStarts, err := a.endAnnouncements(ctx, id, starts)
		if err != nil || len(openStarts) > 0 {
			a.mutex.Lock()
			a.unchecked[id], a.announcedStarts[id] = true, append(a.announcedStarts[id], openStarts...)
			a.mutex.Unlock()
		}
		if err != nil {
			return // The event group is down, so the other cameras would fail too.
		}
	}
}

// endAnnouncements ends those at starts and the stored ones that have no end, and returns the starts that remain open.
func (a *ownerlessGapAnnouncer) endAnnouncements(ctx context.Context, id string,
	starts []clock.Time) (openStarts []clock.Time, _ error) {
	camera, found := a.control.GetCamera(id)
	if !found {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, defaultRouteTimeout)
	defer cancel()
	page, err := a.eventReader.listEvents(ctx, eventlog.ListOptions{
		Type: cluster.EventGap, Cameras: []string{id}, Interval: clock.Interval{End: clock.MaxTime}, Descending: true,
		Limit: checkedGapEventCount,
	})
	if err != nil {
		return starts, err
	}
	hasEnd := map[clock.Time]bool{}
	for _, event := range page.Events {
		if event.Gap != nil && event.Gap.End != 0 {
			hasEnd[event.Time] = true
		} else if strings.HasSuffix(event.ID, cluster.GapNodeSeparator+cluster.GatewayGapNode) {
			starts = append(starts, event.Time)
		}
	}
	slices.Sort(starts)
	for _, start := range slices.Compact(starts) {
		if hasEnd[start] {
			continue
		}
		if end, isOpen := a.findGapEnd(ctx, &camera, start); isOpen {
			openStarts = append(openStarts, start)
		} else if end != 0 {
			a.publisher.Publish(a.buildEndEvent(ctx, &camera, start, end))
		}
	}
	return openStarts, nil
}

// buildEndEvent gives the event the cause that the gap list has at start, if it has one.
func (a *ownerlessGapAnnouncer) buildEndEvent(ctx context.Context, camera *cluster.Camera, start, end clock.Time) cluster.Event {
	event := newOwnerlessGapEvent(camera.ID, start, end)
	if start < end {
		listed, _ := a.recordings.readCoverage(ctx, camera, clock.Interval{Start: start, End: start + 1}, marginRunCount)
		for _, gap := range listed.gaps {
			event.Gap.Cause, event.Gap.Message = gap.Cause, gap.Message
		}
	}
	return event
}

// findGapEnd returns start if the owner was only cut off: it announces any frames that it lacks. The end is zero if the
// log cannot show it, because that video is gone or the camera was removed.
func (a *ownerlessGapAnnouncer) findGapEnd(ctx context.Context, camera *cluster.Camera,
	start clock.Time) (end clock.Time, isOpen bool) {
	coverage, err := a.reader.ListFirstRuns(ctx, camera.ID, clock.Interval{Start: start, End: clock.MaxTime}, 1)
	switch {
	case err != nil:
		return 0, true
	case len(coverage.Missing) > 0 && (len(coverage.Runs) == 0 || coverage.Missing[0].Start < coverage.Runs[0].Start):
		return 0, coverage.Missing[0].Cause == cluster.CauseUnavailable
	case len(coverage.Runs) == 0:
		return 0, camera.RemovedAt == 0
	}
	next := coverage.Runs[0]
	if epoch, found := camera.GetEpoch(next.Epoch); next.Start <= start || found && epoch.OpenedAt < start {
		return start, false
	}
	return next.Start, len(a.recordings.listPendingHoles(ctx, camera.ID, clock.Interval{Start: start, End: next.Start}, coverage)) > 0
}

func newOwnerlessGapEvent(camera string, start, end clock.Time) cluster.Event {
	claim := gapcause.ClaimOwnerDown(start)
	return cluster.Event{
		Type: cluster.EventGap, Camera: camera, Time: start,
		ID:  fmt.Sprintf("%x-%x%s%s", int64(start), int64(end), cluster.GapNodeSeparator, cluster.GatewayGapNode),
		Gap: &cluster.Gap{Cause: claim.Cause, Message: claim.Message, End: end},
	}
}
