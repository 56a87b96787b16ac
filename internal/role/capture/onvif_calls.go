package capture

import (
	"context"
	"fmt"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/captureapi"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/role/capture/onvif"
	"github.com/faircam/faircam/internal/role/capture/ptz"
)

func readDevice(ctx context.Context, request captureapi.DeviceRequest) (captureapi.Device, error) {
	return onvif.ReadDevice(ctx, request), nil
}

func discoverDevices(ctx context.Context, _ rpc.Empty) ([]captureapi.Device, error) {
	return onvif.DiscoverDevices(ctx)
}

func openPTZDevice(ctx context.Context, spec *cluster.CameraSpec) (ptz.Device, error) {
	return onvif.OpenSensor(ctx, spec, nil)
}

// findDeviceOwner fails until this node's view agrees with the gateway's.
func (s *supervisor) findDeviceOwner(id string) (*pipeline, error) {
	p := s.getPipeline(id)
	if p == nil || !p.assignment.isOwner() || p.assignment.getCamera().Spec.ONVIFURL == "" {
		return nil, fmt.Errorf("camera %q is moving or has just changed", id)
	}
	return p, nil
}

func (s *supervisor) steerCamera(ctx context.Context, request captureapi.PTZRequest) (captureapi.PTZReply, error) {
	p, err := s.findDeviceOwner(request.Camera)
	if err != nil {
		return captureapi.PTZReply{}, err
	}
	return p.steering.Run(ctx, p.assignment.getCamera(), request), nil
}

func (s *supervisor) tuneSubstream(ctx context.Context, id string) (reply captureapi.TuningReply, err error) {
	p, err := s.findDeviceOwner(id)
	if err != nil {
		return reply, err
	}
	if reply.Settings, err = onvif.TuneSubstream(ctx, &p.assignment.getCamera().Spec); err != nil {
		reply.DeviceError = err.Error()
	}
	return reply, nil
}
