package control

import (
	"cmp"
	"slices"
	"strings"

	"github.com/faircam/faircam/internal/cluster"
)

// Each hold with hasOwnEntry is an etcd entry of its own, so that a change of a camera does not rewrite its holds.

// summaryHoldID names the hold by which earlier releases covered those holds in the camera's entry. Decoding drops it.
const summaryHoldID = "upgrade-in-progress"

func getHoldKey(cameraID, holdID string) string { return holdPrefix + cameraID + "\x00" + holdID }

// getCameraKeyOfHold returns the key of the camera for the key of a hold, and any other key unchanged.
func getCameraKeyOfHold(key string) string {
	if prefix, id := splitKey(key); prefix == holdPrefix {
		cameraID, _, _ := strings.Cut(id, "\x00")
		return cameraPrefix + cameraID
	}
	return key
}

func hasOwnEntry(hold cluster.Hold) bool { return hold.Revision != 0 && !hold.IsInline }

func isInCameraEntry(hold cluster.Hold) bool { return !hasOwnEntry(hold) }

func (s *state) getCameraEntry(id string) (*cluster.Camera, bool) {
	camera, exists := s.cameras[id]
	if !exists || !slices.ContainsFunc(camera.Holds, hasOwnEntry) {
		return camera, exists
	}
	entry := *camera
	entry.Holds = slices.DeleteFunc(slices.Clone(camera.Holds), hasOwnEntry)
	return &entry, true
}

func (s *state) getHoldEntry(id string) (cluster.Hold, bool) {
	cameraID, holdID, _ := strings.Cut(id, "\x00")
	for _, hold := range cmp.Or(s.cameras[cameraID], &cluster.Camera{}).Holds {
		if hold.ID == holdID && hasOwnEntry(hold) {
			return hold, true
		}
	}
	return cluster.Hold{}, false
}

// applyCameraEntry replaces a camera, except for the holds that have entries of their own.
func (s *state) applyCameraEntry(id string, value []byte) error {
	previous := cmp.Or(s.cameras[id], &cluster.Camera{})
	if err := storeValue(s.cameras, id, value); err != nil {
		return err
	}
	if camera := s.cameras[id]; camera != nil {
		cluster.CompactEpochs(camera.Epochs)
		s.restoreAddedFields(camera)
		camera.Holds = deleteHold(camera.Holds, summaryHoldID)
		if len(camera.Holds) == 0 && !slices.ContainsFunc(previous.Holds, isInCameraEntry) {
			camera.Holds = previous.Holds // Each watcher refers to this slice, and would keep its own version alive.
			return nil
		}
		for _, hold := range previous.Holds {
			if hasOwnEntry(hold) {
				camera.Holds = append(camera.Holds, hold)
			}
		}
	}
	return nil
}

// applyHoldEntry may precede the entry of a new camera in the same transaction.
func (s *state) applyHoldEntry(id string, value []byte) error {
	cameraID, holdID, _ := strings.Cut(id, "\x00")
	if s.cameras[cameraID] == nil && len(value) == 0 {
		return nil
	}
	camera := *cmp.Or(s.cameras[cameraID], &cluster.Camera{ID: cameraID})
	camera.Holds = deleteHold(camera.Holds, holdID)
	if len(value) > 0 {
		hold, err := decodeValue[cluster.Hold](value)
		if err != nil {
			return err
		}
		camera.Holds = append(camera.Holds, hold)
	}
	s.cameras[cameraID] = &camera
	return nil
}

// replaceHolds adds the changed holds of a camera to the open transaction. previous may be nil.
func (s *stateStore) replaceHolds(previous, next *cluster.Camera) {
	previous = cmp.Or(previous, &cluster.Camera{})
	equalCount, occurrences := countEqualHolds(previous.Holds, next.Holds), map[cluster.Hold]int{}
	for _, hold := range slices.Concat(previous.Holds[equalCount:], next.Holds[equalCount:]) {
		occurrences[hold]++
	}
	for hold, count := range occurrences {
		if count == 1 && hasOwnEntry(hold) {
			s.markChanged(getHoldKey(next.ID, hold.ID))
		}
	}
	s.indexHolds(previous, next)
}

// countEqualHolds returns the length of the longest common prefix of a and b.
func countEqualHolds(a, b []cluster.Hold) (count int) {
	for count < min(len(a), len(b)) && a[count] == b[count] {
		count++
	}
	return count
}
