package capture

import (
	"context"

	"github.com/faircam/faircam/internal/cluster/captureapi"
	"github.com/faircam/faircam/internal/role/capture/rtsp"
)

func (s *services) probeStream(ctx context.Context, request captureapi.ProbeRequest) (captureapi.ProbeResult, error) {
	info, err := rtsp.Probe(ctx, s.buildClientOptions(streamSource{
		request.URL, request.TLSFingerprint, credentials{request.Username, request.Password},
	}))
	if err != nil {
		return captureapi.ProbeResult{Cause: rtsp.GetCause(err), Message: err.Error()}, nil
	}
	return captureapi.ProbeResult{
		OK: true, Codec: info.Codec.String(), Width: info.Width, Height: info.Height, FPS: info.FramesPerSecond,
		BitrateMbps: info.BitrateMbps,
	}, nil
}
