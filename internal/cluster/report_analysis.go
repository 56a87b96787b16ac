package cluster

import (
	"time"

	"github.com/faircam/faircam/internal/clock"
)

// AnalysisReport summarizes the analysis lanes of one capture node.
type AnalysisReport struct {
	LaneCounts  map[Priority]int // lanes that receive frames
	MaxFrameAge time.Duration
}

// DetectReport is a detect node's load.
type DetectReport struct {
	WorkerCount int
	// FramesPerSecond is the current throughput, and CapacityFramesPerSecond the measured maximum.
	FramesPerSecond         float64
	CapacityFramesPerSecond float64
}

// LaneStatus is the live state of one camera's analysis.
type LaneStatus struct {
	Healthy        bool
	Message        string // why the lane is unhealthy and what to do
	SamplingFPS    float64
	FramesAnalyzed uint64
	FramesSkipped  uint64
	NewestAnalyzed clock.Time // capture time
	Stages         []StageStatus
}
