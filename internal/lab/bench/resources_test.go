package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/lab/checker"
)

func TestHostedNodesCountForTheirHostsRole(t *testing.T) {
	usages := summarizeUsage([]processHistory{
		{checker.Node{Role: cluster.RoleCapture}, []processSample{
			{GoroutineCount: 9}, {At: time.Second, GoroutineCount: 9, CPUSeconds: 3, CalibratedSeconds: 0.5},
		}},
		{checker.Node{Role: cluster.RoleDetect}, []processSample{{}, {At: time.Second, CalibratedSeconds: 1}}},
	}, checker.Interval{End: time.Second})
	assert.Equal(t, map[cluster.Role]RoleUsage{cluster.RoleCapture: {ProcessCount: 1, Cores: 3, CalibratedCores: 1.5}}, usages)
}

func TestElectionsAreThoseOfTheRun(t *testing.T) {
	elections := listElections([]processHistory{
		{checker.Node{Name: "control-0"}, []processSample{{ElectionTime: 990}, {}}},
		{checker.Node{Name: "control-1"}, []processSample{{}, {ElectionTime: 1011.5}, {ElectionTime: 1011.5}}},
	}, time.Unix(1000, 0))
	assert.Equal(t, map[string][]time.Duration{"control-1": {11500 * time.Millisecond}}, elections)
}
