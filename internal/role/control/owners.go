package control

import (
	"log/slog"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/control/planner"
)

// reconnectPeriod covers a record node's start after its first heartbeat, and a capture node's next connection attempt.
const reconnectPeriod = 2 * time.Second

// preparationWindow is the time after a death in which its cameras get prepared epochs. A later successor needs to see
// the dead node's epoch as the latest, to announce the time without an owner.
const preparationWindow = time.Second

// ownerAssigner feeds the planner with the capture nodes' reports, and stores its assignments.
type ownerAssigner struct {
	store    *stateStore
	monitor  *monitor
	clock    *clock.Clock
	logger   *slog.Logger
	metrics  *metrics
	planner  *planner.State
	nodesets *nodesetPolicy
	members  *nodeService
	epochs   *epochService
}

func newPlannerState(loaded *state) *planner.State {
	plannerState := loaded.plannerIndex
	if loaded.plannerIndex = nil; plannerState == nil {
		plannerState = newPlannerIndex(loaded.cameras)
	}
	for _, node := range loaded.nodes { // The layout omits removed nodes, whose failure only the planner can detect.
		if node.Role == cluster.RoleCapture {
			plannerState.SetNode(node)
		}
	}
	return plannerState
}

// newPlannerIndex returns a state with cameras and without nodes.
func newPlannerIndex(cameras map[string]*cluster.Camera) *planner.State {
	index := planner.NewState()
	for _, camera := range cameras {
		index.SetCamera(camera)
	}
	return index
}

// runPlanner stores the planner's verdicts on the capture nodes and its changes to the cameras.
func (o *ownerAssigner) runPlanner() {
	o.nodesets.checkStalledDomain()
	now, reports := o.monitor.listCaptureReports()
	for name, report := range reports {
		if report.Capture != nil {
			report.Uptime = o.clock.Now().Sub(report.Capture.StartedAt)
			report.DownRecordNodes = slices.DeleteFunc(slices.Clone(report.Capture.UnreachableRecordNodes),
				func(record string) bool { return o.store.nodes[record].DownSince == 0 })
			report.RecordSilences = o.monitor.measureSilences(report.Capture.UnreachableRecordNodes, now)
			reports[name] = report
		}
	}
	changes, plannedAt := planner.Plan(o.planner, reports, now), o.clock.Now()
	o.monitor.updateMedianLateShare()
	o.monitor.updateDeviceTotals()
	o.monitor.setSharedDelay(o.planner.ComputeSharedDelay())
	o.monitor.setSlowMachine(o.planner.FindSlowMachine())
	if o.monitor.setCaptureConditions(o.planner.GetCondition) {
		o.members.reconcileNodes()
	}
	type moveKey struct {
		from   string
		reason cluster.MoveReason
	}
	moveCounts, trialCounts := map[moveKey]int{}, map[string]int{}
	for _, change := range changes {
		camera := *o.store.cameras[change.Camera]
		if change.Candidate != "" && change.Candidate != camera.Candidate {
			o.metrics.trials.Inc()
			trialCounts[change.Owner]++
		}
		if move := change.Move; move != nil {
			camera.LastMove = *move
			camera.LastMove.Time = o.clock.Now()
			moveCounts[moveKey{move.From, move.Reason}]++
		}
		if applyAssignment(&camera, change.Assignment) {
			o.store.storeCamera(camera)
		}
		// An owner that closes its session first stops writing whether or not its successor can still reach control.
		if move := change.Move; move != nil && (move.ClosesFirst && move.Reason.IsPlanned() ||
			o.isFailoverOfSilentNode(move, plannedAt, now.Sub(reports[move.From].ReceivedAt))) {
			o.prepareEpoch(camera.ID, camera.Owner, reports[camera.Owner].EpochToken)
		}
	}
	for owner, count := range trialCounts {
		if count > 1 { // Each offline camera has single trials for as long as it is away.
			o.logger.Info("starting trials", "from", owner, "camera_count", count, "report", summarizeReport(reports[owner]))
		}
	}
	for key, count := range moveCounts {
		o.metrics.cameraMoves.WithLabelValues(string(key.reason)).Add(float64(count))
		o.logger.Info("moving cameras", "from", key.from, "reason", key.reason, "camera_count", count,
			"report", summarizeReport(reports[key.from]))
	}
}

