package motion

import "slices"

const (
	maxCoveredObjectCount = 4
	// minMatchCount is the number of consecutive pictures in which a covered object must have its appearance. The windows of a
	// departing train pass through their old positions for fewer.
	minMatchCount = 3
	// More runs of changed columns than maxOccluderCount are a crowd, or the edges of a train that is near such a position.
	maxOccluderCount = 4
)

// coveredObject is a large static object that has lost its appearance but has not left. It is either starting to move, or
// behind something else. Learning its appearance anew would include whoever has meanwhile stopped in front of it.
type coveredObject struct {
	staticObject
	matchCount int
}

// keepCoveredObject takes an object that is no longer static.
func (a *Analyzer) keepCoveredObject(object *staticObject, maxPersonCellCount int) {
	if len(object.indexes) > maxPersonCellCount && !object.hasExpired && !a.model.hasLeft(object) {
		a.coveredObjects = append(a.coveredObjects[max(len(a.coveredObjects)+1-maxCoveredObjectCount, 0):], coveredObject{staticObject: *object})
	}
}

// restoreCoveredObjects makes the objects static again that have regained their appearance. They precede the other static objects,
// so that subtractObject drops one that was learned from the same cells meanwhile.
func (a *Analyzer) restoreCoveredObjects() {
	var restored []staticObject
	remaining := a.coveredObjects[:0]
	for _, object := range a.coveredObjects {
		if a.model.hasLeft(&object.staticObject) {
			continue
		}
		object.matchCount++
		isSame, runCount := a.model.compareAppearance(&object.staticObject)
		if isSame && runCount > maxOccluderCount {
			_, hasCrept := a.model.estimateCreep(&object.staticObject, a.model.current.size.X/creepDivisor)
			isSame = !hasCrept
		}
		if !isSame || a.model.hasMoved(&object.staticObject) {
			object.matchCount = 0
		}
		if object.matchCount >= minMatchCount {
			restored = append(restored, object.staticObject)
		} else {
			remaining = append(remaining, object)
		}
	}
	a.coveredObjects, a.staticObjects = remaining, slices.Insert(a.staticObjects, 0, restored...)
}
