package capture

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// maxClosedGapCount covers a minute of unwritten video with a gap in every second.
const maxClosedGapCount = 64

const (
	// comparisonDelay is how long a loss that all nodes share takes to show in each node's report, and in the median that
	// control returns.
	comparisonDelay = time.Second
	// recurrenceInterval is the longest video between two gaps that count as one fault.
	recurrenceInterval = 10 * time.Second
)

// gapState is a camera's open gap. Cause is empty while frames are recorded.
type gapState struct {
	cluster.Gap
	since        clock.Time
	followsVideo bool // since is the end of this node's video
	isPublished  bool
	// isDue is true once the gap waits only for Gap.IsConfirmed, and isCompared once that is decided.
	isDue, isCompared bool
}

// awaitsConfirmation is true only for a gap that follows video, because a first handshake can be slow for any reason.
func (s gapState) awaitsConfirmation() bool {
	return s.followsVideo && s.Cause.IsConnectionFailure() && !s.isCompared
}

// gapTracker publishes the cause of each interval in which a camera's frames are missing.
type gapTracker struct {
	camera  string
	publish func(cluster.Event) bool // returns false while another node is responsible for the camera
	// isLossConfirmed decides Gap.IsConfirmed, once for each loss of video.
	isLossConfirmed func(videoEnd clock.Time) bool

	mutex  sync.Mutex
	state  gapState
	closed []gapState // the latest ones, oldest first
	// recurringSince is the start of the latest closed gaps that were less than recurrenceInterval apart.
	recurringSince clock.Time
	// importedEnd and importPublisher are the last arguments of publishFollowingGaps, for a gap that was still open.
	importedEnd     clock.Time
	importPublisher eventPublisher
}

// setCause notes why frames are missing. videoEnd is the end of the recorded video, or zero. A cause
// that is not yet published is replaced from its start; a published one ends at now.
func (g *gapTracker) setCause(gap cluster.Gap, videoEnd, now clock.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case g.state.Cause == "":
		g.state = gapState{since: cmp.Or(videoEnd, g.state.since), followsVideo: videoEnd != 0}
	case g.state.Cause != gap.Cause && g.state.isPublished:
		g.publishState(now)
		g.state = gapState{Gap: g.state.Gap, since: now}
	}
	gap.IsConfirmed = g.state.IsConfirmed
	g.state.Gap = gap
}

// confirmOutage is called after a failed connection attempt. A node that has had no video yet confirms the camera's outage
// once that has outlasted a slow handshake and the close of another node's session. Only the gap's end then says so.
func (g *gapTracker) confirmOutage(now clock.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if state := &g.state; !state.followsVideo && !state.IsConfirmed && state.Cause == cluster.CauseCameraUnreachable &&
		now.Sub(state.since) >= stallThreshold {
		state.IsConfirmed = g.isLossConfirmed(state.since)
	}
}

// publishCause publishes the open gap, once. A connection failure waits for publishDueCause until it is comparisonDelay old.
func (g *gapTracker) publishCause(now clock.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.state.isDue = g.state.Cause != ""; g.state.isDue && !g.awaitsComparison(now) {
		g.publishBeginning()
	}
}

// publishDueCause runs on each tick, and with clock.MaxTime before this node stops publishing.
func (g *gapTracker) publishDueCause(now clock.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.state.isDue && !g.awaitsComparison(now) {
		g.publishBeginning()
	}
}

func (g *gapTracker) awaitsComparison(now clock.Time) bool {
	return g.state.awaitsConfirmation() && now.Sub(g.state.since).Abs() < comparisonDelay
}

func (g *gapTracker) publishBeginning() {
	if g.state.awaitsConfirmation() {
		g.state.IsConfirmed, g.state.isCompared = g.isLossConfirmed(g.state.since), true
	}
	if g.state.isDue = false; !g.state.isPublished {
		g.state.isPublished = g.publishState(0)
	}
}

