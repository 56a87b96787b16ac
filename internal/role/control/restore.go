package control

import (
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/pki"
)

// A backup lacks later revocations, so a restored state suspends every earlier credential from its first transaction
// until most of the lost state's record nodes have merged their access copies, or an admin accepts the credentials.
// Gateways refuse users and tokens meanwhile, and control refuses certificates. Earlier join tokens stay invalid.

// restoreState is the committed progress of a restore. It is zero unless the state has replaced a lost one.
type restoreState struct {
	// CredentialVersion is at most that of each certificate and join token that was issued by or after the restore.
	CredentialVersion pki.CredentialVersion `cbor:"Generation"`
	// RequiredCount is the result of countMergedNodes that ends the suspension. It is zero until the backup is merged.
	RequiredCount int      `cbor:"RequiredCount,omitempty"`
	MergedNodes   []string `cbor:"MergedNodes,omitempty"`
	// AcceptedRevision is when the suspension ended.
	AcceptedRevision int64 `cbor:"AcceptedRevision,omitempty"`
	// RecordNodeCount is the highest that the backup or a snapshot has. It returns to zero once the state has every
	// lost epoch; see lostMembership.
	RecordNodeCount int `cbor:"RecordNodeCount,omitempty"`
	// HasNoBackup marks a quorum recovery without a log.
	HasNoBackup bool `cbor:"HasNoBackup,omitempty"`
	// LostBefore exceeds the revisions of the lost state, also if this state began with its clock behind.
	LostBefore int64 `cbor:"LostBefore,omitempty"`
}

var errCertificateSuspended = controlclient.ErrUnavailable.WithMessage("the cluster was restored from a backup, and " +
	"refuses earlier certificates until most record machines have returned their revocations")

