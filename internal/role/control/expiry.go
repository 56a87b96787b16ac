package control

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/control/placement"
)

const (
	expiryStepCount   = placement.ExpiryStepCount
	maxExpiryInterval = placement.MaxExpiryInterval
	// maxClockStepCount bounds retentionState.ClockSteps. Beyond it, the two oldest steps become one.
	maxClockStepCount = 32
)

// retentionState is the committed state from which the leader computes Settings.ExpiryTime.
type retentionState struct {
	// ClockSteps are the intervals of cluster time that no monotonic clock measured and no admin confirmed, in order.
	ClockSteps []clock.Interval `cbor:"ClockSteps,omitempty"`
	// Requested is a changed --retention that waits for a confirmation.
	Requested *time.Duration `cbor:"Requested,omitempty"`
	// IsFrozen stops the expiry time after a loss of control state, which may have had a longer retention.
	IsFrozen bool `cbor:"IsFrozen,omitempty"`
	// ConfirmedRevision is when an admin last ended a freeze. An older copy of the state starts no new one.
	ConfirmedRevision int64 `cbor:"ConfirmedRevision,omitempty"`
	// DiskSpaceLimit is the result of computeDiskSpaceLimit at the last commit of the expiry time.
	DiskSpaceLimit float64 `cbor:"DiskSpaceLimit,omitempty"`
	// CommittedAt is when the expiry time was last committed.
	CommittedAt clock.Time `cbor:"CommittedAt,omitempty"`
}

// deletionState is the leader's volatile state for retention, holds and losses.
type deletionState struct {
	auditSchedule
	holdCount, holdReasonBytes int
	// heldBytes is the space that admission reserves for holds.
	heldBytes float64
	diskSpace diskSpaceState
	// receivedRates has the latest samples of the capture nodes' total bytes per second, oldest first.
	receivedRates []int64
	// pendingHoldCameras has the IDs of the cameras with a pending hold, and lossCameras those with an
	// unacknowledged loss.
	pendingHoldCameras, lossCameras map[string]bool
	// storedRevisions has the highest RecordReport.StoredRevision of each record node.
	storedRevisions map[string]int64
	accessCipher    *accessCipher
}

func getRevisionTime(revision int64) clock.Time {
	return clock.Time(revision * int64(time.Microsecond))
}

// initializeRetention is part of a leader's first transaction. lastRevision is zero in a new cluster.
func (c *controller) initializeRetention(lastRevision int64) {
	c.deletion = deletionState{
		auditSchedule: newAuditSchedule(), pendingHoldCameras: map[string]bool{}, lossCameras: map[string]bool{},
		storedRevisions: map[string]int64{},
	}
	for _, camera := range c.cameras {
		c.indexHolds(&cluster.Camera{}, camera)
	}
	settings, lastCommit := &c.header.Settings, getRevisionTime(lastRevision)
	if lastRevision == 0 {
		settings.Retention = time.Duration(c.config.Retention)
	}
	c.monitor.raiseClock(lastCommit)
	// A new state is given a step too, because record nodes may still have the video of a lost one.
	if lastRevision == 0 || !c.monitor.isClockMeasured() {
		c.addClockStep(clock.Interval{Start: lastCommit, End: c.clock.Now()})
	}
	c.layout = nil
	isUpgrade := settings.LeaderRevision == 0
	settings.LeaderRevision = c.header.Revision
	if isUpgrade && settings.Retention > 0 {
		settings.ExpiryTime = subtractMeasuredTime(c.clock.Now(), settings.Retention, c.header.Retention.ClockSteps)
	}
}

// maintainRetention runs once per maintenanceInterval.
func (c *controller) maintainRetention() {
	c.enforceClockFloor()
	for name, report := range c.listRecordReports() {
		c.deletion.storedRevisions[name] = max(c.deletion.storedRevisions[name], report.StoredRevision)
	}
	c.confirmHolds()
	c.updateDiskSpace()
	if auditedUntil, isAudited := c.runAudits(); isAudited {
		c.advanceExpiry(auditedUntil)
	}
}

// enforceClockFloor keeps the clock from staying below stored video. It records the step in one transaction and takes
// it in the next call, so that a failed commit cannot leave an unrecorded step.
func (c *controller) enforceClockFloor() {
	if steps := c.header.Retention.ClockSteps; len(steps) > 0 {
		c.monitor.raiseClock(steps[len(steps)-1].End)
	}
	if step := c.monitor.getCorrectingStep(); step > 0 {
		c.logger.Warn("stepping the cluster clock forward to the clock of most machines", "step", step)
		c.addClockStep(clock.Interval{Start: c.clock.Now(), End: c.clock.Now().Add(step + maintenanceInterval)})
	}
	var newest clock.Time
	for _, report := range c.listRecordReports() {
		newest = max(newest, report.NewestVideo)
	}
	if now := c.clock.Now(); newest.Sub(now) > wallClockTolerance {
		c.logger.Warn("stepping the cluster clock forward to the newest stored video", "step", newest.Sub(now))
		c.addClockStep(clock.Interval{Start: now, End: newest})
	}
}

func (c *controller) addClockStep(step clock.Interval) {
	steps := c.header.Retention.ClockSteps
	for len(steps) > 0 && steps[len(steps)-1].End >= step.Start {
		last := steps[len(steps)-1]
		step = clock.Interval{Start: min(step.Start, last.Start), End: max(step.End, last.End)}
		steps = steps[:len(steps)-1]
	}
	steps = append(slices.Clone(steps), step)
	if len(steps) > maxClockStepCount {
		steps[1].Start, steps = steps[0].Start, steps[1:]
	}
	c.markChanged(headerKey)
	c.header.Retention.ClockSteps = steps
}

