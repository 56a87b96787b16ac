package control

import (
	"cmp"
	"math"
	"slices"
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
//  3. After a restore, a quorum recovery or a rollback that a record proves, no epoch opens while the unmerged record
//     nodes could acknowledge the writes of a lost one. Their silence does not show whether they are lost or cut off, so
//     an admin must decommission them.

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
		c.startRecovery(c.header.Skipped[len(c.header.Skipped)-1])
	} else if lastRevision == 0 && c.header.Settings.AreCredentialsSuspended {
		c.header.LostRanges = slices.Clone(c.header.Skipped)
	}
	// No other member vouches for the log of a sole voter.
	if lastRevision != 0 && len(c.listMembers()) == 1 || c.header.IsRecoveryUnmerged {
		c.epochGuard.mergedNodes = map[string]bool{}
	}
}

// startRecovery makes this and later leaders wait for the record nodes that may know of the revisions in lost.
func (c *controller) startRecovery(lost revisionRange) {
	c.markChanged(headerKey)
	c.header.IsRecoveryUnmerged = true
	c.header.RecoveredRevision = min(cmp.Or(c.header.RecoveredRevision, lost.After), lost.After)
	retained := c.header.LostRanges[max(0, len(c.header.LostRanges)-maxSkippedRanges+1):]
	c.header.LostRanges = append(slices.Clone(retained), lost)
	if c.epochGuard.mergedNodes == nil {
		c.epochGuard.mergedNodes = map[string]bool{}
	}
}

// noteRollback takes from a record that this generation has lost its revisions after lostAfter, as on an old disk.
func (c *controller) noteRollback(lostAfter int64) {
	hasStart := func(skipped revisionRange) bool { return skipped.After == lostAfter }
	if index := slices.IndexFunc(c.header.Skipped, hasStart); index >= 0 && lostAfter != 0 &&
		!slices.ContainsFunc(c.header.LostRanges, hasStart) {
		c.startRecovery(c.header.Skipped[index])
	}
}

// mayLackEpochs reports whether record nodes have yet to return epochs that are still written.
func (c *controller) mayLackEpochs() bool {
	c.finishCompleteRestore()
	if c.epochGuard.mergedNodes != nil {
		mergedCount, awaited := c.listAwaitedRecordNodes()
		if mergedCount > 0 && c.countAwaited(awaited) < placement.CopyCount {
			c.epochGuard.mergedNodes = nil
			c.finishRecovery()
		}
	}
	return c.epochGuard.mergedNodes != nil || c.header.isRestoring()
}

// getEpochsLostSince returns cluster.Settings.EpochsLostSince. A lost import can fill a gap of any age, which
// AreRecordsMerging covers while the record nodes are running.
func (s *state) getEpochsLostSince() clock.Time {
	if s.header.isRestoring() || s.header.IsRecoveryUnmerged && !s.areRecordsMerging() {
		return 1
	}
	return getRevisionTime(s.header.RecoveredRevision)
}

// getChangesLostUntil returns cluster.Settings.ChangesLostUntil. Nodes obey the lost state of a restore until their
// credentials are accepted.
func (h *header) getChangesLostUntil() clock.Time {
	revision := max(h.Restore.LostBefore, h.Restore.AcceptedRevision)
	for _, lost := range h.LostRanges {
		revision = max(revision, lost.Before)
	}
	return getRevisionTime(revision)
}

// areRecordsMerging returns cluster.Settings.AreRecordsMerging.
func (s *state) areRecordsMerging() bool {
	return s.header.IsRecoveryUnmerged && !s.header.isRestoring() && s.countAbsentRecordNodes() < placement.CopyCount
}

// finishRecovery stops waiting for the record nodes that are down.
func (c *controller) finishRecovery() {
	if c.header.IsRecoveryUnmerged {
		c.markChanged(headerKey)
		c.header.IsRecoveryUnmerged, c.header.RecoveredRevision = false, 0
		if !c.header.isRestoring() {
			c.header.LostMembership = lostMembership{}
		}
	}
}

// listAwaitedRecordNodes returns the names of the record nodes that have not merged, and may know a lost epoch.
func (c *controller) listAwaitedRecordNodes() (mergedCount int, awaited []string) {
	for _, node := range c.getLayout().ListNodes(cluster.RoleRecord) {
		health := c.monitor.getHealth(node.Name)
		// A new node stores the leader's record without a merge.
		hasNothingToMerge := health.registration != nil && (health.report.Record == nil || c.hasCurrentRecord(node.Name))
		if c.epochGuard.mergedNodes[node.Name] || hasNothingToMerge {
			mergedCount++
		} else if node.DownSince == 0 || c.header.IsRecoveryUnmerged && !node.IsDeclaredDead() {
			awaited = append(awaited, node.Name)
		}
	}
	return mergedCount, awaited
}

// countAwaited adds to the result of listAwaitedRecordNodes the nodes that only the lost state knew.
func (c *controller) countAwaited(awaited []string) int {
	return max(len(awaited), c.countMissingRecordNodes())
}

func (c *controller) addRecoveryWarning(status *statusBuilder) {
	_, awaited := c.listAwaitedRecordNodes()
	count := c.countAwaited(awaited)
	if !c.header.IsRecoveryUnmerged || count < placement.CopyCount {
		return
	}
	remedy := "run `faircam accept-credentials`"
	if count == len(awaited) {
		remedy = "decommission them, starting with " + awaited[0]
	}
	status.addWarning("restore_incomplete", "", "%d record nodes have not returned since the control state was recovered "+
		"and may still be recording, so no camera gets a new writer: reconnect them or, if they are lost, %s", count, remedy)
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
