package capture

import (
	"fmt"
	"testing"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

// The former owner dates each frame over one frame interval later than its successor. Its last frame before the
// successor's first keyframe therefore seems to lie after the gap, and only that keyframe, in its open segment, shows otherwise.
func TestImportWaitsForTheKeyframeThatProvesItsEnd(t *testing.T) {
	for delay := time.Duration(0); delay < time.Second; delay += 200 * time.Millisecond {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			clocktest.Run(t, func(t *testing.T) {
				c := startTestCluster(t, cluster.PriorityNormal, cameraModel{kind: ordinaryCamera, gopLength: 25, omitsReports: true})
				c.startCapture("capture-0").receiveDelay.Store(int64(300 * time.Millisecond))
				c.startCapture("capture-1")
				c.assignCamera("capture-0", "")
				time.Sleep(10 * time.Second)
				c.setLatencies(latencies{sync: time.Minute})
				time.Sleep(5*time.Second + delay)
				c.assignCamera("capture-1", "")
				time.Sleep(100 * time.Millisecond)
				c.setLatencies(latencies{})
				time.Sleep(2 * time.Minute)
				c.requireEveryFrame(c.getFrameIndex() - 50)
			})
		})
	}
}
