package cluster

import (
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
)

// maxMainURLChanges bounds Camera.MainURLChanges.
const maxMainURLChanges = maxSiteHistory

// ExtendMainURLChanges returns MainURLChanges as it is after Spec.MainURL changes at the time now.
func (c *Camera) ExtendMainURLChanges(now clock.Time) []clock.Time {
	return slices.Concat(c.MainURLChanges[max(len(c.MainURLChanges)+1-maxMainURLChanges, 0):], []clock.Time{now})
}

// listSourceChanges returns the times at which an admin ended the recording of the camera's source, in no order. One
// of them can be zero.
func (c *Camera) listSourceChanges() []clock.Time {
	changes := append([]clock.Time{c.RemovedAt}, c.MainURLChanges...)
	for _, removal := range c.Removals {
		changes = append(changes, removal.Start)
	}
	return changes
}

// GetSourceStart returns the time of the latest admission, removal or change of Spec.MainURL. It returns zero for
// a camera that has passed through an earlier release, which drops MainURLChanges together with DeclaredRevision.
func (c *Camera) GetSourceStart() clock.Time {
	if c.DeclaredRevision == 0 {
		return 0
	}
	return max(slices.Max(c.listSourceChanges()), c.AdmittedAt)
}

// IsFormerSource reports whether video from videoStart on was received after the end of its source, by a node whose
// GetSourceStart was still sourceStart. Such video can show another site's device. A zero sourceStart is unknown.
func (c *Camera) IsFormerSource(sourceStart, videoStart clock.Time) bool {
	return sourceStart != 0 && slices.ContainsFunc(c.listSourceChanges(), func(change clock.Time) bool {
		return sourceStart < change && change <= videoStart
	})
}

// FindFormerSourceEnd returns until when the log can show a source that ended by instant, and whose site isExcluded
// accepts. A write quorum that is cut off from control acknowledges such video, but only in an epoch that opened before
// the change: a record node that knows a later epoch refuses it. The result is clock.MaxTime while one is open.
func (c *Camera) FindFormerSourceEnd(instant clock.Time, isExcluded func(site string) bool) (end clock.Time) {
	var latestChange clock.Time
	for _, change := range c.listSourceChanges() {
		if latestChange < change && change <= instant && isExcluded(c.GetSiteAt(change-1)) {
			latestChange = change
		}
	}
	for index := range c.Epochs {
		switch epoch := &c.Epochs[index]; {
		case latestChange == 0 || epoch.OpenedAt >= latestChange:
		case epoch.Seal != nil:
			end = max(end, epoch.Seal.End, epoch.Seal.ExtendableUntil)
		case !epoch.Import: // Readers ignore an open import.
			return clock.MaxTime
		}
	}
	return end
}
