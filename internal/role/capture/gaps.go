package capture

import (
	"cmp"
	"fmt"
	"sync"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// maxClosedGapCount covers a minute of unwritten video with a gap in every second.
const maxClosedGapCount = 64

// gapState is a camera's open gap. Cause is empty while frames are recorded.
type gapState struct {
	cluster.Gap
	since        clock.Time
	followsVideo bool // since is the end of this node's video
	isPublished  bool
}

// gapTracker publishes the cause of each interval in which a camera's frames are missing.
type gapTracker struct {
	camera  string
	publish func(cluster.Event) bool // returns false while another node is responsible for the camera

	mutex  sync.Mutex
	state  gapState
	closed []gapState // the latest ones, oldest first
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
		g.state = gapState{since: now}
	}
	g.state.Gap = gap
}

// publishCause publishes the open gap, once.
func (g *gapTracker) publishCause() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.state.Cause != "" && !g.state.isPublished {
		g.state.isPublished = g.publishState(0)
	}
}

// closeGap notes that recording started or resumed with a frame captured at end. If that is before the gap, the
// gap is empty.
func (g *gapTracker) closeGap(end clock.Time) {
	g.publishCause()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.state.Cause != "" {
		g.state.End = max(end, g.state.since)
		g.state.isPublished = g.publishState(g.state.End)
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

// explainTakeoverGap returns the cause of the gap between a predecessor's video and this node's. It is takeoverCause,
// unless the gap may lack no frame or this node had the same gap. Blaming the connection to the camera takes two
// observations, because a first handshake can be slow for any reason: this node's video stopped with the log's, or the
// predecessor kept running without video.
func (g *gapTracker) explainTakeoverGap(interval clock.Interval, takeoverCause cluster.GapCause,
	wasPredecessorSilent bool) cluster.Gap {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if interval.End.Sub(interval.Start) < defaultFrameInterval {
		return cluster.Gap{Cause: cluster.CauseDiscontinuity, End: interval.End}
	}
	for _, own := range g.closed {
		isSameGap := own.since.Sub(interval.Start) <= maxFrameInterval
		if isConnectivityCause(own.Cause) {
			isSameGap = isSameGap && own.followsVideo || wasPredecessorSilent
		} else if own.Cause == cluster.CauseDiscontinuity { // A refused session does not say why the predecessor stopped.
			isSameGap = own.followsVideo && own.since.Sub(interval.Start).Abs() <= maxFrameInterval
		}
		if isSameGap && own.End == interval.End {
			own.IsConfirmed = true
			return own.Gap
		}
	}
	return cluster.Gap{Cause: takeoverCause, End: interval.End}
}

func isConnectivityCause(cause cluster.GapCause) bool {
	return cause == cluster.CauseCameraStalled || cause == cluster.CauseCameraUnreachable
}

// reviseConnectivityGaps calls revise for the gaps that overlap interval and blame the connection to the camera. It
// publishes a changed gap again if it was published, and the gap index prefers a cause in the cluster.
func (g *gapTracker) reviseConnectivityGaps(interval clock.Interval, publisher eventPublisher,
	revise func(*cluster.Gap)) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	reviseGap := func(gap *gapState) {
		previous := gap.Gap
		if isConnectivityCause(gap.Cause) && gap.since < interval.End && (gap.End == 0 || gap.End > interval.Start) {
			revise(&gap.Gap)
		}
		if gap.isPublished && gap.Gap != previous {
			publisher.Publish(newGapEvent(g.camera, gap.since, gap.Gap))
		}
	}
	for index := range g.closed {
		reviseGap(&g.closed[index])
	}
	reviseGap(&g.state)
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
	if gap.IsConfirmed { // The event log would drop it as a duplicate of the node's unconfirmed event.
		id += "-confirmed"
	}
	if gap.Node != "" {
		id += cluster.GapNodeSeparator + gap.Node
	}
	return cluster.Event{Type: cluster.EventGap, ID: id, Camera: camera, Time: start, Gap: &gap}
}
