package control

import (
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// A leader of the first release drops the fields that it does not know when it rewrites a camera's entry, but leaves
// entries with other prefixes alone. While a control node has that release, those fields therefore have a second entry.
// Its key sorts before the camera's, so it is applied first.
const addedFieldsPrefix = "added_fields/"

// addedFields has the fields of cluster.Camera with the same names.
type addedFields struct {
	// AdmittedAt distinguishes the camera from a later one with its ID.
	AdmittedAt     clock.Time             `cbor:"AdmittedAt"`
	Losses         []cluster.Loss         `cbor:"Losses,omitempty"`
	ReleasedHolds  []string               `cbor:"ReleasedHolds,omitempty"`
	SiteHistory    []cluster.FormerSite   `cbor:"SiteHistory,omitempty"`
	MainURLChanges []clock.Time           `cbor:"MainURLChanges,omitempty"`
	Disarms        map[int]clock.Interval `cbor:"Disarms,omitempty"`
	// InlineHolds has the IDs of the holds in the camera's entry, which that leader can release.
	InlineHolds []string `cbor:"InlineHolds,omitempty"`
}

// updateAddedFields adds the second entry of a stored or deleted camera to the open transaction.
func (c *controller) updateAddedFields(id string) {
	if camera := c.cameras[id]; camera != nil && !c.canControlNodesReadPages() {
		fields := addedFields{
			AdmittedAt: camera.AdmittedAt, Losses: camera.Losses, ReleasedHolds: camera.ReleasedHolds,
			SiteHistory: camera.SiteHistory, MainURLChanges: camera.MainURLChanges, Disarms: camera.Disarms,
		}
		for _, hold := range camera.Holds {
			if isInCameraEntry(hold) {
				fields.InlineHolds = append(fields.InlineHolds, hold.ID)
			}
		}
		c.markChanged(addedFieldsPrefix + id)
		c.addedFields[id] = fields
	} else if _, exists := c.addedFields[id]; exists {
		c.markChanged(addedFieldsPrefix + id)
		delete(c.addedFields, id)
	}
}

// republishAddedFields gives a new revision to each camera that an earlier release has written, and to all when the last
// such control node is gone, because views may have got them from it. That also deletes their second entries.
func (c *controller) republishAddedFields() {
	isUpgraded := c.canControlNodesReadPages()
	for id := range c.addedFields {
		switch camera := c.cameras[id]; {
		case len(c.changedKeys) >= maxBatchSize:
			return
		case camera == nil:
			c.updateAddedFields(id)
		case isUpgraded || camera.DeclaredRevision == 0:
			c.storeCamera(*camera)
		}
	}
}

// restoreAddedFields completes a camera that has just been decoded, if an earlier release has written it.
func (s *state) restoreAddedFields(camera *cluster.Camera) {
	fields, exists := s.addedFields[camera.ID]
	if !exists || camera.DeclaredRevision != 0 || camera.AdmittedAt != fields.AdmittedAt {
		return
	}
	camera.Losses, camera.ReleasedHolds, camera.SiteHistory = fields.Losses, fields.ReleasedHolds, fields.SiteHistory
	camera.MainURLChanges, camera.Disarms = fields.MainURLChanges, fields.Disarms
	for _, id := range fields.InlineHolds {
		if !slices.ContainsFunc(camera.Holds, func(hold cluster.Hold) bool { return hold.ID == id }) {
			camera.ReleasedHolds = appendReleasedHold(camera.ReleasedHolds, id)
		}
	}
}
