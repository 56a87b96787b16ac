package capture

import (
	"context"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/captureapi"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

func (s *supervisor) listRecordingCameras(ctx context.Context, _ rpc.Empty) (ids []string, err error) {
	statuses, err := s.getCameraStatus(ctx, captureapi.StatusRequest{})
	for index := range statuses {
		if statuses[index].State == cluster.CameraRecording {
			ids = append(ids, statuses[index].Camera)
		}
	}
	return ids, err
}
