package simulator

import (
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/simulation/content"
)

// oversizedKeyframeDuration is how long keyframes stay oversized after FaultVanish.
const oversizedKeyframeDuration = 5 * time.Second

// videoStream derives the frames of one stream from its configuration and a timeline.
type videoStream struct {
	Schedule
	camera         *camera
	name           Stream
	index          int // 0 for the main stream, 1 for the substream
	config         StreamConfig
	gopLength      uint64
	gopPhase       uint64
	deltaFrameSize float64

	// isReserved is true while a session plays a stream of a camera with Behavior.SingleSession.
	isReserved atomic.Bool

	// These are guarded by camera.mutex. Existing elements are never modified.
	faults      []*scheduledFault
	gopRestarts []clock.Time
}

func newVideoStream(owner *camera, name Stream, index int, config StreamConfig) *videoStream {
	// Both streams share a phase, as they would share a sensor.
	phase := time.Duration(owner.getRandom(randomPhase, 0) * float64(time.Second)).Truncate(time.Millisecond)
	return &videoStream{
		Schedule:       Schedule{FPS: config.FPS, Phase: phase},
		camera:         owner,
		name:           name,
		index:          index,
		config:         config,
		gopLength:      config.getGOPLength(),
		gopPhase:       uint64(owner.getRandom(randomGOPPhase, 0) * float64(config.getGOPLength())),
		deltaFrameSize: config.getDeltaFrameSize(),
	}
}

// getTimeline reads the clock under the camera's mutex, so that no later fault can change a frame
// captured at or before the snapshot's now.
func (s *videoStream) getTimeline() timeline {
	s.camera.mutex.Lock()
	defer s.camera.mutex.Unlock()
	return timeline{
		now: s.camera.simulator.Now(), faults: s.faults, gopRestarts: s.gopRestarts, intrusions: s.camera.intrusions,
	}
}

func (s *videoStream) getBytesPerSecond() float64 { return s.config.BitrateMbps * 1e6 / 8 }

// getGOPIndex returns the number of frames between the latest keyframe and the frame sequence.
func (s *videoStream) getGOPIndex(state *timeline, sequence uint64) uint64 {
	origin := s.gopPhase
	for _, restartTime := range state.gopRestarts {
		restart := s.GetNextSequence(restartTime)
		if restart <= origin {
			continue
		}
		// A keyframe must not separate a P-frame from its B-frames.
		if index := (restart - origin) % s.gopLength; s.config.BFrames && index > 0 {
			restart += (content.BFrameGroupSize - (index-1)%content.BFrameGroupSize) % content.BFrameGroupSize
		}
		if restart > sequence {
			break
		}
		origin = restart
	}
	return (sequence - origin) % s.gopLength
}

// getNextKeyframe returns the sequence of the first keyframe captured at or after instant.
func (s *videoStream) getNextKeyframe(state *timeline, instant clock.Time) uint64 {
	sequence := s.GetNextSequence(instant)
	for s.getGOPIndex(state, sequence) != 0 {
		sequence++
	}
	return sequence
}

// getLastKeyframe returns the sequence of the last keyframe captured at or before instant.
func (s *videoStream) getLastKeyframe(state *timeline, instant clock.Time) uint64 {
	sequence := s.GetNextSequence(instant+1) - 1
	return sequence - s.getGOPIndex(state, sequence)
}

// getFormat returns the configured format, or the one to which FaultResolution changes it.
func (s StreamConfig) getFormat(isChanged bool) content.Format {
	format := content.Format{Height: s.Height, SliceCount: s.SliceCount, BFrames: s.BFrames}
	if isChanged {
		format.Height = changedHeights[format.Height]
	}
	return format
}

var changedHeights = map[int]int{90: 180, 180: 90, 360: 180, 720: 360, 1080: 720}

func (s *videoStream) describeFrame(state *timeline, sequence uint64) content.Frame {
	gopIndex, captureTime := s.getGOPIndex(state, sequence), s.GetCaptureTime(sequence)
	frame := content.Frame{
		CameraHash:  s.camera.hash,
		Substream:   s.name == Substream,
		Sequence:    sequence,
		CaptureTime: captureTime,
		Format:      s.config.getFormat(state.findFault(s.GetCaptureTime(sequence-gopIndex), FaultResolution) != nil),
		Size:        s.getFrameSize(state, captureTime, gopIndex == 0),
		GOPIndex:    int(gopIndex),
		Figure:      state.getFigure(captureTime),
	}
	referenceTime := s.GetCaptureTime(sequence - uint64(frame.GetReferenceDistance()))
	frame.PreviousFigure = state.getFigure(referenceTime)
	frame.SecondChanged = referenceTime/1e9 != captureTime/1e9
	return frame
}

func (s *videoStream) getFrameSize(state *timeline, captureTime clock.Time, isKeyframe bool) int {
	size := s.deltaFrameSize * (1 + s.config.BitrateVariation*(2*s.camera.getRandom(randomBitrate,
		uint64(captureTime/1e9))-1))
	if isKeyframe {
		size *= s.config.KeyframeRatio
	}
	for _, fault := range state.faults {
		isScaled := fault.isActive(captureTime) && (fault.Kind == FaultBurst || fault.Kind == FaultBitrate)
		isOversized := isKeyframe && fault.Kind == FaultVanish &&
			captureTime >= fault.end && captureTime.Sub(fault.end) < oversizedKeyframeDuration
		if isScaled || isOversized {
			size *= fault.Factor
		}
	}
	return int(min(size, maxFrameSize))
}
