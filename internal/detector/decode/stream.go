package decode

import (
	"cmp"
	"fmt"
	"image"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/clock"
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
	// isolatedLoad is that of an ffmpeg process with such a stream, in cores.
	isolatedLoad = 0.055
)

// Options configures a Stream.
type Options struct {
	Camera        string
	Weight        int
	SamplingPhase time.Duration // of detector.StartsSlot, until the first keyframe
	Sink          detector.Sink
}

type queuedFrame struct {
	media.Frame
	buffer                                *bufferpool.Buffer
	number                                uint64 // in the stream
	arrivedAt                             time.Time
	isSample, isGuaranteed, resetsDecoder bool
	isAccounted                           bool // it has been emitted or skipped, and is only decoded again
}

// Stream is one camera's decoder. It is safe for concurrent use.
type Stream struct {
	stage         *Stage
	samplingPhase atomic.Int64 // a copy of cadence.phase

	// The stage's mutex protects the rest, except for the constant options.Camera and options.Sink.
	options   Options
	worker    *worker // nil before the first keyframe, while isolated and after Close
	decoderID uint64
	isolated  *ffmpeg.Decoder
	isClosed  bool
	// frames start at the decoder's last keyframe unless that exceeds maxRetainedSize. Those before
	// nextIndex have been sent.
	frames             []queuedFrame
	nextIndex          int
	lastNumber         uint64
	retainedSize       int
	continuity         ffmpeg.Continuity
	cadence            cadence
	lastKeyframeResets bool
	// hasOutputDelay is true if the decoder outputs a picture only after later frames, as with B-frames.
	hasOutputDelay bool
	demand         detector.Demand
	// With DemandOnChange, the samples up to awakeUntil have been requested since wokeAt.
	awakeUntil               clock.Time
	wokeAt                   time.Time
	maxSize, previousMaxSize int // of the predicted frames in the current group of pictures, and in the previous one
	isQueued                 [tierCount]bool
	isDecoding               bool
	// calledAt is when the unanswered request was sent, or zero. calledSample is the sample that it is to emit, or nil.
	calledAt                      time.Time
	calledSample                  *queuedFrame
	hasAbandonedCall              bool
	parameters                    *media.Parameters // of the last request
	pictureSize                   image.Point
	frameCost                     time.Duration // wall time of a predicted frame, with its share of the sink's
	keyframeCPUTime, frameCPUTime time.Duration // of the companion
	frameInterval                 time.Duration
	hasDecoded                    bool
	crashCount                    int
	failure                       error
}

// Open returns a stream without starting anything.
func (s *Stage) Open(options Options) *Stream {
	stream := &Stream{
		stage: s, options: options, frameCost: initialFrameCost, frameInterval: initialFrameInterval,
		cadence: cadence{phase: options.SamplingPhase},
	}
	stream.samplingPhase.Store(int64(options.SamplingPhase))
	return stream
}

