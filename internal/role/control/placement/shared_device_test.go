package placement

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/faircam/faircam/internal/cluster"
)

func TestNodesOnOneDeviceShareItsUnprovenBandwidth(t *testing.T) {
	for device, expectedCount := range map[string]int64{"": 875, "shared": 109} {
		admittedCount, resource := admitUntilRefused(newNodes(8, map[cluster.Role]cluster.Capacity{
			cluster.RoleRecord: {DiskBytesPerSecond: 125e6, UnprovenDevice: device},
		}))
		assert.Equal(t, expectedCount, admittedCount)
		assert.Equal(t, DiskBandwidth, resource)
	}
}
