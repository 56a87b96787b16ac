package control

import (
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/control/planner"
)

// reconnectPeriod covers a record node's start after its first heartbeat, and a capture node's next connection attempt.
const reconnectPeriod = 2 * time.Second

// runPlanner stores the planner's verdicts on the capture nodes and its changes to the cameras.
func (c *controller) runPlanner() {
	c.checkStalledDomain()
	now, reports := c.monitor.listCaptureReports()
	for name, report := range reports {
		if report.Capture != nil {
			report.Uptime = c.clock.Now().Sub(report.Capture.StartedAt)
			report.DownRecordNodes = slices.DeleteFunc(slices.Clone(report.Capture.UnreachableRecordNodes),
				func(record string) bool { return c.nodes[record].DownSince == 0 })
			report.UnreachableRecordCount = len(report.Capture.UnreachableRecordNodes) - len(report.DownRecordNodes)
			report.RecordSilences = c.monitor.measureSilences(report.Capture.UnreachableRecordNodes, now)
			reports[name] = report
		}
	}
	changes := planner.Plan(c.planner, reports, now)
	c.monitor.setSlowMachine(c.planner.FindSlowMachine())
	if c.monitor.setCaptureConditions(c.planner.GetCondition) {
		c.reconcileNodes()
	}
	type moveKey struct {
		from   string
		reason cluster.MoveReason
	}
	moveCounts := map[moveKey]int{}
	for _, change := range changes {
		camera := *c.cameras[change.Camera]
		if change.Candidate != "" && change.Candidate != camera.Candidate {
			c.metrics.trials.Inc()
		}
		if move := change.Move; move != nil {
			camera.LastMove = *move
			camera.LastMove.Time = c.clock.Now()
			moveCounts[moveKey{move.From, move.Reason}]++
		}
		if applyAssignment(&camera, change.Assignment) {
			c.storeCamera(camera)
		}
	}
	for key, count := range moveCounts {
		c.metrics.cameraMoves.WithLabelValues(string(key.reason)).Add(float64(count))
		c.logger.Info("moving cameras", "from", key.from, "reason", key.reason, "camera_count", count)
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

// isWriterHealthy reports whether the owner of camera's latest epoch is running, and has not lost the camera through a
// fault of its own.
func (c *controller) isWriterHealthy(camera *cluster.Camera) bool {
	epoch, _ := camera.GetLatestEpoch()
	writer, exists := c.nodes[epoch.Owner]
	move := camera.LastMove
	return exists && writer.DownSince == 0 &&
		(epoch.Owner == camera.Owner || move.From == "" || move.From == epoch.Owner && move.Reason.IsPlanned())
}

// addCaptureWarnings adds the warnings of a capture node that is alive.
func (c *controller) addCaptureWarnings(status *statusBuilder, name string, report *cluster.NodeReport) {
	switch condition := c.planner.GetCondition(name); {
	case condition.IsImpaired:
		status.addWarning("capture_isolated", name,
			"%s has lost cameras because it received or stored them later than other nodes: check its network and CPU", name)
	case condition.IsFlapping:
		status.addWarning("capture_flapping", name,
			"%s has failed repeatedly and is not refilled for %s: check its log, then drain and undrain it to refill it now",
			name, time.Until(condition.RefillTime).Round(time.Second))
	}
	if cameraIDs := c.planner.ListSilentStandbys(name); len(cameraIDs) > 0 {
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
