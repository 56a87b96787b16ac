package capture

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

func TestGapEventsNameACamerasRemoval(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, _ := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
		c.assignCamera("capture-0", "")
		time.Sleep(5 * time.Second)
		c.updateCamera(func(camera *cluster.Camera) { camera.RemovedAt = c.clock.Now() })
		time.Sleep(10 * time.Second)
		c.updateCamera(func(camera *cluster.Camera) {
			camera.Removals, camera.RemovedAt = []clock.Interval{{Start: camera.RemovedAt, End: c.clock.Now()}}, 0
		})
		time.Sleep(5 * time.Second)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		var actual []string
		for _, event := range c.gapEvents {
			actual = append(actual, fmt.Sprint(event.Gap.Cause, " ended=", event.Gap.End != 0))
		}
		require.Equal(t, []string{"camera_removed ended=false", "camera_removed ended=true", "starting ended=true"}, actual)
	})
}
