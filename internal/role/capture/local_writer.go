package capture

import (
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/videolog"
)

// localWriter is the state of this node's writer of a camera's log. Only ownership and its logWriter change it.
type localWriter struct {
	assignment *assignment
	backlog    *backlog
	state      guarded[writerState]
}

type writerState struct {
	writer           *videolog.Writer // nil unless this node writes the log
	isBacklogWritten bool             // the writer waits, and the backlog has no segment for it
	takeoverStart    clock.Time       // zero unless this node is fencing its predecessor or writing

	lastAcknowledgement clock.Time
	acknowledgedUntil   clock.Time
	provisionalEnd      clock.Time // the ExtendableUntil of the seal that a writer continued
	contiguousSince     clock.Time // the log has no gap from here to acknowledgedUntil
	// recordingLag and timeError describe the last acknowledged segment.
	recordingLag, timeError time.Duration
}

func (l *localWriter) getState() writerState { return l.state.load() }

func (l *localWriter) isWriting() bool { return l.getState().writer != nil }

// isResponsible is true for both the old writer and its successor during a handover. A node that has begun its
// takeover stays responsible when the camera moves on, so that the next owner waits for its video.
func (l *localWriter) isResponsible() bool {
	return l.getState().takeoverStart != 0 || l.assignment.isOwner()
}

// findActiveNode returns the other node that records the camera for now.
func (l *localWriter) findActiveNode() (name string, found bool) {
	if l.isWriting() {
		return "", false
	}
	if name, found := l.assignment.findPredecessor(); found {
		return name, true
	}
	return l.assignment.getCamera().Owner, !l.assignment.isOwner()
}

// getStorageWait returns how long the oldest finished segment has waited for this node's writer.
func (l *localWriter) getStorageWait(now clock.Time) time.Duration {
	l.backlog.mutex.Lock() // The encoder calls this while correctTimes may change finishedAt.
	defer l.backlog.mutex.Unlock()
	if index := slices.IndexFunc(l.backlog.segments, hasState(statePending, stateWriting)); index >= 0 {
		return now.Sub(l.backlog.segments[index].finishedAt)
	}
	return 0
}

// getRecordNodeWait is getStorageWait since the takeover began. Before it, a node waits for another node's writer,
// and control would mistake it for one that cannot store video.
func (l *localWriter) getRecordNodeWait(now clock.Time) time.Duration {
	if start := l.getState().takeoverStart; start != 0 {
		return min(l.getStorageWait(now), max(now.Sub(start), 0))
	}
	return 0
}

func (l *localWriter) setTakeoverStart(start clock.Time) {
	l.state.update(func(state *writerState) { state.takeoverStart = start })
}

func (l *localWriter) setBacklogWritten(isWritten bool) {
	l.state.update(func(state *writerState) { state.isBacklogWritten = isWritten })
}

func (l *localWriter) recordOpen(writer *videolog.Writer) {
	logEnd, acknowledgedUntil := writer.PreviousEnd(), writer.GetStatus().AcknowledgedUntil
	l.state.update(func(state *writerState) {
		if acknowledgedUntil < logEnd {
			state.provisionalEnd = logEnd
		}
		state.writer, state.contiguousSince, state.acknowledgedUntil = writer, logEnd, logEnd
	})
}

func (l *localWriter) recordClose() {
	l.state.update(func(state *writerState) {
		state.writer, state.contiguousSince, state.isBacklogWritten = nil, clock.MaxTime, false
	})
}

func (l *localWriter) recordAcknowledgement(header segment.Header, now clock.Time) {
	l.state.update(func(state *writerState) {
		if header.Start != state.acknowledgedUntil {
			state.contiguousSince = header.Start
		}
		state.acknowledgedUntil, state.lastAcknowledgement = header.End, now
		state.timeError, state.recordingLag = header.GetTimeError(), now.Sub(header.Start)
	})
}
