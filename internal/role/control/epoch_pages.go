package control

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strconv"

	"github.com/faircam/faircam/internal/cluster"
)

// The epochs below Camera.PagedBefore are stored in pages of epochsPerPage numbers, and not in the camera's own entry.
// A change of owner therefore writes the same bytes however long the camera's history is. A page's key sorts after its
// camera's, and the entries of a transaction are in key order, so a page is always applied to its own camera's version.
const (
	pagePrefix    = "history/"
	epochsPerPage = 32
	pageDigits    = 8
	// pagedFormatVersion marks a camera's entry that lacks its paged epochs.
	pagedFormatVersion = 2
)

func getPageKey(cameraID string, firstNumber uint32) string {
	return fmt.Sprintf("%s%0*x%s", pagePrefix, pageDigits, firstNumber, cameraID)
}

func parsePageID(id string) (cameraID string, firstNumber uint32) {
	digitCount := min(len(id), pageDigits)
	number, _ := strconv.ParseUint(id[:digitCount], 16, 32)
	return id[digitCount:], uint32(number)
}

// getCameraKeyOfPage returns the key of the camera for the key of a page, and any other key unchanged.
func getCameraKeyOfPage(key string) string {
	if prefix, id := splitKey(key); prefix == pagePrefix {
		cameraID, _ := parsePageID(id)
		return cameraPrefix + cameraID
	}
	return key
}

// countEpochsBefore returns the number of epochs whose Number is below limit.
func countEpochsBefore(epochs []cluster.Epoch, limit uint32) int {
	return sort.Search(len(epochs), func(index int) bool { return epochs[index].Number >= limit })
}

// getPage returns the epochs that are stored in the page at firstNumber. camera may be nil.
func getPage(camera *cluster.Camera, firstNumber uint32) []cluster.Epoch {
	if camera == nil || firstNumber >= camera.PagedBefore {
		return nil
	}
	return camera.Epochs[countEpochsBefore(camera.Epochs, firstNumber):countEpochsBefore(camera.Epochs,
		firstNumber+epochsPerPage)]
}

// updatePages sets next.PagedBefore, and adds the pages in which it differs from previous to the open transaction.
// Either may be nil.
func (s *stateStore) updatePages(previous, next *cluster.Camera) {
	if next != nil {
		next.PagedBefore = next.LastEpoch - next.LastEpoch%epochsPerPage
		if countEpochsBefore(next.Epochs, next.PagedBefore) == 0 {
			next.PagedBefore = 0
		}
	}
	for _, camera := range []*cluster.Camera{previous, next} {
		for index := 0; camera != nil && index < len(camera.Epochs) && camera.Epochs[index].Number < camera.PagedBefore; {
			firstNumber := camera.Epochs[index].Number - camera.Epochs[index].Number%epochsPerPage
			before, after := getPage(previous, firstNumber), getPage(next, firstNumber)
			if len(before) != len(after) || cluster.CountEqualEpochs(before, after) < len(before) {
				s.markChanged(getPageKey(camera.ID, firstNumber))
			}
			index = countEpochsBefore(camera.Epochs, firstNumber+epochsPerPage)
		}
	}
}

// omitPagedEpochs returns the content of an object's own entry, and the version of its format.
func omitPagedEpochs(object any) (content any, version byte) {
	camera, isCamera := object.(*cluster.Camera)
	if !isCamera || camera.PagedBefore == 0 {
		return object, formatVersion
	}
	head := *camera
	head.Epochs = camera.Epochs[countEpochsBefore(camera.Epochs, camera.PagedBefore):]
	return &head, pagedFormatVersion
}

// restorePagedEpochs adds the paged epochs of previous to camera, which has just been decoded. Either may be nil.
func restorePagedEpochs(previous, camera *cluster.Camera) {
	if previous != nil && camera != nil && camera.PagedBefore != 0 {
		count := countEpochsBefore(previous.Epochs, min(previous.PagedBefore, camera.PagedBefore))
		camera.Epochs = slices.Concat(previous.Epochs[:count], camera.Epochs)
	}
}

// applyPageEntry replaces one page of a camera's epochs. An empty value deletes them.
func (s *state) applyPageEntry(id string, value []byte) (err error) {
	cameraID, firstNumber := parsePageID(id)
	camera := *cmp.Or(s.cameras[cameraID], &cluster.Camera{})
	if firstNumber >= camera.PagedBefore {
		return nil // The camera is deleted, or its own entry has these epochs again.
	}
	var page []cluster.Epoch
	if len(value) > 0 {
		if page, err = decodeValue[[]cluster.Epoch](value); err != nil {
			return err
		}
	}
	cluster.CompactEpochs(page)
	camera.Epochs = slices.Concat(camera.Epochs[:countEpochsBefore(camera.Epochs, firstNumber)], page,
		camera.Epochs[countEpochsBefore(camera.Epochs, firstNumber+epochsPerPage):])
	s.cameras[cameraID] = &camera
	return nil
}
