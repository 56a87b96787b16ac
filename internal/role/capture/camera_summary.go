package capture

import (
	"context"

	"github.com/faircam/faircam/internal/cluster/captureapi"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

func (s *supervisor) summarizeCameras(ctx context.Context, _ rpc.Empty) (captureapi.CameraSummary, error) {
	statuses, err := s.getCameraStatus(ctx, captureapi.StatusRequest{})
	return captureapi.NewCameraSummary(statuses), err
}
