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
	since clock.Time
	// videoEnd is the end of the session's video before the gap, or zero if another gap or nothing precedes it.
	videoEnd    clock.Time
	isPublished bool
	// isDue is true once the gap waits only for Gap.IsConfirmed, and isCompared once that is decided.
	isDue, isCompared bool
}

func (s gapState) followsVideo() bool { return s.videoEnd != 0 }

// storedEdge is the end of a stored segment, as its session and the log date it. A join can move it.
type storedEdge struct{ sessionTime, logTime clock.Time }

// awaitsConfirmation is true only for a gap that follows video, because a first handshake can be slow for any reason.
func (s gapState) awaitsConfirmation() bool {
	return s.followsVideo() && s.Cause.IsConnectionFailure() && !s.isCompared
}

// gapTracker publishes the cause of each interval in which a camera's frames are missing.
type gapTracker struct {
	camera  string
	publish func(cluster.Event) bool // returns false while another node is responsible for the camera
	// publishUnconditionally serves the gaps after this node's stored video, which only this node can explain.
	publishUnconditionally func(cluster.Event)
	// isLossConfirmed decides Gap.IsConfirmed, once for each loss of video.
	isLossConfirmed func(videoEnd clock.Time) bool

	mutex  sync.Mutex
	state  gapState
	closed []gapState // the latest ones, oldest first
	// recurringSince is the start of the latest closed gaps that were less than recurrenceInterval apart.
	recurringSince clock.Time
	// lastStored is the latest edge, whose gap may not have closed or begun yet.
	lastStored storedEdge
}

// setCause notes why frames are missing. videoEnd is the end of the recorded video, or zero. A cause
// that is not yet published is replaced from its start; a published one ends at now.
func (g *gapTracker) setCause(gap cluster.Gap, videoEnd, now clock.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case g.state.Cause == "":
		g.state = gapState{since: cmp.Or(videoEnd, g.state.since), videoEnd: videoEnd}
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
	if state := &g.state; !state.followsVideo() && !state.IsConfirmed && state.Cause == cluster.CauseCameraUnreachable &&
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

func (g *gapTracker) compareWithPeers() {
	if g.state.awaitsConfirmation() {
		g.state.IsConfirmed, g.state.isCompared = g.isLossConfirmed(g.state.since), true
	}
}

func (g *gapTracker) publishBeginning() {
	g.compareWithPeers()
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
		g.publishGapAfter(g.lastStored)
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
		if !gap.isPublished && logEnd < gap.since && gap.since < gap.End {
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

// recordStoredEdge is called for each segment whose last frame a writer or an import of this node has stored.
func (g *gapTracker) recordStoredEdge(edge storedEdge) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if edge.sessionTime >= g.lastStored.sessionTime {
		g.lastStored = edge
	}
	g.publishGapAfter(edge)
}

// addFinalGap notes the gap from videoEnd to the end of the pipeline. It is published only if stored video ends at videoEnd.
func (g *gapTracker) addFinalGap(gap cluster.Gap, videoEnd clock.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.closed = append(g.closed, gapState{Gap: gap, since: videoEnd, videoEnd: videoEnd})
	g.publishGapAfter(g.lastStored)
}

// findUnpublishedGap returns the open gap if it follows video and has no event.
func (g *gapTracker) findUnpublishedGap() (_ gapState, found bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.compareWithPeers()
	return g.state, g.state.Cause != "" && g.state.followsVideo() && !g.state.isPublished
}

// publishGapAfter publishes the closed gap that follows edge, unless it has an event at the time at which the log has it.
func (g *gapTracker) publishGapAfter(edge storedEdge) {
	for index := range g.closed {
		gap := &g.closed[index]
		if gap.followsVideo() && gap.videoEnd == edge.sessionTime && (!gap.isPublished || gap.since != edge.logTime) {
			observed := gap.Gap
			observed.End = max(observed.End, edge.logTime+1) // An empty gap would count as withdrawn.
			g.publishUnconditionally(newGapEvent(g.camera, edge.logTime, observed))
			gap.since, gap.isPublished = edge.logTime, true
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
