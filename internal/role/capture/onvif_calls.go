package capture

import (
	"context"

	"github.com/faircam/faircam/internal/cluster/captureapi"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/role/capture/onvif"
)

func readDevice(ctx context.Context, request captureapi.DeviceRequest) (captureapi.Device, error) {
	return onvif.ReadDevice(ctx, request), nil
}

func discoverDevices(ctx context.Context, _ rpc.Empty) ([]captureapi.Device, error) {
	return onvif.DiscoverDevices(ctx)
}
