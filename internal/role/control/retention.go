package control

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

const (
	// clockConfirmationTolerance is how far an admin's time may be from the time that they confirm.
	clockConfirmationTolerance = time.Minute
	// Unconfirmed time is reported once it keeps video longer than one commit of the expiry time does.
	minReportedClockStep = maxExpiryInterval
)

// needsConfirmation reports whether retention can delete any stored video sooner than the committed one. It does not
// depend on the reports of record nodes, which are incomplete after a restart.
func (r *retentionPolicy) needsConfirmation(retention time.Duration) bool {
	current := r.store.header.Settings.Retention
	if r.store.header.Retention.IsFrozen {
		return true
	} else if !cluster.MayExpireSooner(current, retention) {
		return false
	}
	for _, camera := range r.store.cameras {
		if len(camera.Epochs) > 0 && camera.Spec.Retention == 0 {
			return true
		}
	}
	return false
}

// describeRetention states what a confirmation of retention would delete.
func (r *retentionPolicy) describeRetention(retention time.Duration) string {
	expiryTime := r.computeExpiry(retention, r.clock.Now(), r.store.header.Retention.ClockSteps)
	description := fmt.Sprintf("a retention of %s, instead of %s, expires about %s of stored video now",
		formatRetention(retention), formatRetention(r.store.header.Settings.Retention),
		humanize.Bytes(uint64(r.space.estimateExpiringBytes(expiryTime))))
	if retention == 0 {
		description = fmt.Sprintf("a retention of %s, instead of %s, deletes nothing now, and then the oldest video whenever "+
			"its space is needed. About %s already exceed the space that the cluster keeps in two copies", formatRetention(0),
			formatRetention(r.store.header.Settings.Retention), humanize.Bytes(uint64(r.space.estimateExpiringBytes(expiryTime))))
	}
	if expiryTime > r.space.getDeletionTime() {
		description += ", which is all unheld video before " + expiryTime.Std().Format(time.RFC3339)
	}
	if shortageBytes := r.space.estimateShortage(retention); shortageBytes > 0 {
		description += fmt.Sprintf(". The disks lack about %s for it, so the oldest video will be evicted earlier",
			humanize.Bytes(uint64(shortageBytes)))
	}
	proposed := r.store.header.Settings
	current := proposed.GetEventRetention(cluster.EventAlert)
	proposed.Retention = retention
	// A frozen state does not know for how long the lost one kept alerts.
	if next := proposed.GetEventRetention(cluster.EventAlert); next < current || r.store.header.Retention.IsFrozen {
		description += fmt.Sprintf(". It also deletes the unheld alerts that are older than %s", cluster.Retention(next))
	}
	return description
}

func formatRetention(retention time.Duration) string {
	if retention == 0 {
		return "whatever the disks hold"
	}
	return cluster.Retention(retention).String()
}

func (r *retentionPolicy) setRetention(retention time.Duration, isConfirmed bool) *controlclient.Error {
	if retention < 0 || retention > time.Duration(cluster.MaxRetention) {
		return controlclient.ErrInvalid.WithMessage("retention %s is invalid: use 0 to %s", retention, cluster.MaxRetention)
	}
	if !isConfirmed && r.needsConfirmation(retention) {
		return controlclient.ErrConflict.WithMessage(
			"%s. Nothing has changed: to go ahead, repeat the request with confirm (--confirm)", r.describeRetention(retention))
	}
	state, revision := &r.store.header.Retention, r.store.markChanged(headerKey)
	if state.IsFrozen {
		state.IsFrozen, state.ConfirmedRevision = false, revision
	}
	r.logger.Info("the retention is set", "retention", formatRetention(retention), "previous",
		formatRetention(r.store.header.Settings.Retention))
	// The byte budget has expired video that record nodes still keep, and would delete under any retention.
	if settings := &r.store.header.Settings; settings.Retention == 0 && retention > 0 {
		settings.LostExpiryTime, settings.BudgetExpiryTime = settings.GetLatestExpiryTime(), settings.ExpiryTime
		settings.ExpiryTime = min(settings.ExpiryTime, r.computeExpiry(retention, r.clock.Now(), state.ClockSteps))
	}
	if r.store.header.Settings.ExpiryTime < r.store.header.Settings.BudgetExpiryTime {
		r.auditSchedule.nextFullAudit = time.Time{} // It notes the revived video.
	}
	r.store.header.Settings.Retention, state.Requested = retention, nil
	state.CommittedAt = 0 // What the confirmation has stated expires with the next maintenance.
	r.store.header.Settings.RetentionRevision = revision
	return nil
}

// applyRetentionFlag treats a control node's restart with another --retention as a request. It must be part of a
// transaction.
func (r *retentionPolicy) applyRetentionFlag(previous, next cluster.Node) {
	retention := next.Settings.Retention
	if next.Role != cluster.RoleControl || previous.Name == "" || previous.Settings.Retention == retention ||
		next.Settings != r.getRegisteredSettings(next.Name) {
		return
	}
	isApplied := r.setRetention(retention, false) == nil
	if !isApplied {
		r.store.header.Retention.Requested = &retention
		r.logger.Warn("a changed --retention waits for a confirmation", "peer", next.Name, "retention",
			formatRetention(retention))
	}
	r.store.header.Settings.FlagChange = cluster.RetentionFlagChange{
		Time: r.clock.Now(), Node: next.Name, Retention: retention, IsApplied: isApplied,
	}
}

