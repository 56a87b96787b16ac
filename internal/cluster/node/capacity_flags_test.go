package node

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInvalidCapacityFlagsAreRefused(t *testing.T) {
	for _, value := range []float64{math.NaN(), math.Inf(1), -1} {
		for flag, config := range map[string]Config{"--cores": {Cores: value}, "--network-mbps": {NetworkMbps: value}} {
			_, err := Open(config, nil, nil)
			require.ErrorContains(t, err, flag)
		}
	}
}
