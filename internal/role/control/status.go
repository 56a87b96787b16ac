package control

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/control/placement"
	"github.com/faircam/faircam/internal/role/control/planner"
)

// clockSkewWarningThreshold is the wall clock offset above which the status warns.
const clockSkewWarningThreshold = time.Second

type statusBuilder struct{ controlclient.Status }

// statusReporter builds the cluster's status. It changes nothing.
type statusReporter struct {
	store       *stateStore
	monitor     *monitor
	clock       *clock.Clock
	listMembers func() map[string]bool
	planner     *planner.State
	recovery    *recoveryGuard
	retention   *retentionPolicy
	space       *spaceEstimator
	auditor     *lossAuditor
	owners      *ownerAssigner
	members     *nodeService
	eventGroup  *eventGroupService
	version     *versionService
}

func (s *statusBuilder) addWarning(code, node, format string, arguments ...any) {
	s.Warnings = append(s.Warnings, controlclient.Warning{
		Code: code, Node: node, Message: fmt.Sprintf(format, arguments...),
	})
}

func (r *statusReporter) buildStatus() *controlclient.Status {
	status := &statusBuilder{controlclient.Status{
		Leader: r.monitor.leaderName, Time: r.clock.Now(), Settings: r.store.header.Settings,
		SamplingShare: r.monitor.getSamplingShare(),
		CameraCount:   int(r.store.load.Total.CameraCount), UnassignedCount: int(r.store.load.Total.CameraCount),
		Nodes: make([]controlclient.NodeStatus, 0, len(r.store.nodes)),
	}}
	slowReportCounts := map[string]int{}
	for _, node := range r.store.listNodes() {
		health := r.monitor.getHealth(node.Name)
		r.addNodeStatus(status, node, &health)
		r.addNodeWarnings(status, node, &health)
		addDuplicateWarning(status, node.Name, &health)
		if report := health.report.Capture; report != nil && health.isAlive() {
			for _, name := range report.SlowRecordNodes {
				slowReportCounts[name]++
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(slowReportCounts)) {
		if r.store.nodes[name].IsAvailable() {
			status.addWarning("slow_record_node", name,
				"%d capture nodes avoid %s because its writes are slow: check its disks and network", slowReportCounts[name], name)
		}
	}
	if status.UnassignedCount > 0 {
		status.addWarning("cameras_unassigned", "",
			"%d cameras have no running owner and are not recorded: start or add capture nodes", status.UnassignedCount)
	}
	r.eventGroup.addEventGroupStatus(status)
	r.version.addOutdatedNodeWarnings(status)
	r.addResources(status)
	r.recovery.addRestoreWarning(status)
	r.retention.addRetentionStatus(status)
	r.auditor.addLossStatus(status)
	r.addRedundancyWarnings(status)
	r.addDomainWarnings(status)
	markStaleRepairReports(&status.Status)
	return &status.Status
}

func (r *statusReporter) addNodeStatus(status *statusBuilder, node cluster.Node, health *nodeHealth) {
	entry := controlclient.NodeStatus{
		Node: node, Alive: r.members.isNodeWorking(node), Report: health.report,
		CameraCount: r.store.load.GetCameraCount(node.Name), EpochCount: r.store.load.GetEpochCount(node.Name),
	}
	entry.CameraCount += r.members.countStrandedLanes(node)
	if node.State != cluster.NodeActive {
		entry.CameraCount += r.planner.CountUntestedMoves(node.Name)
	}
	// A small cluster keeps a draining node in its nodesets, so that it survives another node's failure.
	if node.Role == cluster.RoleRecord && node.State == cluster.NodeDraining && r.store.load.IsOnlySpare(node.Name) {
		entry.CameraCount = 0
	}
	if health.registration != nil {
		entry.LastHeartbeat = status.Time.Add(-time.Since(health.heardAt))
		entry.WallClockOffset, entry.ClockErrorBound = health.wallClockOffset, health.clockErrorBound
	}
	if node.State == cluster.NodeDecommissioning {
		entry.Decommission = new(r.members.getDecommissionProgress(node))
	}
	if entry.Alive {
		status.UnassignedCount -= r.store.load.GetOwnedCount(node.Name)
	}
	status.Nodes = append(status.Nodes, entry)
}

func (r *statusReporter) addNodeWarnings(status *statusBuilder, node cluster.Node, health *nodeHealth) {
	name := node.Name
	if node.State == cluster.NodeRemoved {
		if health.isAlive() {
			status.addWarning("removed_node_running", name,
				"%s is removed and gets no work: stop it, or undrain it to use it again", name)
		}
		return
	}
	if node.DownSince != 0 {
		status.Warnings = append(status.Warnings, controlclient.NewNodeDownWarning(&node))
	}
	if !health.isAlive() {
		return
	}
	if health.wallClockOffset.Abs() > clockSkewWarningThreshold {
		status.addWarning("clock_skew", name,
			"the wall clock of %s differs from the cluster clock by %s: check NTP on machine %s", name,
			health.wallClockOffset.Round(time.Second), node.Machine)
	}
	if r.monitor.isStalledVoter(name) {
		status.addWarning("control_stalled", name, "%s runs but does not apply the control log, so the quorum may not "+
			"survive another failure: check its disk and its --peer-listen port", name)
	}
	if node.Role == cluster.RoleCapture {
		r.owners.addCaptureWarnings(status, name, &health.report)
	}
	if report := health.report.Record; report != nil {
		if failure := report.Repair.Failure; failure != "" {
			status.addWarning("repair_failing", name, "%s cannot restore second copies: %s", name, failure)
		}
		for _, alarm := range report.Alarms {
			status.addWarning("storage_alarm", name, "%s: %s", name, alarm)
		}
	}
}

func (r *statusReporter) addResources(status *statusBuilder) {
	for _, limit := range r.space.getLimits() {
		reserved := limit.GetUsage(r.store.load.Total)
		status.Resources = append(status.Resources, controlclient.ResourceStatus{
			Name: limit.Name, Unit: limit.Unit, Reserved: reserved, Limit: limit.Amount, Unlimited: limit.Unlimited,
			HasSlack: limit.HasSlack,
		})
		if !limit.Unlimited && reserved > limit.Amount {
			status.addWarning("overcommitted", "", "%s", describeShortage(limit, r.store.load.Total))
		}
	}
}

func (r *statusReporter) addRedundancyWarnings(status *statusBuilder) {
	voters := r.listMembers()
	countMachines := func(role cluster.Role) int {
		machines := map[string]bool{}
		for _, node := range r.store.getLayout().ListNodes(role) {
			if node.IsAvailable() && (role != cluster.RoleControl || voters[node.Name]) {
				machines[node.Machine] = true
			}
		}
		return len(machines)
	}
	roles := []cluster.Role{cluster.RoleCapture, cluster.RoleRecord}
	if r.store.isHubWithoutCameras() {
		roles = []cluster.Role{cluster.RoleRecord}
	} else if r.store.load.Total.LaneCount > 0 || countMachines(cluster.RoleDetect) > 0 {
		roles = append(roles, cluster.RoleDetect)
	}
	for _, role := range roles {
		if count, minCount := countMachines(role), placement.GetMinMachineCount(role); count < minCount {
			status.addWarning("too_few_machines", "", "%d %s machines are available and the minimum is %d: start or add one",
				count, role, minCount)
		} else if count == minCount {
			status.addWarning("no_slack", "", "the %s role has only its minimum machine count of %d, so cameras are "+
				"admitted without slack for a failure: add a %s machine", role, count, role)
		}
	}
	if countMachines(cluster.RoleRecord) == placement.GetMinMachineCount(cluster.RoleRecord) {
		status.addWarning("no_disk_isolation", "",
			"with two record machines one slow disk delays every camera: add a record machine")
	}
	if count := countMachines(cluster.RoleControl); count < 3 {
		status.addWarning("no_control_redundancy", "",
			"the control role has %d of the 3 machines that it needs to survive a failure: start or add control nodes", count)
	}
}
