package onvif

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/captureapi"
	"github.com/faircam/faircam/internal/role/capture/rtsp"
)

var errSensorUnknown = errors.New("none of the device's sensors has the camera's main_url: read the device again with camera set --onvif")

// Sensor is the video source of an admitted camera. Its methods must not be called concurrently.
type Sensor struct {
	*client
	media    service
	profiles []profile
}

// OpenSensor finds a camera's sensor by its main stream, because the numbers change when a device gains a channel.
// dialSocket, unless nil, replaces TCP.
func OpenSensor(ctx context.Context, spec *cluster.CameraSpec, dialSocket func(context.Context, string) (rtsp.Socket, error)) (*Sensor, error) {
	deviceURL, err := url.Parse(spec.ONVIFURL)
	if err != nil {
		return nil, errors.New("the URL of the device service is invalid")
	}
	s := &Sensor{client: newClient(captureapi.NewDeviceRequest(spec), deviceURL)}
	if dialSocket != nil {
		s.transport.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) { return dialSocket(ctx, address) }
	}
	var sources [][]profile
	if err := s.tryMediaServices(ctx, func(media service) (err error) {
		s.media = media
		sources, err = s.listSources(ctx, media)
		return err
	}); err != nil {
		return nil, err
	} else if len(sources) == 1 {
		s.profiles = sources[0]
		return s, nil
	}
	likeliest := min(max(spec.ONVIFSensor, 1), len(sources)) - 1
	sources[0], sources[likeliest] = sources[likeliest], sources[0]
	for _, s.profiles = range sources {
		if found, err := s.findProfile(ctx, spec.MainURL); found != nil || err != nil {
			return s, err
		}
	}
	return nil, errSensorUnknown
}

// findProfile returns nil if no profile of the sensor has streamURL.
func (s *Sensor) findProfile(ctx context.Context, streamURL string) (*profile, error) {
	for index, candidate := range s.profiles {
		if reported, err := s.readStreamURL(ctx, s.media, candidate.Token); err != nil && !errors.Is(err, errFault) {
			return nil, err
		} else if reported == streamURL {
			return &s.profiles[index], nil
		}
	}
	return nil, nil
}

// callService calls an optional service, which errors name by its feature.
func (s *Sensor) callService(ctx context.Context, namespace, feature, operation, arguments string, result any) error {
	target, exists := s.services[namespace]
	if !exists {
		return fmt.Errorf("the device does not offer %s by ONVIF", feature)
	}
	return s.call(ctx, target, operation, arguments, result)
}
