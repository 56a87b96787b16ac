package analysis

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

const (
	slotDuration = time.Second / cluster.MaxSamplingFPS
	// A frame that follows the previous one by jitterThreshold is a candidate even in the same
	// slot. Otherwise a 5 fps stream whose frames jitter around a slot boundary would lose some.
	jitterThreshold = slotDuration * 95 / 100
)

type samplingDecision int

const (
	betweenSamples samplingDecision = iota
	aboveShare                      // a candidate that the camera's share does not cover
	sampled
)

// sampler selects the first frame of each 200 ms slot of capture time, and thins those to a rate.
// Slots depend only on the camera's ID, so different cameras are out of phase and two nodes that
// analyze one camera select the same frames.
type sampler struct {
	phase         time.Duration
	previousFrame clock.Time
	credit        float64 // in frames
}

func newSampler(cameraID string) sampler {
	digest := sha256.Sum256([]byte(cameraID))
	return sampler{
		phase:  time.Duration(binary.BigEndian.Uint64(digest[:]) % uint64(slotDuration)),
		credit: float64(digest[8]) / 256,
	}
}

func (s *sampler) getSlot(captureTime clock.Time) int64 {
	return int64(captureTime.Add(s.phase)) / int64(slotDuration)
}

func (s *sampler) classifyFrame(captureTime clock.Time, rateFPS float64) samplingDecision {
	slotCount := s.getSlot(captureTime) - s.getSlot(s.previousFrame)
	interval := captureTime.Sub(s.previousFrame)
	s.previousFrame = captureTime
	if slotCount == 0 && interval < jitterThreshold {
		return betweenSamples
	}
	s.credit += float64(max(slotCount, 1)) * rateFPS / cluster.MaxSamplingFPS
	if s.credit < 1 {
		return aboveShare
	}
	_, s.credit = math.Modf(s.credit)
	return sampled
}
