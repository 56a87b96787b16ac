package control

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// outdatedWarningPeriod is how long the status names a node that is below the cluster version after its last heartbeat.
const outdatedWarningPeriod = time.Minute

// versionGate admits the nodes that have the cluster version. It shares the monitor's mutex with the registrations, so
// no older node can register between the decision to raise the version and its commit.
type versionGate struct {
	clusterVersion int
	refusals       map[string]versionRefusal // by node name
}

type versionRefusal struct {
	formatVersion int
	refusedAt     time.Time
}

// versionService raises the cluster version.
type versionService struct {
	store       *stateStore
	monitor     *monitor
	logger      *slog.Logger
	listMembers func() map[string]bool
}

// checkRegistration returns ErrDuplicate for an older node, because that is the code on which bb87e2b exits with the
// message instead of starting from its persisted view.
func (g *versionGate) checkRegistration(name string, registration *cluster.Node) *controlclient.Error {
	if registration == nil {
		return nil
	} else if registration.FormatVersion >= g.clusterVersion {
		delete(g.refusals, name)
		return nil
	}
	g.refusals[name] = versionRefusal{formatVersion: registration.FormatVersion, refusedAt: time.Now()}
	return controlclient.ErrDuplicate.WithMessage("node %q has format version %d and the cluster has version %d: install "+
		"the current release on its machine", name, registration.FormatVersion, g.clusterVersion)
}

// setClusterVersion makes the running nodes below version register again, which refuses them.
func (m *monitor) setClusterVersion(version int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.versionGate.clusterVersion = version
	for _, health := range m.nodes {
		if health.registration != nil && health.registration.FormatVersion < version {
			health.registration, health.incarnation = nil, ""
		}
	}
}

// tryRaiseClusterVersion refuses the nodes below version from now on, unless one that isRemoved does not exempt runs.
func (m *monitor) tryRaiseClusterVersion(version int, isRemoved func(name string) bool) (isRaised bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for name, health := range m.nodes {
		if health.registration != nil && health.registration.FormatVersion < version && !isRemoved(name) {
			return false
		}
	}
	m.versionGate.clusterVersion = version
	return true
}

func (m *monitor) listVersionRefusals() map[string]versionRefusal {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	maps.DeleteFunc(m.versionGate.refusals, func(_ string, refusal versionRefusal) bool {
		return time.Since(refusal.refusedAt) > outdatedWarningPeriod
	})
	return maps.Clone(m.versionGate.refusals)
}

// raiseClusterVersion stores the version of this build once every node has it. A node that is down counts, since it can
// return, and so does a raft member that has not registered, since it can become the leader.
func (v *versionService) raiseClusterVersion() {
	if v.store.header.Settings.HasClusterVersion(cluster.FormatVersion) || v.store.header.isRestoring() || v.store.header.IsRecoveryUnmerged {
		return // A state that is being recovered may lack nodes.
	}
	isRemoved := func(name string) bool { return v.store.nodes[name].State == cluster.NodeRemoved }
	for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(v.store.nodes)), maps.Keys(v.listMembers())) {
		if v.store.nodes[name].FormatVersion < cluster.FormatVersion && !isRemoved(name) {
			return
		}
	}
	if v.monitor.tryRaiseClusterVersion(cluster.FormatVersion, isRemoved) {
		v.adoptClusterVersion(cluster.FormatVersion)
	}
}

// adoptClusterVersion stores version, which every node has or a lost state had, unless the stored one is as high.
func (v *versionService) adoptClusterVersion(version int) {
	if !v.store.header.Settings.HasClusterVersion(version) {
		v.store.markChanged(headerKey)
		v.store.header.Settings.ClusterVersion = version
		v.monitor.setClusterVersion(version)
		v.logger.Info("the cluster version is raised", "cluster_version", version)
	}
}

// checkRecoveredVersion refuses a backup, view or record of a later release, whose fields this leader would drop.
func checkRecoveredVersion(version int) *controlclient.Error {
	if version <= cluster.FormatVersion {
		return nil
	}
	return controlclient.ErrConflict.WithMessage("the recovered state has cluster version %d and the control leader has "+
		"format version %d: upgrade the control nodes", version, cluster.FormatVersion)
}

func (v *versionService) addOutdatedNodeWarnings(status *statusBuilder) {
	refusals := v.monitor.listVersionRefusals()
	for _, name := range slices.Sorted(maps.Keys(refusals)) {
		status.addWarning("node_outdated", name, "%s has format version %d and the cluster has version %d, so it is "+
			"refused: upgrade or stop it", name, refusals[name].formatVersion, v.store.header.Settings.GetClusterVersion())
	}
}