// isFailoverOfSilentNode reports whether move follows the death of a node that sends nothing. Its successor then
// takes over at once, whereas it would wait for a predecessor that still writes.
func (o *ownerAssigner) isFailoverOfSilentNode(move *cluster.Move, plannedAt clock.Time, silence time.Duration) bool {
	downSince := o.store.nodes[move.From].DownSince
	return move.Reason == cluster.MoveOwnerDead && downSince != 0 && plannedAt.Sub(downSince) < preparationWindow &&
		silence >= 2*controlclient.GetHeartbeatInterval(cluster.RoleCapture)
}

// prepareEpoch opens the new owner's epoch in the commit of the move, which saves it a call, a commit and an update of
// the views. If it fails, or the owner has no token, the owner opens its epoch itself.
func (o *ownerAssigner) prepareEpoch(cameraID, owner string, token uint64) {
	if token != 0 {
		_, _ = o.epochs.appendEpoch(owner, &controlclient.OpenEpochRequest{
			Camera: cameraID, RequestID: token, Format: cluster.FormatEncrypted,
		})
	}
}

// measureSilences returns, for each of names, the time up to now since the node's last heartbeat, or since it began to stop.
// A process that has just replaced another counts as long silent, because its peers have yet to reconnect.
func (m *monitor) measureSilences(names []string, now time.Time) map[string]time.Duration {
	silences := map[string]time.Duration{}
	for _, name := range names {
		if health := m.getHealth(name); health.report.Stopping {
			silences[name] = now.Sub(health.healthySince)
		} else if health.duplicate.replacedIncarnation != "" && now.Sub(health.duplicate.replacedAt) < reconnectPeriod {
			silences[name] = stablePeriod
		} else if health.registration != nil {
			silences[name] = now.Sub(health.reportedAt)
		}
	}
	return silences
}

// applyAssignment reports whether it has changed camera.
func applyAssignment(camera *cluster.Camera, assignment planner.Assignment) bool {
	previous := planner.Assignment{Owner: camera.Owner, Standby: camera.Standby, Candidate: camera.Candidate}
	camera.Owner, camera.Standby, camera.Candidate = assignment.Owner, assignment.Standby, assignment.Candidate
	return assignment != previous
}

// addCaptureWarnings adds the warnings of a capture node that is alive.
func (o *ownerAssigner) addCaptureWarnings(status *statusBuilder, name string, report *cluster.NodeReport) {
	switch condition := o.planner.GetCondition(name); {
	case condition.IsImpaired:
		status.addWarning("capture_isolated", name,
			"%s has lost cameras because it received or stored them later than other nodes: check its network and CPU", name)
	case condition.IsFlapping:
		status.addWarning("capture_flapping", name,
			"%s has failed repeatedly and is not refilled for %s: check its log, then drain and undrain it to refill it now",
			name, time.Until(condition.RefillTime).Round(time.Second))
	}
	if cameraIDs := o.planner.ListSilentStandbys(name); len(cameraIDs) > 0 {
		status.addWarning("standby_without_video", name, "%s gets no video as the standby of %d critical cameras, such as %q, so "+
			"a failure of their owner loses video and alerts: let it reach the cameras, and allow them more sessions",
			name, len(cameraIDs), cameraIDs[0])
	}
	if report.Capture != nil && report.Capture.UnacknowledgedCount > 0 {
		status.addWarning("storage_unavailable", name,
			"%s gets no replies from the record nodes: check them and the network", name)
	}
	if analysis := report.Analysis; analysis != nil && analysis.UsableDetectCount == 0 {
		for _, laneCount := range analysis.LaneCounts {
			if laneCount > 0 {
				status.addWarning("detection_unavailable", name,
					"%s gets no replies from the detect nodes: check them and the network", name)
				break
			}
		}
	}
}