// getRecurringCause returns CameraStatus.RecurringCause and RecurringSince.
func (g *gapTracker) getRecurringCause(now clock.Time) (cause cluster.GapCause, since clock.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case g.state.Cause.IsCameraFault() && g.isRecurring(g.state.since):
		return g.state.Cause, g.recurringSince
	case g.state.Cause == "" && g.isRecurring(now) && g.recurringSince < g.closed[len(g.closed)-1].since:
		return g.closed[len(g.closed)-1].Cause, g.recurringSince
	}
	return "", 0
}

// isRecurring reports whether a fault of the camera has ended less than recurrenceInterval before start.
func (g *gapTracker) isRecurring(start clock.Time) bool {
	last := len(g.closed) - 1
	return last >= 0 && g.closed[last].Cause.IsCameraFault() && start.Sub(g.closed[last].End) < recurrenceInterval
}

// listGapsUntil returns the closed gaps that end at end.
func (g *gapTracker) listGapsUntil(end clock.Time) []gapState {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(g.closed), func(gap gapState) bool { return gap.End != end })
}

// closeGap notes that recording started or resumed with a frame captured at end. If that is before the gap, the
// gap is empty.
func (g *gapTracker) closeGap(end clock.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.state.Cause != "" {
		g.publishBeginning()
		g.state.End = max(end, g.state.since)
		g.state.isPublished = g.publishState(g.state.End)
		if !g.isRecurring(g.state.since) {
			g.recurringSince = g.state.since
		}
		g.closed = append(g.closed[max(len(g.closed)+1-maxClosedGapCount, 0):], g.state)
		g.publishGapsAfterImport()
	}
	g.state = gapState{since: end}
}

// publishClosedGaps publishes the gaps after logEnd that ended before this node became the writer. An open gap
// that is not published yet explains nothing before logEnd.
func (g *gapTracker) publishClosedGaps(logEnd clock.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.state.Cause != "" && !g.state.isPublished {
		g.state.since = max(g.state.since, logEnd)
	}
	for index, gap := range g.closed {
		if !gap.isPublished && gap.since > logEnd {
			g.closed[index].isPublished = g.publish(newGapEvent(g.camera, gap.since, gap.Gap))
		}
	}
}

// attributeRefusal gives takeoverCause to an open gap in which the camera refused this node for its predecessor's session.
func (g *gapTracker) attributeRefusal(takeoverCause cluster.GapCause) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.state.Cause == cluster.CauseDiscontinuity && !g.state.isPublished && takeoverCause != g.state.Cause {
		g.state.Cause, g.state.Message = takeoverCause, ""
	}
}

// publishFollowingGaps publishes the gaps that follow imported video, which need not be the writer's.
func (g *gapTracker) publishFollowingGaps(importedEnd clock.Time, publisher eventPublisher) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.importedEnd, g.importPublisher = importedEnd, publisher
	g.publishGapsAfterImport()
}

// addFinalGap notes the gap from videoEnd to the end of the pipeline. It is published only if an import ends at videoEnd.
func (g *gapTracker) addFinalGap(gap cluster.Gap, videoEnd clock.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.closed = append(g.closed, gapState{Gap: gap, since: videoEnd, followsVideo: true})
	g.publishGapsAfterImport()
}

func (g *gapTracker) publishGapsAfterImport() {
	for index, gap := range g.closed {
		if g.importPublisher != nil && !gap.isPublished && gap.since.Sub(g.importedEnd).Abs() < overdueMargin {
			g.importPublisher.Publish(newGapEvent(g.camera, gap.since, gap.Gap))
			g.closed[index].isPublished = true
		}
	}
}

func (g *gapTracker) getState() gapState {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.state
}

func (g *gapTracker) publishState(end clock.Time) bool {
	gap := g.state.Gap
	gap.End = end
	return g.publish(newGapEvent(g.camera, g.state.since, gap))
}

func newGapEvent(camera string, start clock.Time, gap cluster.Gap) cluster.Event {
	id := fmt.Sprintf("%x-%x-%s", int64(start), int64(gap.End), gap.Cause)
	if gap.Node != "" {
		id += cluster.GapNodeSeparator + gap.Node
	}
	return cluster.Event{Type: cluster.EventGap, ID: id, Camera: camera, Time: start, Gap: &gap}
}
