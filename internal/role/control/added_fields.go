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
func (s *stateStore) deleteAddedFields(id string) {
	if _, exists := s.addedFields[id]; exists {
		s.markChanged(addedFieldsPrefix + id)
		delete(s.addedFields, id)
	}
}

// migrateAddedFields gives the cameras with a second entry a new revision, because views may lack those fields.
func (s *stateStore) migrateAddedFields() {
	for id := range s.addedFields {
		if len(s.changedKeys) >= maxBatchSize {
			return
		} else if camera := s.cameras[id]; camera != nil {
			s.storeCamera(*camera)
		}
		s.deleteAddedFields(id)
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