// readRestoreCredentialVersion returns zero unless `faircam restore` has installed the node.
func readRestoreCredentialVersion(dataDirectory string) (pki.CredentialVersion, error) {
	path := filepath.Join(dataDirectory, controlclient.RestoreFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	credentialVersion := pki.ParseCredentialVersion(string(content))
	if credentialVersion <= 0 {
		return 0, fmt.Errorf("%s contains %.40q, expected a positive integer: repeat `faircam restore` with --merge", path,
			content)
	}
	return credentialVersion, nil
}

// getMinCredentialVersion returns the credential version below which certificates are suspended.
func (h *header) getMinCredentialVersion() pki.CredentialVersion {
	if h.Settings.AreCredentialsSuspended {
		return h.Restore.CredentialVersion
	}
	return 0
}

// isRestoring reports whether the state waits for record nodes to return their revocations or epochs.
func (h *header) isRestoring() bool {
	return h.Settings.AreCredentialsSuspended || h.Restore.RecordNodeCount != 0
}

// isSuspended reports whether a certificate may have been revoked in the lost state. A control node has the key that
// signs certificates, so refusing it would protect nothing.
func (s *server) isSuspended(role cluster.Role, credentialVersion pki.CredentialVersion) bool {
	replica := s.replica.Load()
	return role != cluster.RoleControl && (replica == nil || int64(credentialVersion) < replica.minCredentialVersion.Load())
}

// restrictRequest reduces the request of a suspended record node to the operations that merge its snapshot.
func (s *server) restrictRequest(request *controlclient.Request) *controlclient.Error {
	if !s.isSuspended(request.CallerRole, request.CallerCredentialVersion) {
		return nil
	}
	if request.CallerRole != cluster.RoleRecord || request.MergeControlSnapshot == nil && !request.FetchRevision {
		return errCertificateSuspended
	}
	*request = controlclient.Request{
		Caller: request.Caller, CallerRole: request.CallerRole, MergeControlSnapshot: request.MergeControlSnapshot,
		FetchRevision: request.FetchRevision,
	}
	return nil
}

// suspendCredentials is part of the first transaction of a new state. credentialVersion is zero without a backup.
func (g *recoveryGuard) suspendCredentials(credentialVersion pki.CredentialVersion) {
	g.store.header.Restore, g.store.header.Settings.AreCredentialsSuspended = restoreState{CredentialVersion: credentialVersion}, true
	g.store.header.Settings.MayBeTrialRestore = credentialVersion != 0
	if credentialVersion == 0 {
		g.store.header.Restore = restoreState{CredentialVersion: pki.NewCredentialVersion(g.clock.Now().Std()), HasNoBackup: true}
	}
}

// requireRecordMajority sets RequiredCount from the nodes of a backup. One without record nodes may predate them.
func (g *recoveryGuard) requireRecordMajority(nodes []cluster.Node) {
	if !g.store.header.Settings.AreCredentialsSuspended || g.store.header.Restore.RequiredCount != 0 {
		return
	}
	g.store.markChanged(headerKey)
	restore := &g.store.header.Restore
	restore.RecordNodeCount = max(restore.RecordNodeCount, countRecordNodes(slices.Values(nodes)))
	restore.RequiredCount = controlclient.GetRestoreMajority(restore.RecordNodeCount)
	g.evaluateSuspension()
}

func countRecordNodes(nodes iter.Seq[cluster.Node]) (count int) {
	for node := range nodes {
		if node.Role == cluster.RoleRecord && !node.IsLeaving() {
			count++
		}
	}
	return count
}

// addMergedNode counts a record node whose snapshot of the lost state is completely merged.
func (g *recoveryGuard) addMergedNode(name string, recordNodeCount int) {
	restore := &g.store.header.Restore
	if !g.store.header.isRestoring() || slices.Contains(restore.MergedNodes, name) {
		return
	}
	g.store.markChanged(headerKey)
	restore.MergedNodes = append(slices.Clip(restore.MergedNodes), name)
	restore.RecordNodeCount = max(restore.RecordNodeCount, recordNodeCount)
	if isBackupPending := restore.RequiredCount == 0 && !restore.HasNoBackup; !isBackupPending {
		restore.RequiredCount = max(restore.RequiredCount, controlclient.GetRestoreMajority(restore.RecordNodeCount))
	}
	g.evaluateSuspension()
}

// noteLostSnapshot takes from a record node of the lost state that the restore is no trial, and what time it is.
func (g *recoveryGuard) noteLostSnapshot(name string) {
	if g.store.header.Settings.MayBeTrialRestore {
		g.store.markChanged(headerKey)
		g.store.header.Settings.MayBeTrialRestore = false
	}
	if g.store.header.Settings.AreCredentialsSuspended {
		revision := g.store.markChanged(headerKey) + max(g.monitor.getHealth(name).wallClockOffset.Microseconds(), 0)
		g.store.header.Restore.LostBefore = max(g.store.header.Restore.LostBefore, revision)
	}
}

func (g *recoveryGuard) evaluateSuspension() {
	restore, mergedCount := g.store.header.Restore, g.countMergedNodes()
	if restore.RequiredCount != 0 && mergedCount >= restore.RequiredCount {
		g.acceptCredentials()
		g.finishCompleteRestore()
	} else {
		g.logger.Warn("credentials from before the restore are refused until more record nodes return their revocations",
			"merged_count", mergedCount, "required_count", restore.RequiredCount)
	}
}

func (g *recoveryGuard) acceptCredentials() {
	if restore := &g.store.header.Restore; g.store.header.Settings.AreCredentialsSuspended {
		g.logger.Info("credentials from before the restore are accepted", "merged_count", len(restore.MergedNodes),
			"required_count", restore.RequiredCount)
		restore.AcceptedRevision = g.store.markChanged(headerKey)
		g.store.header.Settings.AreCredentialsSuspended = false
	}
}

// finishCompleteRestore ends a restore whose missing record nodes are too few to be the only ones that know an epoch.
func (g *recoveryGuard) finishCompleteRestore() {
	if g.store.header.isRestoring() && !g.store.header.Settings.AreCredentialsSuspended &&
		!cluster.GetRedundancy().CanLoseVideo(g.countMissingRecordNodes()) {
		g.finishRestore()
	}
}

// finishRestore stops waiting for record nodes.
func (g *recoveryGuard) finishRestore() {
	if g.store.header.isRestoring() {
		g.finishRecovery()
		g.store.markChanged(headerKey)
		g.acceptCredentials()
		g.store.header.Restore.MergedNodes, g.store.header.Restore.RecordNodeCount = nil, 0
	}
	if g.store.header.LostMembership.NodeCount != 0 { // No decommission can name a node that only the lost state knew.
		g.store.markChanged(headerKey)
		g.store.header.LostMembership = lostMembership{}
	}
}

func (g *recoveryGuard) addRestoreWarning(status *statusBuilder) {
	if restore := g.store.header.Restore; g.store.header.isRestoring() {
		status.addWarning("restore_incomplete", "", "only %d of %d record nodes have returned since the restore, so no "+
			"camera gets a new writer: join the others or, if they are lost, run `faircam accept-credentials`",
			g.countMergedNodes(), restore.RecordNodeCount)
	} else {
		g.addRecoveryWarning(status)
	}
}
