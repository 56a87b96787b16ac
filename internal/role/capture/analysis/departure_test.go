package analysis

import (
	"image"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

// openOccupiedLane returns the lane of a node "owner" in a new cluster, after its alert for a person who stays.
func openOccupiedLane(t *testing.T) (*testLane, cluster.Event) {
	c := newTestCluster(t, 0)
	owner := c.openLane(c.startDispatcher("owner"), "camera", cluster.DetectorMotion)
	owner.analyzePictures(5, mediatest.Scene{})
	owner.analyzePictures(10, occupiedScene)
	return owner, c.waitForEvents(cluster.EventAlert, 1)[0]
}

// isDepartureAlerted reports whether l, which has just taken the camera over, raises an alert while the person stays
// and then walks out of the picture.
func (l *testLane) isDepartureAlerted() (isAlerted bool) {
	l.analyzePictures(1, occupiedScene)
	l.cluster.waitUntil(func() bool {
		l.dispatcher.mutex.Lock()
		defer l.dispatcher.mutex.Unlock()
		return l.sceneCopy.isInherited && l.alerts.isPublisher
	})
	for slot := -10; slot < 40; slot++ {
		person := occupiedScene.Objects[0].Add(image.Pt(12*max(slot, 0), 0))
		l.analyzePictures(1, mediatest.Scene{Objects: []image.Rectangle{person}})
		l.dispatcher.mutex.Lock()
		isAlerted = isAlerted || slices.ContainsFunc(l.alerts.known, func(known *alert) bool {
			return known.event.Alert.Node == l.camera.Owner
		})
		l.dispatcher.mutex.Unlock()
	}
	return isAlerted
}

func TestPersonWhoLeavesAfterAMoveRaisesNoAlert(t *testing.T) {
	t.Parallel()
	owner, _ := openOccupiedLane(t)
	require.False(t, owner.openSuccessor(false).isDepartureAlerted())
}
