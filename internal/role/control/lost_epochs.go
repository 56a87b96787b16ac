package control

import (
	"cmp"
	"math"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/control/placement"
)

// A state that was restored, recovered or rolled back lacks later epochs. Invariants:
//
//  1. No epoch reuses the number of a lost one: each leader numbers its epochs from the time of its election.
//  2. No epoch opens beside a lost one that a running record node knows, so its writer fences that one.
//  3. After a quorum recovery, no epoch opens while the unmerged record nodes could acknowledge the writes of a lost
//     one. Their silence does not show whether they are lost or cut off, so an admin must decommission them.

// maxEpochFloor leaves numbers to allocate even if the clock is a century ahead.
const maxEpochFloor = math.MaxUint32 - 1<<28

var errRecordsUnmerged = controlclient.ErrUnavailable.WithMessage("the control state may lack epochs, and opens none " +
	"until the record nodes have returned theirs")

// lostEpochGuard is the leader's volatile state for those invariants.
type lostEpochGuard struct {
	// floor is below the number of each epoch that this leader opens.
	floor uint32
	// mergedNodes has the record nodes that have merged their record. It is nil unless this leader waits for them.
	mergedNodes map[string]bool
}

// initializeEpochGuard is part of a leader's first transaction. lastRevision is zero in a new state.
func (c *controller) initializeEpochGuard(lastRevision int64) {
	if lastRevision != 0 || c.header.Settings.AreCredentialsSuspended {
		c.epochGuard.floor = uint32(min(c.header.Revision/time.Second.Microseconds(), maxEpochFloor))
	}
	if lastRevision != 0 && c.header.Settings.Generation != c.config.controlGeneration {
		c.header.IsRecoveryUnmerged, c.header.RecoveredRevision = true, cmp.Or(c.header.RecoveredRevision, lastRevision)
	}
	// No other member vouches for the log of a sole voter.
	if lastRevision != 0 && len(c.listMembers()) == 1 || c.header.IsRecoveryUnmerged {
		c.epochGuard.mergedNodes = map[string]bool{}
	}
}

// mayLackEpochs reports whether record nodes have yet to return epochs that are still written.
func (c *controller) mayLackEpochs() bool {
	if c.epochGuard.mergedNodes != nil {
		mergedCount, awaited := c.listAwaitedRecordNodes()
		if mergedCount > 0 && len(awaited) < placement.CopyCount {
			c.epochGuard.mergedNodes = nil
			c.finishRecovery()
		}
	}
	return c.epochGuard.mergedNodes != nil || c.header.isRestoring()
}

// getEpochsLostSince returns cluster.Settings.EpochsLostSince.
func (h *header) getEpochsLostSince() clock.Time {
	if h.isRestoring() {
		return 1
	}
	return getRevisionTime(h.RecoveredRevision)
}

// finishRecovery stops waiting for the record nodes that are down.
func (c *controller) finishRecovery() {
	if c.header.IsRecoveryUnmerged {
		c.markChanged(headerKey)
		c.header.IsRecoveryUnmerged, c.header.RecoveredRevision = false, 0
	}
}

// listAwaitedRecordNodes returns the names of the record nodes that have not merged, and may know a lost epoch.
func (c *controller) listAwaitedRecordNodes() (mergedCount int, awaited []string) {
	for _, node := range c.getLayout().ListNodes(cluster.RoleRecord) {
		health := c.monitor.getHealth(node.Name)
		// A node of the first release keeps no record, and a new node stores the leader's without a merge.
		hasNothingToMerge := health.registration != nil && (health.registration.FormatVersion < cluster.FormatVersion1 ||
			health.report.Record == nil || health.report.Record.StoredRevision >= c.header.Settings.LeaderRevision)
		if c.epochGuard.mergedNodes[node.Name] || hasNothingToMerge {
			mergedCount++
		} else if node.DownSince == 0 || c.header.IsRecoveryUnmerged && !node.IsDeclaredDead() {
			awaited = append(awaited, node.Name)
		}
	}
	return mergedCount, awaited
}

func (c *controller) addRecoveryWarning(status *statusBuilder) {
	if _, awaited := c.listAwaitedRecordNodes(); c.header.IsRecoveryUnmerged && len(awaited) >= placement.CopyCount {
		status.addWarning("restore_incomplete", "", "%d record nodes, among them %s, have not returned since the quorum "+
			"recovery and may still be recording, so no camera gets a new writer: reconnect them or, if they are lost, "+
			"decommission them", len(awaited), awaited[0])
	}
}

// requestFence makes the owner continue in a new epoch, which seals every earlier one, if the merge has added an open
// epoch to stored. The caller must have cloned merged.Epochs.
func requestFence(merged, stored *cluster.Camera) {
	hasLostWriter := false
	for index, epoch := range merged.Epochs {
		if epoch.Seal != nil || epoch.Import {
			continue
		}
		if _, isKnown := stored.GetEpoch(epoch.Number); !isKnown {
			hasLostWriter = true
		} else if hasLostWriter {
			merged.Epochs[index].Outdated = true
		}
	}
}