// Decode queues a copy of frame without blocking.
func (s *Stream) Decode(frame media.Frame) {
	buffer := bufferpool.Copy(frame.Data)
	frame.Data, frame.Buffer = buffer.Bytes, nil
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

// GetSamplingPhase returns the phase of detector.StartsSlot, which follows the keyframes.
func (s *Stream) GetSamplingPhase() time.Duration { return time.Duration(s.samplingPhase.Load()) }

// GetGuaranteedLoad returns the cores that decoding the guaranteed samples takes, or zero until that has been measured.
func (s *Stream) GetGuaranteedLoad() float64 {
	s.stage.mutex.Lock()
	defer s.stage.mutex.Unlock()
	switch {
	case s.isolated != nil:
		return isolatedLoad
	case s.usesKeyframes():
		return s.keyframeCPUTime.Seconds() / detector.GuaranteedInterval.Seconds()
	default:
		return s.frameCPUTime.Seconds() / max(s.frameInterval, time.Millisecond).Seconds()
	}
}

// SetWeight changes Options.Weight.
func (s *Stream) SetWeight(weight int) {
	s.stage.mutex.Lock()
	defer s.stage.mutex.Unlock()
	s.options.Weight = weight
	if s.worker != nil {
		s.configureFlows()
	}
}

// GetStatus returns the stream's queue, and why its frames are not decoded, or nil.
func (s *Stream) GetStatus() (stats fairqueue.Stats, failure error) {
	s.stage.mutex.Lock()
	defer s.stage.mutex.Unlock()
	if s.isolated != nil {
		return stats, s.isolated.GetError()
	}
	if index, _ := s.chooseSample(time.Now()); index >= 0 {
		stats.QueuedItems, stats.Wait = len(s.frames)-index, time.Since(s.frames[index].arrivedAt)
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
	if frame.Time < s.cadence.previousTime { // The clock has stepped back.
		s.awakeUntil = 0
	}
	frame.isSample, frame.isGuaranteed = s.cadence.classifyFrame(frame.Frame)
	s.samplingPhase.Store(int64(s.cadence.phase))
	s.hasOutputDelay = s.hasOutputDelay || frame.PresentationOffset != 0
	s.observeFrameSize(&frame)
	if frame.Keyframe {
		frame.resetsDecoder = resetsDecoder(frame.Frame)
		s.lastKeyframeResets = frame.resetsDecoder
		if index := s.findGuaranteedSample(); index >= 0 && frame.arrivedAt.Sub(s.frames[index].arrivedAt) > maxGuaranteedWait {
			s.dropFrames(len(s.frames), detector.SkipDecoderOverloaded)
			frame.isSample, frame.isGuaranteed = true, true
		}
	}
	isFull := func() bool {
		return s.retainedSize+len(frame.Data) > maxRetainedSize || len(s.frames) >= maxRetainedCount
	}
	if isFull() {
		s.dropFrames(s.nextIndex, detector.SkipDecoderOverloaded)
	}
	if isFull() && frame.Keyframe {
		s.dropFrames(len(s.frames), detector.SkipDecoderOverloaded)
	}
	if isFull() {
		s.continuity.Interrupt()
		return detector.SkipDecoderOverloaded
	}
	s.lastNumber++
	frame.number = s.lastNumber
	s.frames, s.retainedSize = append(s.frames, frame), s.retainedSize+len(frame.Data)
	if !s.isDecoding {
		s.selectWorker(frame.arrivedAt)
	} else if s.isCallOverdue(frame.arrivedAt) {
		s.abandonCall(frame.arrivedAt)
	}
	s.schedule(frame.arrivedAt)
	return ""
}

// dropFrames removes the first frameCount frames. reason is that of accountFrames.
func (s *Stream) dropFrames(frameCount int, reason string) {
	s.accountFrames(s.frames[:frameCount], reason)
	for _, frame := range s.frames[:frameCount] {
		s.retainedSize -= len(frame.Data)
		frame.buffer.Release()
	}
	s.frames, s.nextIndex = slices.Delete(s.frames, 0, frameCount), max(s.nextIndex-frameCount, 0)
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
	case s.frames[len(s.frames)-1].Keyframe && len(current.streams) > 1 && current.computeLoad() > maxLoad:
		// The margin of one more load keeps a stream from alternating between two workers.
		if other := s.stage.chooseWorker(load, now); other.computeLoad()+2*load < current.computeLoad() {
			if last := len(s.frames) - 1; !s.usesKeyframes() && !slices.ContainsFunc(s.frames[:last], func(frame queuedFrame) bool {
				return frame.isGuaranteed && !frame.isAccounted
			}) {
				s.dropFrames(last, "")
			}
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
		s.restoreCalledSample()
		s.moveTo(other)
	}
}

// restoreCalledSample makes the sample of a request without a reply wait again, for the stream's next decoder.
func (s *Stream) restoreCalledSample() {
	if s.calledSample == nil {
		return
	}
	if index := slices.IndexFunc(s.frames, func(frame queuedFrame) bool { return frame.number == s.calledSample.number }); index >= 0 {
		s.frames[index].isAccounted = false
	} else {
		s.skipFrames(detector.SkipDecoderFailed, 1)
	}
	s.calledSample = nil
}

func (s *Stream) leaveWorker() {
	if w := s.worker; w != nil {
		w.streams = slices.DeleteFunc(w.streams, func(other *Stream) bool { return other == s })
		for _, scheduler := range w.schedulers {
			scheduler.Remove(s.getFlowKey())
		}
		w.closedDecoders = append(w.closedDecoders, s.decoderID)
	}
	s.worker, s.isQueued = nil, [tierCount]bool{}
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
	s.configureFlows()
	s.schedule(time.Now())
}

func (s *Stream) configureFlows() {
	for _, scheduler := range s.worker.schedulers {
		scheduler.Configure(s.getFlowKey(), fairqueue.FlowConfig{Weight: s.options.Weight})
	}
}

// isolate continues the stream in an ffmpeg process.
func (s *Stream) isolate() {
	s.leaveWorker()
	s.isolated = ffmpeg.Start(ffmpeg.Options{
		Sink: s.options.Sink, SamplingPhase: s.cadence.phase,
		Logger: s.stage.config.Logger.With("camera", s.options.Camera),
	})
	for index := range s.frames {
		if frame := &s.frames[index]; !frame.isAccounted {
			s.isolated.Decode(frame.Frame)
			frame.isAccounted = true
		}
	}
	s.dropFrames(len(s.frames), detector.SkipDecoderFailed)
}

// recordReply takes a reply to the request of next, which took elapsed together with the sink's calls.
func (s *Stream) recordReply(next *job, reply Reply, hasPicture bool, elapsed time.Duration) {
	addMeasurement := func(mean *time.Duration, value time.Duration) {
		*mean = cmp.Or(*mean, value)
		*mean += (value - *mean) / costSmoothing
	}
	first, last := next.frames[0], next.frames[len(next.frames)-1]
	if frameCount := time.Duration(len(next.frames)); !first.Keyframe {
		addMeasurement(&s.frameCost, elapsed/frameCount)
		addMeasurement(&s.frameCPUTime, reply.CPUTime/frameCount)
	} else if frameCount == 1 && s.hasDecoded { // The first request also opens the decoder.
		addMeasurement(&s.keyframeCPUTime, reply.CPUTime)
	}
	if s.hasDecoded = true; first.Keyframe && !first.isAccounted {
		s.crashCount = 0
	}
	switch {
	case hasPicture:
		s.failure = nil
		s.hasOutputDelay = s.hasOutputDelay || reply.Presentation != last.GetPresentationTime() && reply.Error == ""
	case reply.Error != "":
		s.failure = fmt.Errorf("the substream cannot be decoded (%s): check that ffmpeg can play sub_url", reply.Error)
	case next.request.NeedsPicture:
		s.hasOutputDelay = true
	}
}
