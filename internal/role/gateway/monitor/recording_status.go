package monitor

import (
	"context"

	"github.com/faircam/faircam/internal/cluster"
)

// GetRecordingStatus is GetStatus without the stages, which are most of its cost.
func (c *Cameras) GetRecordingStatus(ctx context.Context, camera *cluster.Camera) Camera {
	return c.collectStatuses(ctx, []*cluster.Camera{camera}, reportKey{camera: camera.ID})[0]
}
