package node

import "time"

// Work is the calibrated CPU work that stands in for encoding and detection in simulations. The
// executable supplies it through Config.Work.
type Work interface {
	// ScaleCost returns the CPU time that Run spends for a reference cost.
	ScaleCost(cost time.Duration) time.Duration
	// Run performs the scaled reference cost over data, which may be empty.
	Run(data []byte, cost time.Duration)
	// Total returns the nominal CPU time of all work so far.
	Total() time.Duration
}

// noWork is the Work of a node whose Config.Work is nil.
type noWork struct{}

func (noWork) ScaleCost(time.Duration) time.Duration { return 0 }
func (noWork) Run([]byte, time.Duration)             {}
func (noWork) Total() time.Duration                  { return 0 }
