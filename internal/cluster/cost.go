package cluster

import "time"

// Reference costs of the calibrated work, in CPU time on an idle core. Nodes derive the capacity that
// they declare from them.
const (
	DetectionBatchCost    = 4 * time.Millisecond
	DetectionFrameCost    = 2 * time.Millisecond
	EncodeCostPerMegabyte = 10 * time.Millisecond
	SessionSetupCost      = 50 * time.Millisecond
)

// ComputeEncodeCost returns the reference cost of encoding byteCount bytes.
func ComputeEncodeCost(byteCount int) time.Duration {
	return EncodeCostPerMegabyte * time.Duration(byteCount) / 1e6
}
