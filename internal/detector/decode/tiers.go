package decode

import (
	"cmp"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/detector"
)

// This file decides which of a stream's retained frames are decoded next. Its methods run under the stage's mutex.

// tier is the priority of a request. A worker serves tierSpare only while no stream waits in tierGuaranteed.
type tier int

const (
	tierGuaranteed tier = iota
	tierSpare
	tierCount
)

// A frame wakes an idle stream if it is wakeSizeFactor times as large as any predicted frame of the previous group,
// plus wakeSizeMargin bytes. That finds a large object which crosses the whole picture between two keyframes.
const wakeSizeFactor, wakeSizeMargin = 1.5, 100

func (f *queuedFrame) isWaitingSample() bool { return f.isSample && !f.isAccounted }

func (s *Stream) findFrame(matches func(*queuedFrame) bool) int {
	for index := s.nextIndex; index < len(s.frames); index++ {
		if matches(&s.frames[index]) {
			return index
		}
	}
	return -1
}

func (s *Stream) findGuaranteedSample() int {
	return s.findFrame(func(frame *queuedFrame) bool { return frame.isGuaranteed && !frame.isAccounted })
}

// canSkipTo reports whether decoding can continue at frame without the frames before it.
func (s *Stream) canSkipTo(frame *queuedFrame) bool { return frame.resetsDecoder && !s.hasOutputDelay }

// usesKeyframes reports whether the guaranteed samples need no other frame.
func (s *Stream) usesKeyframes() bool {
	return s.cadence.hasShortGroups() && s.lastKeyframeResets && !s.hasOutputDelay
}

// isRequested reports whether the sink needs a sample that is not guaranteed.
func (s *Stream) isRequested(sample *queuedFrame) bool {
	return s.demand == detector.DemandAll ||
		s.demand == detector.DemandOnChange && (sample.Time <= s.awakeUntil || !s.usesKeyframes())
}

// observeFrameSize wakes the stream until the sample after an unusually large frame.
func (s *Stream) observeFrameSize(frame *queuedFrame) {
	if frame.Keyframe {
		s.previousMaxSize, s.maxSize = s.maxSize, 0
		return
	}
	if s.previousMaxSize > 0 && float64(len(frame.Data)) > wakeSizeFactor*float64(s.previousMaxSize)+wakeSizeMargin {
		s.wake(frame, detector.SlotDuration)
	}
	s.maxSize = max(s.maxSize, len(frame.Data))
}

func (s *Stream) wake(frame *queuedFrame, duration time.Duration) {
	if s.demand == detector.DemandOnChange {
		s.awakeUntil, s.wokeAt = frame.Time.Add(duration), time.Now()
	}
}

// chooseSample returns the index of the next sample to emit, or -1. Samples go in capture order. A guaranteed one passes
// those before it that are not requested, or that have waited for maxWait.
func (s *Stream) chooseSample(now time.Time) (int, tier) {
	first, guaranteed := s.findFrame((*queuedFrame).isWaitingSample), s.findGuaranteedSample()
	if first != guaranteed && s.isRequested(&s.frames[first]) &&
		(guaranteed < 0 || min(now.Sub(s.frames[first].arrivedAt), now.Sub(s.wokeAt)) <= maxWait) {
		return first, tierSpare
	}
	return guaranteed, tierGuaranteed
}

func (s *Stream) schedule(now time.Time) {
	if s.worker == nil || s.isDecoding {
		return
	}
	if index, next := s.chooseSample(now); index >= 0 && !s.isQueued[next] {
		s.isQueued[next] = s.worker.schedulers[next].TryPush(s.getFlowKey(), s, max(s.frameCost.Microseconds(), 1))
		concurrency.SendSignal(s.worker.ready)
	}
}

// takeFrames returns the next request on the way to the sample at target.
//
// The keyframe of an idle stream is a probe, which changes no state until finishProbe. If it shows a change, the samples
// before it are decoded first after all.
func (s *Stream) takeFrames(target int) *job {
	if parameters := s.frames[target].Parameters; !parameters.Equal(s.parameters) {
		s.parameters, s.pictureSize, s.hasOutputDelay = parameters, detector.ComputePictureSize(parameters), false
	}
	start := target
	for start > s.nextIndex && !s.canSkipTo(&s.frames[start]) {
		start--
	}
	first := &s.frames[s.findFrame((*queuedFrame).isWaitingSample)]
	next := &job{
		request: Request{Decoder: s.decoderID, Width: s.pictureSize.X, Height: s.pictureSize.Y},
		isProbe: start == target && first != &s.frames[target] && s.demand == detector.DemandOnChange && !s.isRequested(first),
	}
	end := min(target+1, start+max(int(quantum/max(s.frameCost, 1)), 1))
	// A request has one codec.
	if index := slices.IndexFunc(s.frames[start+1:end], func(frame queuedFrame) bool { return frame.Keyframe }); index >= 0 {
		end = start + 1 + index
	}
	next.frames = slices.Clone(s.frames[start:end])
	for _, frame := range next.frames {
		frame.buffer.Retain()
	}
	next.request.Codec, next.request.NeedsPicture = s.frames[start].Parameters.Codec, end > target
	s.isDecoding, s.calledAt, s.calledSample = true, time.Now(), nil
	if !next.isProbe {
		if next.request.NeedsPicture {
			s.calledSample = &next.frames[len(next.frames)-1]
		}
		s.advanceTo(end, next.request.NeedsPicture)
	}
	return next
}

// advanceTo records that the decoder has the frames before end, and drops those before the last keyframe among them.
// With isEmitted, the worker accounts for the last one.
func (s *Stream) advanceTo(end int, isEmitted bool) {
	s.frames[end-1].isAccounted = s.frames[end-1].isAccounted || isEmitted
	s.accountFrames(s.frames[:end], "")
	s.nextIndex = end
	for index := end - 1; index > 0; index-- {
		if s.frames[index].Keyframe {
			s.dropFrames(index, "")
			return
		}
	}
}

// finishProbe reports whether the probe's picture is to be emitted now.
func (s *Stream) finishProbe(keyframe queuedFrame, catchesUp bool) bool {
	index := s.findFrame(func(frame *queuedFrame) bool { return frame.number == keyframe.number && frame.isWaitingSample() })
	switch {
	case index < 0: // It has been dropped.
		return false
	case catchesUp && s.frames[0].Keyframe:
		s.wake(&keyframe, 0)
		s.nextIndex = 0
		return false
	}
	s.advanceTo(index+1, true)
	return true
}

// accountFrames reports the frames that will not be emitted. A sample counts with reason, or by default with the reason
// for which chooseSample has passed it.
func (s *Stream) accountFrames(frames []queuedFrame, reason string) {
	unsampledCount := 0
	for index := range frames {
		switch frame := &frames[index]; {
		case frame.isAccounted:
		case !frame.isSample:
			unsampledCount++
		case frame.isGuaranteed || s.isRequested(frame):
			s.skipFrames(cmp.Or(reason, detector.SkipDecoderOverloaded), 1)
		case s.demand == detector.DemandDenied:
			s.skipFrames(detector.SkipOverload, 1)
		default:
			unsampledCount++
		}
		frames[index].isAccounted = true
	}
	s.skipFrames(detector.NotSampled, unsampledCount)
}
