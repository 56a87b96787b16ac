package gateway

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/captureapi"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/cameraspec"
)

// concurrentDeviceCount lets api.MaxDeviceCount devices that each take their 10 s fit in batchTimeout.
const concurrentDeviceCount = 256

func (s *cameraService) addDiscoveryRoutes(routes *router) {
	addRoute(routes, route{
		id: "discover_devices", method: http.MethodPost, path: "/discover", role: auth.RoleAdmin, servedBy: servedByQueriedCell,
		timeout: batchTimeout, summary: "Find ONVIF devices from a capture node, by WS-Discovery or among given addresses",
	}, s.discoverDevices)
	s.addDeviceControlRoutes(routes)
}

type deviceResult struct {
	captureapi.Device
	err error // of the cluster, not of the device
}

// readDevices reads each distinct request once, so that a recorder's channels make one login with a wrong password.
// It omits those beyond api.MaxDeviceCount.
func (s *cameraService) readDevices(call *request, nodeName string,
	requests []captureapi.DeviceRequest) map[captureapi.DeviceRequest]deviceResult {
	results, started := map[captureapi.DeviceRequest]deviceResult{}, map[captureapi.DeviceRequest]bool{}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(concurrentDeviceCount)
	for _, deviceRequest := range requests {
		if started[deviceRequest] || len(started) == api.MaxDeviceCount {
			continue
		}
		started[deviceRequest] = true
		group.Go(func() error {
			device, err := s.readDevice(call, nodeName, deviceRequest)
			mutex.Lock()
			defer mutex.Unlock()
			results[deviceRequest] = deviceResult{device, err}
			return nil
		})
	}
	_ = group.Wait()
	return results
}

func (s *cameraService) readDevice(call *request, nodeName string, deviceRequest captureapi.DeviceRequest) (captureapi.Device, error) {
	if err := s.control.RequireClusterVersion(cluster.FormatVersion3, "onvif_url"); err != nil {
		return captureapi.Device{}, err
	}
	node, err := s.chooseCaptureNode(nodeName)
	if err != nil {
		return captureapi.Device{}, err
	}
	device, err := captureapi.ReadDevice.Call(call, s.env.Client, node.Address, deviceRequest)
	if err != nil {
		s.env.Logger.Warn("Reading an ONVIF device failed", "node", node.Name, "error", err)
		return device, newProblem(http.StatusServiceUnavailable, "capture node %s did not finish reading %s: retry", node.Name, deviceRequest.URL)
	}
	return device, nil
}

func applyDevice(spec *cluster.CameraSpec, result deviceResult) (warnings []string, err error) {
	if result.err != nil {
		return nil, result.err
	}
	warnings, fieldError := cameraspec.ApplySensor(spec, result.Device)
	if fieldError != nil {
		return nil, newFieldsProblem(http.StatusUnprocessableEntity, []api.FieldError{*fieldError})
	}
	return warnings, nil
}

// readStreams completes a spec that has no MainURL from its device.
func (s *cameraService) readStreams(call *request, spec *cluster.CameraSpec) (warnings []string, err error) {
	if spec.MainURL != "" {
		return nil, nil
	}
	device, err := s.readDevice(call, call.camera.Owner, captureapi.NewDeviceRequest(spec))
	return applyDevice(spec, deviceResult{device, err})
}

