//go:build linux

package audit

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// TestRollingUpgrade drains, stops and upgrades one node at a time, in seeded order.
func TestRollingUpgrade(t *testing.T) {
	runUpgradeAudit(t, func(a *audit) (names []string) {
		for _, index := range a.random.Perm(len(a.Nodes)) {
			names = append(names, "upgrade/"+a.Nodes[index].Role)
		}
		return names
	})
}

// TestUpgradeAfterCrash starts the current executable on the data of a killed cluster of the release.
func TestUpgradeAfterCrash(t *testing.T) {
	runUpgradeAudit(t, func(a *audit) []string {
		for _, member := range a.Nodes {
			member.Command[0] = getExecutable()
		}
		return []string{"kill/cluster"}
	})
}

// runUpgradeAudit lets the release store video, gaps with three causes, alerts and holds. It then
// runs the faults that planUpgrade returns, and makes the upgraded nodes repair that data.
func runUpgradeAudit(t *testing.T, planUpgrade func(*audit) []string) {
	if *releaseFlag == "" {
		t.Skip("needs -release; see docs/design/testing.md")
	}
	a := startAudit(startCluster(t, *releaseFlag, layout{3, 3, 5, 2, 2}), 15)
	a.runFaults(func(yield func(string, time.Duration) bool) {
		if yieldFaults(yield, "freeze_video/camera", "kill/capture", "reject_auth/camera") &&
			yieldFaults(yield, planUpgrade(a)...) {
			a.upgradeEnd = time.Now()
			a.hasReleaseNode.Store(false)
			assert.NoError(t, waitUntil(10*time.Second, a.checkClusterVersion))
			yieldFaults(yield, "wipe/record", "kill/pair")
		}
	})
	a.finishLongAudit()
}

// checkClusterVersion fails unless the cluster has the version of its nodes.
func (a *audit) checkClusterVersion() error {
	var status struct {
		ClusterVersion int `json:"cluster_version"`
		Nodes          []struct {
			FormatVersion int `json:"format_version"`
		} `json:"nodes"`
	}
	if err := a.gateways[0].getJSON("status", &status); err != nil {
		return err
	} else if len(status.Nodes) == 0 || status.ClusterVersion == 0 || status.ClusterVersion != status.Nodes[0].FormatVersion {
		return fmt.Errorf("the upgraded cluster has the versions %+v", status)
	}
	return nil
}
