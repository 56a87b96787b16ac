package decode

import (
	"cmp"
	"fmt"
	"image"
	"slices"
	"strconv"
	"time"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/base/fairqueue"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/ffmpeg"
	"github.com/faircam/faircam/internal/media"
)

const (
	// maxRetainedSize bounds a stream's frames. It is a group of pictures of 60 s at 1 Mbit/s.
	maxRetainedSize  = media.MaxFrameSize
	maxRetainedCount = 4096
	// maxCrashCount is 2 because the first crash may have another cause. The second is that of a replay.
	maxCrashCount = 2
	// A request that lasts maxWait and overdueFactor times the stream's cost per frame is taken to hang.
	overdueFactor = 20
	// costSmoothing is the number of measurements over which a stream's cost and frame interval are averaged.
	costSmoothing = 8
	// initialFrameCost and initialFrameInterval describe a 640x360 stream until a stream is measured.
	initialFrameCost     = time.Millisecond
	initialFrameInterval = 40 * time.Millisecond
)

// Options configures a Stream.
type Options struct {
	Camera        string
	Weight        int
	SamplingPhase time.Duration // of detector.StartsSlot
	Sink          detector.Sink
}

type queuedFrame struct {
	media.Frame
	buffer    *bufferpool.Buffer
	arrivedAt time.Time
	isReplay  bool // it has been accounted for
}

// Stream is one camera's decoder. It is safe for concurrent use.
type Stream struct {
	stage *Stage

	// The stage's mutex protects the rest, except for the constant options.Camera and options.Sink.
	options   Options
	worker    *worker // nil before the first keyframe, while isolated and after Close
	decoderID uint64
	isolated  *ffmpeg.Decoder
	isClosed  bool
	// frames start at the decoder's last keyframe unless that exceeds maxRetainedSize. Those before
	// nextIndex have been sent.
	frames               []queuedFrame
	nextIndex            int
	retainedSize         int
	continuity           ffmpeg.Continuity
	isQueued, isDecoding bool
	// calledAt is when the unanswered request was sent, or zero. calledCount of its frames are not accounted for.
	calledAt         time.Time
	calledCount      int
	hasAbandonedCall bool
	parameters       *media.Parameters // of the last request
	pictureSize      image.Point
	lastShown        clock.Time
	frameCost        time.Duration
	frameInterval    time.Duration
	crashCount       int
	failure          error
}

// Open returns a stream without starting anything.
func (s *Stage) Open(options Options) *Stream {
	return &Stream{stage: s, options: options, frameCost: initialFrameCost, frameInterval: initialFrameInterval}
}

// Decode queues a copy of frame without blocking.
func (s *Stream) Decode(frame media.Frame) {
	buffer := bufferpool.Copy(frame.Data)
	frame.Data = buffer.Bytes
	s.stage.mutex.Lock()
	defer s.stage.mutex.Unlock()
	if s.stage.isUnavailable && s.isolated == nil && !s.isClosed {
		s.isolate()
	}
	if s.isolated != nil {
		s.isolated.Decode(frame)
		buffer.Release()
	} else if reason := s.pushFrame(queuedFrame{Frame: frame, buffer: buffer, arrivedAt: time.Now()}); reason != "" {
		s.skipFrames(reason, 1)
		buffer.Release()
	}
}

// SetWeight changes Options.Weight.
func (s *Stream) SetWeight(weight int) {
	s.stage.mutex.Lock()
	defer s.stage.mutex.Unlock()
	s.options.Weight = weight
	if s.worker != nil {
		s.worker.scheduler.Configure(s.getFlowKey(), fairqueue.FlowConfig{Weight: weight})
	}
}

// GetStatus returns the stream's queue, and why its frames are not decoded, or nil.
func (s *Stream) GetStatus() (stats fairqueue.Stats, failure error) {
	s.stage.mutex.Lock()
	defer s.stage.mutex.Unlock()
	if s.isolated != nil {
		return stats, s.isolated.GetError()
	}
	if waiting := s.frames[s.nextIndex:]; len(waiting) > 0 {
		stats.QueuedItems, stats.Wait = len(waiting), time.Since(waiting[0].arrivedAt)
	}
	if s.isDecoding {
		stats.InFlight = 1
	}
	return stats, s.failure
}

