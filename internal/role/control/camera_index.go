package control

import (
	"cmp"
	"math/bits"

	"github.com/faircam/faircam/internal/cluster"
)

// cameraIndex has the cameras in the view of each capture and record node. A record node is in most cameras of a long
// history, so each view is a bit set over the slots of the cameras. The zero value is empty.
type cameraIndex struct {
	slots     map[string]int // by camera ID
	cameras   []*cluster.Camera
	freeSlots []int
	views     map[string][]uint64 // by node name
}

// replaceCamera accounts for a change from previous to next. Either may be nil.
func (i *cameraIndex) replaceCamera(previous, next *cluster.Camera) {
	if previous == nil && next == nil {
		return
	}
	id := cmp.Or(previous, next).ID
	slot := i.assignSlot(id)
	word, bit := slot/64, uint64(1)<<(slot%64)
	for _, name := range listAffectedNodes(previous, next) {
		view := i.views[name]
		if word >= len(view) {
			view = append(view, make([]uint64, word+1-len(view))...)
			i.views[name] = view
		}
		if next == nil || previous != nil && !isInView(next, name) {
			view[word] &^= bit
		} else {
			view[word] |= bit
		}
	}
	if i.cameras[slot] = next; next == nil {
		delete(i.slots, id)
		i.freeSlots = append(i.freeSlots, slot)
	}
}

func (i *cameraIndex) assignSlot(id string) int {
	if i.slots == nil {
		i.slots, i.views = map[string]int{}, map[string][]uint64{}
	}
	slot, exists := i.slots[id]
	if last := len(i.freeSlots) - 1; !exists && last >= 0 {
		slot, i.freeSlots = i.freeSlots[last], i.freeSlots[:last]
	} else if !exists {
		slot, i.cameras = len(i.cameras), append(i.cameras, nil)
	}
	i.slots[id] = slot
	return slot
}

// listCameras returns the cameras in the view of the named node.
func (i *cameraIndex) listCameras(name string) (cameras []*cluster.Camera) {
	for word, remaining := range i.views[name] {
		for ; remaining != 0; remaining &= remaining - 1 {
			cameras = append(cameras, i.cameras[word*64+bits.TrailingZeros64(remaining)])
		}
	}
	return cameras
}

func isInView(camera *cluster.Camera, nodeName string) bool {
	for name := range camera.ListReferencedNodes() {
		if name == nodeName {
			return true
		}
	}
	return false
}
