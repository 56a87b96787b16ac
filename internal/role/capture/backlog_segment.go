package capture

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/capture/join"
)

// maxRecordedWrites bounds the attempts to store one segment that are remembered.
const maxRecordedWrites = 8

type segmentState int

const (
	statePending segmentState = iota // waits for this node's writer, or in a standby's ring
	stateWriting                     // in the window of this node's writer
	stateOffered                     // the log may lack it, so the importer checks
	stateSettled                     // stored or given up; only its description remains, as proof for joins
	statePaged                       // stands for segments whose descriptions are only in the spool
)

type optionalChecksum struct {
	value   uint32
	isKnown bool
}

// rtspSession identifies one session of a camera.
type rtspSession struct {
	// lowerBoundGain is the latest value of mediaclock.Session.GetLowerBoundGain.
	lowerBoundGain atomic.Int64
}

// backlogSegment is a segment as its session delivered it. What is written of it is a storedPart.
type backlogSegment struct {
	segment.Header
	session *rtspSession
	serial  uint64 // increases along the backlog
	// previousChecksum is the CRC32C of the segment that this one continues.
	previousChecksum optionalChecksum
	finishedAt       clock.Time
	// frames is nil for a recovered segment until backlog.describeRecovered. Each Earliest excludes the session's
	// lowerBoundGain, so that later evidence also tightens it. getFrame adds it.
	frames []join.Frame
	// next is the frame that ended the segment, or zero.
	next join.Frame
	// isRing is set for a standby's video, and isOverRate for video above the camera's rate contract.
	isRing, isOverRate bool
	// isAfterFence is set for the video that a former writer receives.
	isAfterFence bool
	// sourceStart is Camera.GetSourceStart as of the latest view in which the session had the current URL, or zero.
	// A spool file stores it as its Watermark.
	sourceStart clock.Time
	// clockStepCount is the number of this process's clock steps that the times include.
	clockStepCount int
	// isUnsynchronized means that the times in the body are from a clock that had not reached control. All other
	// times of the segment are timeShift later.
	isUnsynchronized bool
	timeShift        time.Duration
	// unprovedSince is when the importer first found a gap for it without a proof at either edge, or zero.
	unprovedSince clock.Time
	// isEncodingDeferred is set while the segment has passed the encoder without the work, which precedes its storage.
	isEncodingDeferred atomic.Bool

	// pages is set exactly in statePaged.
	pages *pagedSegments

	// backlog.mutex guards these.
	state      segmentState
	isEncoded  bool
	isSpooling bool
	body       *bufferpool.Buffer // nil while only the spool or the writer has it
	file       spoolFile
	writes     []storedPart
	appendedAt time.Time // to this node's writer
	// isOutageHandled is set once spoolDuringOutage has considered it.
	isOutageHandled bool
	// isRedundant means that the importer found no gap for it, and waits only for the log to pass its time error.
	isRedundant bool
}

// storedPart is an attempt to store frames[from:to] of a backlogSegment as one segment of the log.
type storedPart struct {
	clock.Interval
	checksum       uint32
	from, to       int
	isAcknowledged bool
}

func (e *backlogSegment) continues(previous *backlogSegment) bool {
	return e.pages == nil && previous.pages == nil && e.session == previous.session && e.Start == previous.End
}

// getFrame returns frames[index] with the session's current lower bound.
func (e *backlogSegment) getFrame(index int) join.Frame {
	frame := e.frames[index]
	frame.Earliest = min(frame.Earliest+clock.Time(e.session.lowerBoundGain.Load()), frame.Latest)
	return frame
}

func (e *backlogSegment) isWritable() bool {
	return e.isEncoded && (e.state == statePending || e.state == stateOffered)
}

// logEdge is the start or the end of a gap, with the CRC32C of the stored segment that is next to it.
type logEdge struct {
	time     clock.Time
	checksum optionalChecksum
}

// isAt reports whether the segment at edge is this part, whose Start or End is boundary.
func (p storedPart) isAt(edge logEdge, boundary clock.Time) bool {
	return boundary == edge.time && (p.isAcknowledged || edge.checksum == optionalChecksum{p.checksum, true})
}

// backlogRun is a snapshot of contiguous segments of a backlog.
type backlogRun struct {
	join.Run
	segments []*backlogSegment
	offsets  []int // of each segment's first frame in Frames, followed by len(Frames)
	// isGrowing is true if the session may deliver the next frame, or a segment still waits for the encoder.
	isGrowing bool
	// isOpen is true if the session may extend Frames, even beyond segments that are not writable.
	isOpen bool
	// leftEdge is the start of the gap, once neighborReader.readLeft has read the segment before it. leftNext is the
	// keyframe that followed that segment, if its record node knows it.
	leftEdge logEdge
	leftNext join.Frame
}