// Close stops the stream. The sink can still get the result of a request in progress.
func (s *Stream) Close() {
	s.stage.mutex.Lock()
	s.isClosed = true
	s.leaveWorker()
	s.dropFrames(len(s.frames), detector.SkipDecoderFailed)
	isolated := s.isolated
	s.stage.mutex.Unlock()
	if isolated != nil {
		isolated.Close()
	}
}

func (s *Stream) skipFrames(reason string, frameCount int) {
	if frameCount > 0 {
		s.options.Sink.Skip(reason, frameCount)
	}
}

// The methods below run under the stage's mutex.

func (s *Stream) getFlowKey() string { return strconv.FormatUint(s.decoderID, 10) }

func (s *Stream) getLoad() float64 {
	return s.frameCost.Seconds() / max(s.frameInterval, time.Millisecond).Seconds()
}

// pushFrame takes the frame's reference, or returns the reason for skipping it.
func (s *Stream) pushFrame(frame queuedFrame) (skipReason string) {
	if s.isClosed {
		return detector.SkipDecoderFailed
	}
	if !s.continuity.AddFrame(frame.Frame) {
		return detector.SkipAwaitingKeyframe
	}
	s.frameInterval += (min(s.continuity.GetInterval(), time.Second) - s.frameInterval) / costSmoothing
	if frame.Keyframe && s.nextIndex < len(s.frames) && frame.arrivedAt.Sub(s.frames[s.nextIndex].arrivedAt) > maxWait {
		s.dropFrames(len(s.frames), detector.SkipDecoderOverloaded)
	}
	isFull := func() bool {
		return s.retainedSize+len(frame.Data) > maxRetainedSize || len(s.frames) >= maxRetainedCount
	}
	if isFull() {
		s.dropFrames(s.nextIndex, detector.SkipDecoderOverloaded)
	}
	if isFull() {
		s.continuity.Interrupt()
		return detector.SkipDecoderOverloaded
	}
	s.frames, s.retainedSize = append(s.frames, frame), s.retainedSize+len(frame.Data)
	if !s.isDecoding {
		s.selectWorker(frame.arrivedAt)
	} else if s.isCallOverdue(frame.arrivedAt) {
		s.abandonCall(frame.arrivedAt)
	}
	s.schedule()
	return ""
}

// dropFrames removes the first frameCount frames, and accounts for those that were never sent.
func (s *Stream) dropFrames(frameCount int, reason string) {
	skippedCount := 0
	for _, frame := range s.frames[:frameCount] {
		if !frame.isReplay {
			skippedCount++
		}
		s.retainedSize -= len(frame.Data)
		frame.buffer.Release()
	}
	s.frames, s.nextIndex = slices.Delete(s.frames, 0, frameCount), max(s.nextIndex-frameCount, 0)
	s.skipFrames(reason, skippedCount)
}

// selectWorker leaves a stalled worker at once, and an overloaded one at a keyframe, which needs no replay.
func (s *Stream) selectWorker(now time.Time) {
	current, load := s.worker, s.getLoad()
	switch {
	case current == nil:
		s.moveTo(cmp.Or(s.stage.chooseWorker(load, now), s.stage.workers[0]))
	case current.isStalled(now):
		if other := s.stage.chooseWorker(load, now); other != nil {
			s.moveTo(other)
		}
	case s.frames[s.nextIndex].Keyframe && len(current.streams) > 1 && current.computeLoad() > maxLoad:
		// The margin of one more load keeps a stream from alternating between two workers.
		if other := s.stage.chooseWorker(load, now); other.computeLoad()+2*load < current.computeLoad() {
			s.dropFrames(s.nextIndex, detector.SkipDecoderOverloaded)
			s.moveTo(other)
		}
	}
}

// isCallOverdue is false while an earlier request hangs, so a stream that causes hangs cannot stall every worker.
func (s *Stream) isCallOverdue(now time.Time) bool {
	return !s.calledAt.IsZero() && !s.hasAbandonedCall && now.Sub(s.calledAt) > maxWait+overdueFactor*s.frameCost
}

// abandonCall continues the stream on another worker, if one is available. The hung one discards its reply.
func (s *Stream) abandonCall(now time.Time) {
	if other := s.stage.chooseWorker(s.getLoad(), now); other != nil {
		s.hasAbandonedCall, s.isDecoding, s.calledAt = true, false, time.Time{}
		s.skipFrames(detector.SkipDecoderFailed, s.calledCount)
		s.moveTo(other)
	}
}

