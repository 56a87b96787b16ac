package control

import (
	"cmp"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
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

var errSnapshotsUnmerged = controlclient.ErrUnavailable.WithMessage("the control state may lack epochs, and opens none " +
	"until the record nodes have returned theirs")

// recoveryGuard upholds those invariants: it tracks which record nodes a restored or recovered state still waits for.
type recoveryGuard struct {
	store       *stateStore
	monitor     *monitor
	clock       *clock.Clock
	logger      *slog.Logger
	config      Config
	listMembers func() map[string]bool
	access      *accessCopier

	// epochFloor is below the number of each epoch that this leader opens.
	epochFloor uint32
	// mergedNodes has the record nodes that have merged their snapshot. It is nil unless this leader waits for them.
	mergedNodes map[string]bool
}

// initializeEpochGuard is part of a leader's first transaction. lastRevision is zero in a new state.
func (g *recoveryGuard) initializeEpochGuard(lastRevision int64) {
	if lastRevision != 0 || g.store.header.Settings.AreCredentialsSuspended {
		g.epochFloor = uint32(min(g.store.header.Revision/time.Second.Microseconds(), maxEpochFloor))
	}
	if lastRevision != 0 && g.store.header.Settings.Generation != g.config.controlGeneration {
		g.startRecovery(g.store.header.Skipped[len(g.store.header.Skipped)-1])
	} else if lastRevision == 0 && g.store.header.Settings.AreCredentialsSuspended {
		g.store.header.LostRanges = slices.Clone(g.store.header.Skipped)
	}
	// No other member vouches for the log of a sole voter.
	if lastRevision != 0 && len(g.listMembers()) == 1 || g.store.header.IsRecoveryUnmerged {
		g.mergedNodes = map[string]bool{}
	}
}

// startRecovery makes this and later leaders wait for the record nodes that may know of the revisions in lost.
func (g *recoveryGuard) startRecovery(lost revisionRange) {
	g.store.markChanged(headerKey)
	g.store.header.IsRecoveryUnmerged = true
	g.store.header.RecoveredRevision = min(cmp.Or(g.store.header.RecoveredRevision, lost.After), lost.After)
	retained := g.store.header.LostRanges[max(0, len(g.store.header.LostRanges)-maxSkippedRanges+1):]
	g.store.header.LostRanges = append(slices.Clone(retained), lost)
	if g.mergedNodes == nil {
		g.mergedNodes = map[string]bool{}
	}
}

// noteRollback takes from a snapshot that this generation has lost its revisions after lostAfter, as on an old disk.
func (g *recoveryGuard) noteRollback(lostAfter int64) {
	hasStart := func(skipped revisionRange) bool { return skipped.After == lostAfter }
	if index := slices.IndexFunc(g.store.header.Skipped, hasStart); index >= 0 && lostAfter != 0 &&
		!slices.ContainsFunc(g.store.header.LostRanges, hasStart) {
		g.startRecovery(g.store.header.Skipped[index])
	}
}

// mayLackEpochs reports whether record nodes have yet to return epochs that are still written.
func (g *recoveryGuard) mayLackEpochs() bool {
	g.finishCompleteRestore()
	if g.mergedNodes != nil {
		mergedCount, awaited := g.listAwaitedRecordNodes()
		if mergedCount > 0 && !cluster.GetRedundancy().CanLoseVideo(g.countAwaited(awaited)) {
			g.mergedNodes = nil
			g.finishRecovery()
		}
	}
	return g.mergedNodes != nil || g.store.header.isRestoring()
}

// getEpochsLostSince returns cluster.Settings.EpochsLostSince. A lost import can fill a gap of any age, which
// AreSnapshotsMerging covers while the record nodes are running.
func (s *state) getEpochsLostSince() clock.Time {
	if s.header.isRestoring() || s.header.IsRecoveryUnmerged && !s.areSnapshotsMerging() {
		return 1
	}
	return getRevisionTime(s.header.RecoveredRevision)
}

// areSnapshotsMerging returns cluster.Settings.AreSnapshotsMerging.
func (s *state) areSnapshotsMerging() bool {
	return s.header.IsRecoveryUnmerged && !s.header.isRestoring() &&
		!cluster.GetRedundancy().CanLoseVideo(s.countAbsentRecordNodes())
}

// finishRecovery stops waiting for the record nodes that are down.
func (g *recoveryGuard) finishRecovery() {
	if g.store.header.IsRecoveryUnmerged {
		g.store.markChanged(headerKey)
		g.store.header.IsRecoveryUnmerged, g.store.header.RecoveredRevision = false, 0
		if !g.store.header.isRestoring() {
			g.store.header.LostMembership = lostMembership{}
		}
	}
}

// listAwaitedRecordNodes returns the names of the record nodes that have not merged, and may know a lost epoch.
func (g *recoveryGuard) listAwaitedRecordNodes() (mergedCount int, awaited []string) {
	for _, node := range g.store.getLayout().ListSnapshotHolders() {
		health := g.monitor.getHealth(node.Name)
		// A new node stores the leader's snapshot without a merge.
		hasNothingToMerge := health.registration != nil && (health.report.Record == nil || g.hasCurrentSnapshot(node.Name))
		if g.mergedNodes[node.Name] || hasNothingToMerge {
			mergedCount++
		} else if node.DownSince == 0 || g.store.header.IsRecoveryUnmerged && !node.IsDeclaredDead() {
			awaited = append(awaited, node.Name)
		}
	}
	return mergedCount, awaited
}

// countAwaited adds to the result of listAwaitedRecordNodes the nodes that only the lost state knew.
func (g *recoveryGuard) countAwaited(awaited []string) int {
	return max(len(awaited), g.countMissingRecordNodes())
}

func (g *recoveryGuard) addRecoveryWarning(status *statusBuilder) {
	_, awaited := g.listAwaitedRecordNodes()
	count := g.countAwaited(awaited)
	if !g.store.header.IsRecoveryUnmerged || !cluster.GetRedundancy().CanLoseVideo(count) {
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