// getRegisteredSettings returns the flags of a running node, as opposed to those that a backup has for it.
func (r *retentionPolicy) getRegisteredSettings(name string) cluster.Settings {
	if registration := r.monitor.getHealth(name).registration; registration != nil {
		return registration.Settings
	}
	return cluster.Settings{Retention: -1}
}

func (r *retentionPolicy) confirmClock(trueTime clock.Time) *controlclient.Error {
	proposed := r.clock.Now().Add(r.monitor.getPendingClockStep())
	if difference := proposed.Sub(trueTime); difference.Abs() > clockConfirmationTolerance {
		return controlclient.ErrConflict.WithMessage(
			"time %s differs by %s from the cluster's %s, so nothing is confirmed: correct the time server, or the time "+
				"in the request", trueTime.Std().Format(time.RFC3339), difference.Abs().Round(time.Second),
			proposed.Std().Format(time.RFC3339))
	}
	r.logger.Info("the cluster clock is confirmed", "step", r.monitor.getPendingClockStep())
	r.monitor.raiseClock(proposed)
	r.store.markChanged(headerKey)
	r.store.header.Retention.ClockSteps = nil
	return nil
}

// freezeExpiry stops the expiry of video and events until an admin confirms the retention. The lost state, which began
// at lostSince, may have had clock steps, so all time since then counts as one.
func (r *retentionPolicy) freezeExpiry(lostSince clock.Time) {
	if !r.store.header.Retention.IsFrozen {
		r.logger.Warn("control state was restored or lost; nothing expires until the retention is confirmed")
		r.addClockStep(clock.Interval{Start: lostSince, End: r.clock.Now()})
		r.store.header.Retention.IsFrozen, r.store.header.Settings.ConfirmedTime = true, 0
	}
}

func (r *retentionPolicy) addRetentionStatus(status *statusBuilder) {
	state, settings, now := r.store.header.Retention, r.store.header.Settings, r.clock.Now()
	result := &status.Retention
	result.Requested, result.IsFrozen = state.Requested, state.IsFrozen
	result.ShortageBytes = int64(max(r.space.estimateShortage(settings.Retention), 0))
	if demand, layout := r.store.load.Total, r.store.getLayout(); len(demand.OwnRetentions) > 0 || layout.GetReservedCode().ColumnCount > 0 {
		rates := layout.getRawRates(demand, settings.Retention)
		result.OwnRetentionBytes, result.ClusterRetentionBytesPerSecond = rates.ComputeStoredBytes(0), rates[0]
	}
	r.addExpiryLimitWarning(status)
	result.PendingClockStep = r.monitor.getPendingClockStep()
	oldestVideo := now
	for index := range status.Nodes {
		if report := status.Nodes[index].Report.Record; report != nil {
			if report.OldestVideo != 0 {
				oldestVideo = min(oldestVideo, report.OldestVideo)
			}
			summary := *report
			summary.Usage, status.Nodes[index].Report.Record = nil, &summary
		}
	}
	if settings.Retention > 0 {
		result.UnconfirmedTime = sumClockSteps(state.ClockSteps, max(oldestVideo, settings.ExpiryTime))
		if result.UnconfirmedTime+result.PendingClockStep > 0 {
			result.ClockStepBytes = r.space.estimateExpiringBytes(now.Add(result.PendingClockStep - settings.Retention))
		}
	}
	switch {
	case state.IsFrozen:
		status.addWarning("retention_unconfirmed", "", "control state was restored or lost, so no video expires and the "+
			"disks will fill: confirm the retention, which is %s, with `faircam retention set`",
			formatRetention(settings.Retention))
	case state.Requested != nil:
		status.addWarning("retention_unconfirmed", "", "a control node was restarted with --retention %[1]s, and the "+
			"cluster keeps %[2]s: see what it would delete with `faircam retention set %[1]s`, or withdraw it with "+
			"`faircam retention set %[2]s`", cluster.Retention(*state.Requested), cluster.Retention(settings.Retention))
	case result.UnconfirmedTime > 0 && oldestVideo < getCreationTime(state.ClockSteps):
		status.addWarning("clock_step_unconfirmed", "", "the age of the video from before the restore is not confirmed, so "+
			"it is kept for another retention and the disks may fill: if the time is right, run `faircam clock confirm`")
	case result.UnconfirmedTime >= minReportedClockStep:
		status.addWarning("downtime_unconfirmed", "", "%s passed while no node was running, and video is kept that much "+
			"longer: if the time is right, run `faircam clock confirm`", result.UnconfirmedTime.Round(time.Minute))
	}
	if result.PendingClockStep > 0 {
		status.addWarning("clock_step_unconfirmed", "", "most machines' clocks are %s ahead of the cluster clock, which "+
			"does not follow them: correct the time server or, if they are right, run `faircam clock confirm`",
			result.PendingClockStep.Round(time.Second))
	}
}
