package cluster

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

// Sampling rates of a camera, in frames per second.
const (
	MaxSamplingFPS = 5.0
	MinSamplingFPS = 1.0
)

// MinSamplingShare is the share at which every priority is sampled at the floor.
var MinSamplingShare = MinSamplingFPS / float64(PriorityCritical.Weight())

// samplingOvercommit keeps a backlog at overloaded detectors, so that their batches are full.
const samplingOvercommit = 1.05

// minOfferedFPS exceeds the floor by more than the overcommit, so that the analyzed rate stays above it.
const minOfferedFPS = 1.1 * MinSamplingFPS

// ComputeSamplingRate returns the frames per second that a sampling share gives to one camera.
// A share of zero means unknown and does not limit the rate.
func ComputeSamplingRate(share float64, priority Priority) float64 {
	if share <= 0 {
		return MaxSamplingFPS
	}
	return min(max(share*float64(priority.Weight()), minOfferedFPS), MaxSamplingFPS)
}

// ComputeSamplingShare returns the weighted max-min fair share of capacityFPS, in frames per second
// per unit of priority weight. It is always positive, and MaxSamplingFPS without overload.
func ComputeSamplingShare(laneCounts map[Priority]int, capacityFPS float64) float64 {
	return FitSamplingShare(laneCounts, capacityFPS*samplingOvercommit)
}

// SumSamplingRates returns the frames per second that a sampling share gives to all the lanes.
func SumSamplingRates(laneCounts map[Priority]int, share float64) (totalFPS float64) {
	for priority, laneCount := range laneCounts {
		totalFPS += float64(laneCount) * ComputeSamplingRate(share, priority)
	}
	return totalFPS
}

// FitSamplingShare returns the largest share, from MinSamplingShare to MaxSamplingFPS, at which the
// rates of the lanes add up to at most totalFPS.
func FitSamplingShare(laneCounts map[Priority]int, totalFPS float64) float64 {
	fits := func(share float64) bool { return SumSamplingRates(laneCounts, share) <= totalFPS }
	low, high := MinSamplingShare, MaxSamplingFPS
	if fits(high) {
		return high
	}
	for high-low > 0.001 {
		if middle := (low + high) / 2; fits(middle) {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}

// AnalysisReport summarizes the analysis lanes of one capture node.
type AnalysisReport struct {
	LaneCounts  map[Priority]int `cbor:"LaneCounts"` // lanes that receive frames
	MaxFrameAge time.Duration    `cbor:"MaxFrameAge"`
	// SlowDetectNodes are the detect nodes that this node has avoided or waited on for 1 s.
	SlowDetectNodes []string `cbor:"SlowDetectNodes"`
	// UsableDetectCount is the number of detect nodes that this node is connected to and that are not slow.
	UsableDetectCount int `cbor:"UsableDetectCount"`
	// BlindCameras has the cause for each camera that this node owns and that cannot see an intrusion.
	BlindCameras map[string]BlindCause `cbor:"BlindCameras,omitempty"`
	// ShedLaneCount is the number of lanes that have lost samples to overload in each of the last seconds.
	ShedLaneCount int `cbor:"ShedLaneCount,omitempty"`
	// MotionLaneCount is the number of owned cameras with the motion detector.
	MotionLaneCount int `cbor:"MotionLaneCount,omitempty"`
	// FailedLaneCount is the number of owned cameras that are not analyzed because every detect node answers with an error.
	// DetectorError is that of the one with the lowest ID, FailedCamera.
	FailedLaneCount int    `cbor:"FailedLaneCount,omitempty"`
	FailedCamera    string `cbor:"FailedCamera,omitempty"`
	DetectorError   string `cbor:"DetectorError,omitempty"`
}

// DetectReport is a detect node's load.
type DetectReport struct {
	WorkerCount int `cbor:"WorkerCount"`
	// FramesPerSecond is the current throughput, and CapacityFramesPerSecond the measured maximum.
	FramesPerSecond         float64 `cbor:"FramesPerSecond"`
	CapacityFramesPerSecond float64 `cbor:"CapacityFramesPerSecond"`
	// ModelRevision is that of the cluster's model which the node has last tried to load. ModelError says why that failed.
	ModelRevision int64  `cbor:"ModelRevision,omitempty"`
	ModelError    string `cbor:"ModelError,omitempty"`
}

// LaneStatus is the live state of one camera's analysis.
type LaneStatus struct {
	Healthy     bool    `cbor:"Healthy"`
	Message     string  `cbor:"Message"` // why the lane is unhealthy and what to do
	SamplingFPS float64 `cbor:"SamplingFPS"`
	// Each received frame is analyzed, skipped, not sampled, or still in a stage.
	FramesReceived   uint64        `cbor:"FramesReceived"`
	FramesNotSampled uint64        `cbor:"FramesNotSampled"`
	FramesAnalyzed   uint64        `cbor:"FramesAnalyzed"`
	FramesSkipped    uint64        `cbor:"FramesSkipped"`
	NewestAnalyzed   clock.Time    `cbor:"NewestAnalyzed"` // capture time
	Stages           []StageStatus `cbor:"Stages"`
	BlindCause       BlindCause    `cbor:"BlindCause,omitempty"`
	// DisarmedUntil is that of the camera in the view of the lane's node.
	DisarmedUntil map[int]clock.Time `cbor:"DisarmedUntil,omitempty"`
	// DeclaredRevision is that of the camera in that view. It is zero, which means unknown, before FormatVersion3.
	DeclaredRevision int64 `cbor:"DeclaredRevision,omitempty"`
}

// BlindCause says why a camera cannot see an intrusion. It is empty for a camera that can.
type BlindCause string

// Causes of blindness.
const (
	BlindCovered     BlindCause = "covered"
	BlindDark        BlindCause = "dark"
	BlindDefocused   BlindCause = "defocused"
	BlindFrozen      BlindCause = "frozen"
	BlindTurnedAway  BlindCause = "turned_away"
	BlindNoSubstream BlindCause = "no_substream"
	BlindSteered     BlindCause = "steered"
)

var blindMessages = map[BlindCause]string{
	BlindCovered:   "the picture has no detail; check whether the lens is covered",
	BlindDark:      "the picture is dark; check the lighting and whether the lens is covered",
	BlindDefocused: "the picture is blurred; clean or focus the lens",
	BlindFrozen:    "the picture does not change; restart the camera",
	BlindTurnedAway: "the camera shows another view; turn it back, or accept the view by changing the camera's zones " +
		"or name",
	BlindSteered:     "an operator has moved the camera from its preset, to which it returns by itself",
	BlindNoSubstream: "no substream frames arrive; check sub_url and the camera",
}

// GetMessage returns the symptom and the operator's action.
func (c BlindCause) GetMessage() string { return blindMessages[c] }
