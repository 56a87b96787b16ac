package control

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/faircam/faircam/internal/cluster"
)

func TestEveryNodeLearnsOfClaimsAndOnlySharersOfOtherContention(t *testing.T) {
	reports := map[string]*cluster.CaptureReport{
		"first":  {Devices: cluster.DeviceContentions{"full": {ClaimCount: 2}, "locking": {RejectedLoginCount: 1}}},
		"second": {Devices: cluster.DeviceContentions{"full": {ClaimCount: 1}, "locking": {RejectedLoginCount: 1, WaitingNodeCount: 1}}},
		"third":  {},
	}
	m := &monitor{nodes: map[string]*nodeHealth{}}
	for name, report := range reports {
		m.nodes[name] = &nodeHealth{report: cluster.NodeReport{Capture: report}}
	}
	m.updateDeviceTotals()
	assert.Equal(t, cluster.DeviceContentions{"full": {ClaimCount: 3}, "locking": {RejectedLoginCount: 2, WaitingNodeCount: 1}},
		m.devices.buildReply(reports["first"]))
	assert.Equal(t, cluster.DeviceContentions{"full": {ClaimCount: 3}}, m.devices.buildReply(reports["third"]))
}
