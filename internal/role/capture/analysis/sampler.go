package analysis

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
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
		phase:  time.Duration(binary.BigEndian.Uint64(digest[:]) % uint64(detector.SlotDuration)),
		credit: float64(digest[8]) / 256,
	}
}

func (s *sampler) classifyFrame(captureTime clock.Time, rateFPS float64) samplingDecision {
	previous := s.previousFrame
	s.previousFrame = captureTime
	if !detector.StartsSlot(previous, captureTime, s.phase) {
		return betweenSamples
	}
	slotCount := detector.GetSlot(captureTime, s.phase) - detector.GetSlot(previous, s.phase)
	s.credit += float64(max(slotCount, 1)) * rateFPS / cluster.MaxSamplingFPS
	if s.credit < 1 {
		return aboveShare
	}
	_, s.credit = math.Modf(s.credit)
	return sampled
}

// maxCredit lets a quiet camera save its share for one second at the full rate.
const maxCredit = cluster.MaxSamplingFPS

// chargePicture takes a sample that a decoder has selected. cost is in samples. A guaranteed one is never refused, and
// leaves a debt of at most one second.
func (s *sampler) chargePicture(frame analysisFrame, rateFPS, cost float64) samplingDecision {
	s.credit = min(s.credit+frame.time.Sub(s.previousFrame).Abs().Seconds()*rateFPS, maxCredit)
	s.previousFrame = frame.time
	switch {
	case rateFPS >= cluster.MaxSamplingFPS:
		s.credit = 1
	case frame.isGuaranteed || s.credit > 0:
		s.credit = max(s.credit-cost, -rateFPS)
	default:
		return aboveShare
	}
	return sampled
}