// readStreamsOfBatch is readStreams for many cameras at once. It returns puts without those that it has passed to fail, and
// the warnings by camera ID, with a key for each camera whose device was read.
func (s *cameraService) readStreamsOfBatch(call *request, puts []controlclient.CameraPut,
	fail func(id string, err error)) ([]controlclient.CameraPut, map[string][]string) {
	var requests []captureapi.DeviceRequest
	for index := range puts {
		if spec := &puts[index].Spec; spec.MainURL == "" {
			requests = append(requests, captureapi.NewDeviceRequest(spec))
		}
	}
	results, warnings := s.readDevices(call, "", requests), map[string][]string{}
	for index := range puts {
		if spec := &puts[index].Spec; spec.MainURL == "" {
			result, isRead := results[captureapi.NewDeviceRequest(spec)]
			if !isRead {
				result.err = newFieldProblem("onvif_url", spec.ONVIFURL,
					fmt.Sprintf("one request reads at most %d devices: split the list", api.MaxDeviceCount))
			}
			var err error
			if warnings[puts[index].ID], err = applyDevice(spec, result); err != nil {
				fail(puts[index].ID, err)
			}
		}
	}
	return slices.DeleteFunc(puts, func(put controlclient.CameraPut) bool { return put.Spec.MainURL == "" }), warnings
}

type discoverInput struct{ Body api.DiscoveryRequest }

func (s *cameraService) discoverDevices(call *request, input *discoverInput) (*jsonReply[api.Page[api.Device]], error) {
	search := input.Body
	if err := s.control.RequireClusterVersion(cluster.FormatVersion3, "discovery"); err != nil {
		return nil, err
	}
	node, err := s.chooseCaptureNode(search.Node)
	if err != nil {
		return nil, err
	}
	urls, fieldError := cameraspec.ExpandTargets(search.Targets, search.Port)
	switch {
	case fieldError != nil:
		return nil, newFieldsProblem(http.StatusUnprocessableEntity, []api.FieldError{*fieldError})
	case search.Node != "" && search.Node != node.Name:
		return nil, newFieldProblem("node", search.Node, "use the name of a capture node that is up")
	case search.Password != "" && len(urls) == 0:
		return nil, newFieldProblem("password", nil, "any host can answer WS-Discovery, so name the targets that may get the password")
	}
	call.auditDetail = fmt.Sprintf("WS-Discovery from %s", node.Name)
	var found []captureapi.Device
	if len(urls) > 0 {
		call.auditDetail = fmt.Sprintf("%d addresses from %s to %s, from %s", len(urls), urls[0], urls[len(urls)-1], node.Name)
		found, err = s.searchTargets(call, node.Name, urls, search)
	} else if found, err = captureapi.DiscoverDevices.Call(call, s.env.Client, node.Address, rpc.Empty{}); err != nil {
		err = newProblem(http.StatusServiceUnavailable, "WS-Discovery from %s failed, so give targets: %v", node.Name, err)
	} else {
		slices.SortFunc(found, func(a, b captureapi.Device) int { return cmp.Or(len(a.URL)-len(b.URL), strings.Compare(a.URL, b.URL)) })
	}
	if err != nil {
		return nil, err
	}
	return replyWith(api.Page[api.Device]{Items: convertSlice(found, convertDevice)})
}

// searchTargets sends the password only to the targets that have first answered as ONVIF devices without it.
func (s *cameraService) searchTargets(call *request, nodeName string, urls []string,
	search api.DiscoveryRequest) (found []captureapi.Device, err error) {
	requests := convertSlice(urls, func(url string) captureapi.DeviceRequest {
		return captureapi.DeviceRequest{URL: url, Username: search.Username, Password: search.Password, IsSearch: true}
	})
	results := s.readDevices(call, nodeName, requests)
	for _, deviceRequest := range requests {
		if result := results[deviceRequest]; result.err != nil {
			return nil, result.err
		} else if result.IsFound {
			found = append(found, result.Device)
		}
	}
	return found, nil
}

func convertDevice(device captureapi.Device) api.Device {
	return api.Device{
		ONVIFURL: device.URL, Name: device.Name, Message: device.Message,
		Sensors: convertSlice(device.Sensors, func(sensor captureapi.Sensor) api.Sensor {
			return api.Sensor{
				MainURL: cameraspec.RedactURL(sensor.MainURL), SubURL: cameraspec.RedactURL(sensor.SubURL),
				BitrateMbps: sensor.BitrateMbps, Message: sensor.Message,
			}
		}),
	}
}