// subtractMeasuredTime returns the cluster time that precedes end by duration outside steps, or zero.
func subtractMeasuredTime(end clock.Time, duration time.Duration, steps []clock.Interval) clock.Time {
	for _, step := range slices.Backward(steps) {
		measured := max(end.Sub(step.End), 0)
		if measured >= duration {
			break
		}
		end, duration = min(end, step.Start), duration-measured
	}
	return max(end.Add(-duration), 0)
}

// sumClockSteps returns the length of the parts of steps that follow start.
func sumClockSteps(steps []clock.Interval, start clock.Time) (sum time.Duration) {
	for _, step := range steps {
		sum += max(step.End.Sub(max(step.Start, start)), 0)
	}
	return sum
}

// computeExpiry returns the expiry time that retention gives at now.
func (c *controller) computeExpiry(retention time.Duration, now clock.Time, steps []clock.Interval) clock.Time {
	if retention > 0 {
		return subtractMeasuredTime(now, retention, steps)
	}
	return min(c.computeBudgetExpiry(), now)
}

// advanceExpiry commits the expiry time of now, if the previous commit is old enough.
func (c *controller) advanceExpiry(now clock.Time) {
	settings, state := &c.header.Settings, &c.header.Retention
	if state.IsFrozen {
		return
	}
	expiryTime := max(settings.ExpiryTime, c.computeExpiry(settings.Retention, now, state.ClockSteps))
	interval := maxExpiryInterval
	if expiryTime > settings.ExpiryTime {
		interval = placement.ComputeExpiryInterval(cmp.Or(settings.Retention, now.Sub(expiryTime)))
	}
	if now.Sub(state.CommittedAt) < interval {
		return
	}
	c.markChanged(headerKey)
	settings.ExpiryTime, state.CommittedAt, state.DiskSpaceLimit = expiryTime, now, c.computeDiskSpaceLimit()
	// The step of a new state precedes every event of a new cluster.
	unconfirmed := sumClockSteps(state.ClockSteps, getCreationTime(state.ClockSteps))
	settings.ConfirmedTime = max(settings.ConfirmedTime, now.Add(-unconfirmed))
}

// getCreationTime returns the end of the step that a new state starts with, or zero once that is confirmed.
func getCreationTime(steps []clock.Interval) clock.Time {
	if len(steps) == 0 || steps[0].Start != 0 {
		return 0
	}
	return steps[0].End
}

// listRecordReports returns the latest report of each record node that is up and not removed.
func (c *controller) listRecordReports() map[string]*cluster.RecordReport {
	reports := map[string]*cluster.RecordReport{}
	for _, node := range c.getLayout().ListNodes(cluster.RoleRecord) {
		report := c.monitor.getHealth(node.Name).report.Record
		if report != nil && node.DownSince == 0 && node.State != cluster.NodeRemoved {
			reports[node.Name] = report
		}
	}
	return reports
}

// listStayingUsage returns the unexpired video of the record nodes that are up, oldest first. It omits decommissioning
// nodes, whose video counts where it is copied to.
func (c *controller) listStayingUsage() []cluster.UsageBucket {
	return c.listUsage(c.listStayingReports(), c.header.Settings.ExpiryTime)
}

func (c *controller) listStayingReports() map[string]*cluster.RecordReport {
	reports := c.listRecordReports()
	maps.DeleteFunc(reports, func(name string, _ *cluster.RecordReport) bool { return c.nodes[name].IsLeaving() })
	return reports
}

// listUsage returns the video of reports after start, oldest first.
func (c *controller) listUsage(reports map[string]*cluster.RecordReport,
	start clock.Time) (buckets []cluster.UsageBucket) {
	for _, report := range reports {
		buckets = append(buckets, report.Usage...)
	}
	slices.SortFunc(buckets, func(a, b cluster.UsageBucket) int { return cmp.Compare(a.End, b.End) })
	return slices.DeleteFunc(buckets, func(bucket cluster.UsageBucket) bool { return bucket.End <= start })
}

// computePermanentLimits returns the admission limits, without holds, as if the nodes that are down or draining had
// returned.
func (c *controller) computePermanentLimits() placement.Limits {
	return placement.NewTopology(c.listPermanentNodes()).ComputeLimits(c.header.Settings.Retention)
}

// listPermanentNodes returns the nodes as if those that are down or draining had returned.
func (c *controller) listPermanentNodes() map[string]cluster.Node {
	nodes := maps.Clone(c.nodes)
	for name, node := range nodes {
		node.DownSince = 0
		if node.State == cluster.NodeDraining {
			node.State = cluster.NodeActive
		}
		nodes[name] = node
	}
	return nodes
}

// getDeletionTime returns the time up to which record nodes delete unheld video without needing its space.
func (c *controller) getDeletionTime() clock.Time {
	if c.header.Settings.Retention == 0 {
		return 0
	}
	return c.header.Settings.ExpiryTime
}

// estimateExpiringBytes returns the stored video, counting both copies, that expiryTime would newly delete.
func (c *controller) estimateExpiringBytes(expiryTime clock.Time) (total int64) {
	for _, bucket := range c.listUsage(c.listRecordReports(), c.getDeletionTime()) {
		if bucket.End <= expiryTime {
			total += bucket.Bytes
		}
	}
	return total
}

// projectSettings leaves out the fields that change often for the roles that do not use them.
func projectSettings(settings cluster.Settings, role cluster.Role) cluster.Settings {
	if role == cluster.RoleRecord || role == cluster.RoleGateway {
		return settings
	}
	return cluster.Settings{
		Retention: settings.Retention, LeaderRevision: settings.LeaderRevision, Generation: settings.Generation,
		MayBeTrialRestore: settings.MayBeTrialRestore, ClusterVersion: settings.ClusterVersion,
	}
}
