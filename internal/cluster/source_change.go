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
