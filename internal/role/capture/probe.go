package capture

import (
	"context"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/captureapi"
	"github.com/faircam/faircam/internal/role/capture/rtsp"
)

func (s *services) probeStream(ctx context.Context, request captureapi.ProbeRequest) (captureapi.ProbeResult, error) {
	options := s.buildClientOptions(streamSource{
		request.URL, request.TLSFingerprint, credentials{request.Username, request.Password},
	})
	options.GetRefreshMode = func() cluster.RefreshMode { return request.RefreshMode }
	info, err := rtsp.Probe(ctx, options)
	if err != nil {
		return captureapi.ProbeResult{Cause: rtsp.GetCause(err), Message: err.Error()}, nil
	}
	return captureapi.ProbeResult{
		OK: true, Codec: info.Codec.String(), Width: info.Width, Height: info.Height, FPS: info.FramesPerSecond,
		BitrateMbps: info.BitrateMbps,
	}, nil
}
