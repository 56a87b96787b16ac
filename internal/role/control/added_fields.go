package control

import (
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// While a control node of 62b128f was registered, bb87e2b kept the fields that such a leader drops in a second entry for each
// camera. Its key sorts before the camera's, so it is applied first. This file migrates those entries.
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

// deleteAddedFields accompanies each write of a camera's entry, which has all fields from then on.
func (c *controller) deleteAddedFields(id string) {
	if _, exists := c.addedFields[id]; exists {
		c.markChanged(addedFieldsPrefix + id)
		delete(c.addedFields, id)
	}
}

// migrateAddedFields gives the cameras with a second entry a new revision, because views may lack those fields.
func (c *controller) migrateAddedFields() {
	for id := range c.addedFields {
		if len(c.changedKeys) >= maxBatchSize {
			return
		} else if camera := c.cameras[id]; camera != nil {
			c.storeCamera(*camera)
		}
		c.deleteAddedFields(id)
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
