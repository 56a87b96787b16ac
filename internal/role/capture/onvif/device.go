package onvif

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/url"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/cluster/captureapi"
)

const (
	readTimeout = 10 * time.Second

	deviceNamespace = "http://www.onvif.org/ver10/device/wsdl"
	media1Namespace = "http://www.onvif.org/ver10/media/wsdl"
	media2Namespace = "http://www.onvif.org/ver20/media/wsdl"
	schemaNamespace = "http://www.onvif.org/ver10/schema"
)

// ReadDevice returns a device's sensors with their main streams and substreams, within readTimeout. It stops at the first
// rejection of the credentials.
func ReadDevice(ctx context.Context, request captureapi.DeviceRequest) captureapi.Device {
	device := captureapi.Device{URL: request.URL}
	deviceURL, err := url.Parse(request.URL)
	if err != nil {
		device.Message = "the URL of the device service is invalid"
		return device
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	c := newClient(request, deviceURL)
	if device.Sensors, err = c.readSensors(ctx); err != nil {
		device.Message = err.Error()
	}
	device.IsFound = c.hasAnswered
	return device
}

func (c *client) readSensors(ctx context.Context) (sensors []captureapi.Sensor, err error) {
	err = c.tryMediaServices(ctx, func(media service) (err error) {
		sensors, err = c.readMedia(ctx, media)
		return err
	})
	return sensors, err
}

// tryMediaServices reads the device's clock and services. It calls read for Media2 before Media, which cannot describe H.265.
func (c *client) tryMediaServices(ctx context.Context, read func(media service) error) error {
	device := service{deviceNamespace, c.deviceURL}
	if err := c.readClock(ctx, device); err != nil && !errors.Is(err, errFault) {
		return err
	}
	if err := c.readServices(ctx, device); err != nil {
		return err
	}
	err := errors.New("the device has no media service, so it is no camera or encoder")
	for _, namespace := range []string{media2Namespace, media1Namespace} {
		if media, exists := c.services[namespace]; exists {
			if err = read(media); !isUnsupported(err) {
				break
			}
		}
	}
	return err
}

// isUnsupported reports whether an older service or operation may succeed where one has failed with err.
func isUnsupported(err error) bool {
	return errors.Is(err, errFault) || errors.Is(err, errNoService) || errors.Is(err, errNoProfile)
}

// readClock lets a UsernameToken be dated by a clock that is wrong.
func (c *client) readClock(ctx context.Context, device service) error {
	var reply struct {
		Date struct{ Year, Month, Day int }     `xml:"SystemDateAndTime>UTCDateTime>Date"`
		Time struct{ Hour, Minute, Second int } `xml:"SystemDateAndTime>UTCDateTime>Time"`
	}
	err := c.call(ctx, device, "GetSystemDateAndTime", "", &reply)
	if err == nil && reply.Date.Year != 0 {
		c.clockOffset = time.Until(time.Date(reply.Date.Year, time.Month(reply.Date.Month), reply.Date.Day, reply.Time.Hour,
			reply.Time.Minute, reply.Time.Second, 0, time.UTC))
	}
	return err
}

func (c *client) readServices(ctx context.Context, device service) error {
	var reply struct {
		Services []struct{ Namespace, XAddr string } `xml:"Service"`
		Media    string                              `xml:"Capabilities>Media>XAddr"`
		PTZ      string                              `xml:"Capabilities>PTZ>XAddr"`
	}
	err := c.call(ctx, device, "GetServices", "<IncludeCapability>false</IncludeCapability>", &reply)
	if isUnsupported(err) || err == nil && len(reply.Services) == 0 {
		err = c.call(ctx, device, "GetCapabilities", "<Category>All</Category>", &reply)
	}
	addresses := map[string]string{media1Namespace: reply.Media, ptzNamespace: reply.PTZ}
	for _, listed := range reply.Services {
		addresses[strings.TrimSpace(listed.Namespace)] = listed.XAddr
	}
	c.services = map[string]service{}
	for namespace, address := range addresses {
		if reported, err := url.Parse(strings.TrimSpace(address)); err == nil && reported.Host != "" {
			c.services[namespace] = service{namespace, c.confineServiceURL(reported)}
		}
	}
	return err
}

// confineServiceURL keeps the configured scheme and host. A device behind NAT reports its private address and port, so the
// reported port counts only beside the configured scheme and host name.
func (c *client) confineServiceURL(reported *url.URL) *url.URL {
	confined := &url.URL{Scheme: c.deviceURL.Scheme, Host: c.deviceURL.Host, Path: cmp.Or(reported.Path, "/"), RawQuery: reported.RawQuery}
	if reported.Scheme == confined.Scheme && reported.Port() != "" && strings.EqualFold(reported.Hostname(), confined.Hostname()) {
		confined.Host = reported.Host
	}
	return confined
}

// confineStreamURL returns an RTSP URL with the configured host name and the reported port, or "".
func (c *client) confineStreamURL(text string) string {
	reported, err := url.Parse(strings.TrimSpace(text))
	if err != nil || reported.Scheme != "rtsp" && reported.Scheme != "rtsps" || reported.Host == "" || len(text) > maxURILength {
		return ""
	}
	reported.User, reported.Host = nil, strings.TrimSuffix(net.JoinHostPort(c.deviceURL.Hostname(), reported.Port()), ":")
	return reported.String()
}