func (s *Stream) leaveWorker() {
	if w := s.worker; w != nil {
		w.streams = slices.DeleteFunc(w.streams, func(other *Stream) bool { return other == s })
		w.scheduler.Remove(s.getFlowKey())
		w.closedDecoders = append(w.closedDecoders, s.decoderID)
	}
	s.worker, s.isQueued = nil, false
}

// moveTo starts a new decoder on target, from the first retained keyframe.
func (s *Stream) moveTo(target *worker) {
	s.leaveWorker()
	keyframeIndex := slices.IndexFunc(s.frames, func(frame queuedFrame) bool { return frame.Keyframe })
	if keyframeIndex < 0 {
		keyframeIndex = len(s.frames)
		s.continuity.Interrupt()
	}
	s.dropFrames(keyframeIndex, detector.SkipAwaitingKeyframe)
	s.stage.lastDecoderID++
	s.worker, s.decoderID, s.nextIndex = target, s.stage.lastDecoderID, 0
	target.streams = append(target.streams, s)
	target.scheduler.Configure(s.getFlowKey(), fairqueue.FlowConfig{Weight: s.options.Weight})
	s.schedule()
}

// isolate continues the stream in an ffmpeg process.
func (s *Stream) isolate() {
	s.leaveWorker()
	s.isolated = ffmpeg.Start(ffmpeg.Options{
		Sink: s.options.Sink, SamplingPhase: s.options.SamplingPhase,
		Logger: s.stage.config.Logger.With("camera", s.options.Camera),
	})
	for index := range s.frames {
		if frame := &s.frames[index]; !frame.isReplay {
			s.isolated.Decode(frame.Frame)
			frame.isReplay = true
		}
	}
	s.dropFrames(len(s.frames), detector.SkipDecoderFailed)
}

func (s *Stream) schedule() {
	if s.worker != nil && !s.isQueued && !s.isDecoding && s.nextIndex < len(s.frames) {
		s.isQueued = s.worker.scheduler.TryPush(s.getFlowKey(), s, max(s.frameCost.Microseconds(), 1))
		concurrency.SendSignal(s.worker.ready)
	}
}

// takeFrames returns the next frames up to the one that starts a sampling slot.
func (s *Stream) takeFrames() *job {
	first := s.frames[s.nextIndex]
	if first.Keyframe && s.nextIndex > 0 {
		s.dropFrames(s.nextIndex, detector.SkipDecoderOverloaded)
		s.crashCount = 0
	}
	if !first.Parameters.Equal(s.parameters) {
		s.parameters, s.pictureSize = first.Parameters, detector.ComputePictureSize(first.Parameters)
	}
	next := &job{request: Request{
		Decoder: s.decoderID, Codec: s.parameters.Codec, Width: s.pictureSize.X, Height: s.pictureSize.Y,
		SamplingPhase: s.options.SamplingPhase, LastShown: s.lastShown,
	}}
	s.calledAt, s.calledCount = time.Now(), 0
	for previous := s.lastShown; s.nextIndex < len(s.frames); {
		frame := &s.frames[s.nextIndex]
		if len(next.frames) > 0 && (frame.Keyframe || time.Duration(len(next.frames)+1)*s.frameCost > quantum) {
			break
		}
		frame.buffer.Retain()
		next.frames = append(next.frames, *frame)
		isSampled := !frame.isReplay && detector.StartsSlot(previous, frame.Time, s.options.SamplingPhase)
		if !frame.isReplay {
			s.calledCount++
		}
		frame.isReplay, previous = true, frame.Time
		s.nextIndex++
		if isSampled {
			break
		}
	}
	s.isDecoding = true
	return next
}

func (s *Stream) recordReply(reply Reply, hasPicture bool, frameCost time.Duration) {
	s.lastShown = reply.LastShown
	s.frameCost += (frameCost - s.frameCost) / costSmoothing
	if hasPicture {
		s.failure = nil
	} else if reply.Error != "" {
		s.failure = fmt.Errorf("the substream cannot be decoded (%s): check that ffmpeg can play sub_url", reply.Error)
	}
	s.schedule()
}
