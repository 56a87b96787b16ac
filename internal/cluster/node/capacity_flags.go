package node

import (
	"fmt"
	"math"
)

func (c Config) checkCapacityFlags() error {
	for flag, value := range map[string]float64{"--cores": c.Cores, "--network-mbps": c.NetworkMbps} {
		if math.IsNaN(value) || math.IsInf(value, 0) || value < 0 {
			return fmt.Errorf("%s is %v: use a finite number above 0, or omit it", flag, value)
		}
	}
	return nil
}
