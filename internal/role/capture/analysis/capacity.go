package analysis

import (
	"maps"
	"slices"
)

// Costs are in cores for one camera.
const (
	// laneLoad is what a guaranteed sample costs beside decoding: receiving, finding changes and sending crops.
	laneLoad = 0.005
	// The declared cost is loadMargin times the measured one. It changes only when it falls below the measured one, or
	// exceeds maxLoadExcess times that, because each change is a write and can move cameras.
	loadMargin, maxLoadExcess = 1.2, 1.8
)

// ReviseCoresPerSubstream returns the next cluster.Capacity.CoresPerSubstream after declared, which is zero until a
// camera has been measured.
func (d *Dispatcher) ReviseCoresPerSubstream(declared float64) float64 {
	d.mutex.Lock()
	lanes := slices.Collect(maps.Keys(d.lanes))
	d.mutex.Unlock()
	var loads []float64
	for _, lane := range lanes {
		if stream := lane.stream.Load(); stream != nil {
			loads = append(loads, stream.GetGuaranteedLoad())
		}
	}
	return reviseLoad(declared, loads)
}

// reviseLoad takes the decoders' loads, which are zero until they are measured.
func reviseLoad(declared float64, loads []float64) float64 {
	loads = slices.DeleteFunc(loads, func(load float64) bool { return load == 0 })
	if len(loads) == 0 {
		return declared
	}
	measured := laneLoad
	for _, load := range loads {
		measured += load / float64(len(loads))
	}
	if declared < measured || declared > maxLoadExcess*measured {
		return loadMargin * measured
	}
	return declared
}
