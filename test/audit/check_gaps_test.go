//go:build linux

package audit

import (
	"slices"
	"strings"
	"time"
)

// The longest gap at a 1 s GOP when a capture node fails, when it is slow, and when the control leader fails with it.
const (
	failoverGapTarget   = 2500 * time.Millisecond
	slowNodeGapTarget   = 4 * time.Second
	leaderLossGapTarget = 6 * time.Second
	// releaseGapTarget replaces failoverGapTarget while capture nodes run the previous release.
	releaseGapTarget = 4 * time.Second
)

var cameraCauses = []string{
	"camera_unreachable", "camera_stalled", "authentication_failed", "unsupported_stream", "over_rate", "corrupt_stream",
}

func isGatewayFault(fault faultRecord) bool {
	return strings.HasSuffix(fault.name, "/gateway") || strings.HasSuffix(fault.name, "/rack")
}

func (a *audit) isLossPermitted(cameraID string, during interval) bool {
	return a.hasFault(during, func(fault faultRecord) bool { return slices.Contains(fault.lossyCameras, cameraID) })
}

func (a *audit) isCausePermitted(cameraID, cause string, during interval) bool {
	return a.hasFault(during, func(fault faultRecord) bool {
		return slices.Contains(fault.lossyCameras, cameraID) && slices.Contains(fault.causes, cause)
	})
}

// getGapTarget returns the longest gap that the faults during an interval may cause.
func (a *audit) getGapTarget(during interval) time.Duration {
	switch {
	case a.hasFault(during, func(fault faultRecord) bool { return fault.includesLeader }):
		return leaderLossGapTarget
	case a.hasFault(during, func(fault faultRecord) bool {
		return fault.name == "throttle/capture" || fault.name == "starve/capture"
	}):
		return slowNodeGapTarget
	case a.hasNodeOfRelease("capture", during.End):
		return releaseGapTarget
	}
	return failoverGapTarget
}

// checkCoverage requires segments and gaps to cover each instant once, and a fault to explain each gap.
func (a *audit) checkCoverage(final *recording) {
	var parts []interval
	for _, listed := range final.segments {
		parts = append(parts, listed.interval)
	}
	for index, listed := range final.gaps {
		parts = append(parts, listed.interval)
		if index == 0 && listed.Cause == "starting" && listed.End.Before(a.window.Start) || listed.Start.After(a.window.End) {
			continue
		}
		a.addCount("gaps", 1)
		kind := ""
		switch {
		case !a.isLossPermitted(final.ID, listed.interval):
			kind = "frames-lost"
		case !a.isCausePermitted(final.ID, listed.Cause, listed.interval):
			kind = "gap-wrong-cause"
		case slices.Contains(captureCauses, listed.Cause) && listed.End.Sub(listed.Start) > a.getGapTarget(listed.interval):
			kind = "late/failover"
		default:
			continue
		}
		a.addFinding(kind, listed.End.Add(time.Second), "%s (%s) has gap %s with cause %s", final.ID,
			a.simulator.specs[final.ID]["priority"], listed.interval, listed.Cause)
	}
	slices.SortStableFunc(parts, func(left, right interval) int { return left.Start.Compare(right.Start) })
	coveredUntil := final.AdmittedAt
	for index, part := range parts {
		// A session that opens with a backlog has video from before the admission.
		if !part.Start.Equal(coveredUntil) && part.Start.Before(a.window.End) &&
			(index > 0 || part.Start.After(coveredUntil)) {
			a.addFinding("hole-or-overlap", part.Start, "%s: %s follows a segment or gap that ends at %s", final.ID, part,
				formatTime(coveredUntil))
		}
		coveredUntil = part.End
	}
}

// checkGapLists checks the gaps that clients saw during the faults.
func (a *audit) checkGapLists(final *recording) {
	for _, list := range filterByCamera(a.gapLists, final.ID) {
		a.addCount("gap_lists", 1)
		for _, listed := range list.value {
			if kind := a.classifyGap(final, listed, list.call); kind != "" {
				a.addFinding(kind, list.call.End, "%s %s, called %s: gap %s with cause %s", list.gateway, final.ID, list.call,
					listed.interval, listed.Cause)
			}
		}
		for _, kept := range final.gaps {
			next := slices.IndexFunc(final.segments, func(listed segment) bool { return listed.Start.Equal(kept.End) })
			if next >= 0 && kept.overlaps(list.query) && final.isAcknowledgedBefore(final.segments[next].ID, list.call.Start) &&
				!slices.ContainsFunc(list.value, func(listed gap) bool { return listed.overlaps(kept.interval) }) {
				a.addFinding("list-omits-gap", list.call.End, "%s %s %s, called %s, lacks %s", list.gateway, final.ID, list.query,
					list.call, kept.interval)
			}
		}
	}
	for _, event := range filterByCamera(a.gapEvents, final.ID) {
		if slices.Contains(cameraCauses, event.value.Cause) && !a.isCausePermitted(final.ID, event.value.Cause,
			interval{event.value.Start, event.call.End}) {
			a.addFinding("gap-event-blames-camera", event.call.End, "%s: gap %s with cause %s", final.ID, event.value.interval,
				event.value.Cause)
		}
	}
}

// classifyGap returns the kind of finding for a gap that was listed during call, or "".
func (a *audit) classifyGap(final *recording, listed gap, call interval) string {
	hasVideo := slices.ContainsFunc(final.segments, func(kept segment) bool {
		return kept.overlaps(listed.interval) && final.isAcknowledgedBefore(kept.ID, call.Start)
	})
	isPermitted := a.isCausePermitted(final.ID, listed.Cause, interval{listed.Start, call.End})
	switch {
	case listed.Cause == "unavailable":
		return ""
	case listed.Cause == "data_lost" || listed.Cause == "expired" || listed.Cause == "disk_full":
		return "gap-false-deletion"
	case hasVideo && listed.End.IsZero():
		return "open-gap-has-video"
	case hasVideo:
		return "closed-gap-has-video"
	case slices.Contains(cameraCauses, listed.Cause) && !isPermitted:
		return "gap-blames-camera"
	case slices.ContainsFunc(final.gaps, func(kept gap) bool {
		return kept.Start.Equal(listed.Start) && kept.End.Equal(listed.End) && kept.Cause != listed.Cause
	}):
		return "gap-cause-changed"
	}
	return ""
}