// getRun returns the run that contains first. Its writable part is the longest one around first.
func (b *backlog) getRun(first *backlogSegment) (backlogRun, bool) {
	if first.isRecovered(b) && !b.describeRecovered() {
		return backlogRun{}, false
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	index, found := b.findSerial(first.serial)
	if !found || !first.isWritable() {
		return backlogRun{}, false
	}
	start, end := index, index+1
	for start > 0 && b.segments[start].continues(b.segments[start-1]) {
		start--
	}
	for end < len(b.segments) && b.segments[end].continues(b.segments[end-1]) {
		end++
	}
	run := backlogRun{segments: slices.Clone(b.segments[start:end])}
	for _, entry := range run.segments {
		run.offsets = append(run.offsets, len(run.Frames))
		for index := range entry.frames {
			run.Frames = append(run.Frames, entry.getFrame(index))
		}
	}
	run.offsets, run.End = append(run.offsets, len(run.Frames)), b.segments[end-1].End
	limit := index
	for index > start && b.segments[index-1].isWritable() {
		index--
	}
	for limit < end && b.segments[limit].isWritable() {
		limit++
	}
	run.First, run.Limit = run.offsets[index-start], run.offsets[limit-start]
	run.isOpen = end == len(b.segments) && b.isReceiving.Load()
	run.isGrowing = limit == len(b.segments) && b.isReceiving.Load() || limit < end && !b.segments[limit].isEncoded
	return run, true
}

func (e *backlogSegment) isRecovered(b *backlog) bool { return e.serial <= b.recoveredCount }

// locateOwnEdge returns the index in run.Frames of the frame after edge, if this node has written the stored
// segment at edge from run's session. isStart selects the start of a gap.
func (b *backlog) locateOwnEdge(run backlogRun, edge logEdge, isStart bool) join.KnownIndex {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	first := run.segments[0]
	for _, entry := range slices.Backward(b.segments) {
		for _, part := range entry.writes {
			boundary, index := part.Start, part.from
			if isStart {
				boundary, index = part.End, part.to
			}
			if entry.session != first.session || !part.isAt(edge, boundary) {
				continue
			}
			switch position := slices.Index(run.segments, entry); {
			case position >= 0:
				index += run.offsets[position]
			case entry.serial < first.serial:
				index = -1
			default:
				index = len(run.Frames) + 1
			}
			return join.KnownIndex{Index: index, IsKnown: true}
		}
	}
	return join.KnownIndex{}
}

// findSegment returns the position in r.segments of the frame with the given index.
func (r backlogRun) findSegment(index int) int {
	position, found := slices.BinarySearch(r.offsets, index)
	if !found {
		position--
	}
	return position
}

// buildPart returns the segment that stores frames[part.from:part.to] in part.Interval. It consumes body, and
// returns that same buffer if no frame is dropped or moved.
func (e *backlogSegment) buildPart(body *bufferpool.Buffer, part storedPart, times join.TimeMap) (segment.Segment, error) {
	var timeError time.Duration
	isUnchanged := part.to-part.from == len(e.frames) && e.timeShift == 0
	for index := part.from; index < part.to; index++ {
		frame := e.getFrame(index)
		mapped := times.MapTime(frame.Latest)
		timeError, isUnchanged = max(timeError, mapped.Sub(frame.Earliest)), isUnchanged && mapped == frame.Latest
	}
	result := segment.Segment{Header: e.Header, Body: body}
	if !isUnchanged {
		defer body.Release()
		frames, err := segment.ParseFrames(body.Bytes)
		if err != nil {
			return segment.Segment{}, err
		}
		var builder segment.Builder
		for _, frame := range frames[part.from:part.to] {
			frame.Time = frame.Time.Add(e.timeShift)
			presentation := times.MapPresentationTime(frame.Time.Add(frame.PresentationOffset))
			frame.Time = times.MapTime(frame.Time)
			frame.PresentationOffset = presentation.Sub(frame.Time)
			builder.AddFrame(frame)
		}
		result = builder.Finish(e.Camera, part.Interval)
	}
	result.Start, result.End, result.IsUnverified = part.Start, part.End, e.IsUnverified
	result.SetTimeError(timeError)
	result.Provenance.SourceStart = e.sourceStart
	if p := &result.Provenance; part.to == len(e.frames) && e.next.KeyframeHash != 0 {
		p.NextHash, p.NextEarliest, p.NextLatest = e.next.KeyframeHash, e.next.Earliest, e.next.Latest
	}
	return result, nil
}

// describeFrames returns the frames of a plaintext segment, each with the segment's time error.
func describeFrames(plaintext segment.Segment,
	describe func(media.Frame, time.Duration) join.Frame) ([]join.Frame, error) {
	frames, err := segment.ParseFrames(plaintext.Body.Bytes)
	described := make([]join.Frame, len(frames))
	for index, frame := range frames {
		described[index] = describe(frame, plaintext.GetTimeError())
	}
	return described, err
}
