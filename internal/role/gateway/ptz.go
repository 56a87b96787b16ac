package gateway

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster/captureapi"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/role/gateway/auth"
)

const defaultMoveDuration = time.Second

func (s *cameraService) addDeviceControlRoutes(routes *router) {
	addRoute(routes, route{
		id: "get_ptz", method: http.MethodGet, path: "/cameras/{id}/ptz", role: auth.RolePTZOperator,
		summary: "List a camera's presets, and say who steers it",
	}, func(call *request, _ *CameraPath) (*jsonReply[api.PTZState], error) {
		return s.sendPTZRequest(call, captureapi.PTZRequest{Action: captureapi.PTZRead})
	})
	addRoute(routes, route{
		id: "steer_camera", method: http.MethodPost, path: "/cameras/{id}/ptz", role: auth.RolePTZOperator,
		summary: "Move or stop a PTZ camera, or go to a preset",
	}, s.steerCamera)
	addRoute(routes, route{
		id: "tune_substream", method: http.MethodPost, path: "/cameras/{id}/tune-substream", role: auth.RoleAdmin,
		summary: "Set the camera's substream to 5 frames/s with a GOP of 1 s, by ONVIF",
	}, s.tuneSubstream)
}

type steerInput struct {
	CameraPath
	Body api.PTZCommand
}

func (s *cameraService) steerCamera(call *request, input *steerInput) (*jsonReply[api.PTZState], error) {
	body := input.Body
	command := captureapi.PTZRequest{
		Action: captureapi.PTZAction(body.Action), Preset: strings.TrimSpace(body.Preset),
		Velocity: captureapi.Velocity{Pan: body.Pan, Tilt: body.Tilt, Zoom: body.Zoom},
		Duration: cmp.Or(time.Duration(body.DurationMS)*time.Millisecond, defaultMoveDuration),
	}
	isMove := command.Action == captureapi.PTZMove
	needsPreset := command.Action == captureapi.PTZPreset || command.Action == captureapi.PTZSavePreset
	if call.auditDetail = strings.TrimSpace(body.Action + " " + command.Preset); isMove {
		call.auditDetail = fmt.Sprintf("move: pan %g, tilt %g, zoom %g", body.Pan, body.Tilt, body.Zoom)
	}
	switch {
	case command.Action == captureapi.PTZSavePreset && !call.principal.Role.Includes(auth.RoleAdmin):
		return nil, newProblem(http.StatusForbidden, "save_preset needs role admin, because a camera's zones belong to a preset")
	case isMove != (command.Velocity != captureapi.Velocity{}):
		return nil, newFieldProblem("body.action", body.Action, "move, and no other action, needs a pan, tilt or zoom that is not 0")
	case needsPreset != (command.Preset != ""):
		return nil, newFieldProblem("body.preset", body.Preset, "preset and save_preset, and no other action, need a name")
	}
	return s.sendPTZRequest(call, command)
}

func (s *cameraService) sendPTZRequest(call *request, command captureapi.PTZRequest) (*jsonReply[api.PTZState], error) {
	command.Camera, command.Operator = call.camera.ID, call.principal.Name
	reply, err := callDeviceOwner(s, call, captureapi.SteerCamera, command)
	switch {
	case err != nil:
		return nil, err
	case reply.Conflict != "":
		return nil, newProblem(http.StatusConflict, "%s", reply.Conflict)
	case reply.DeviceError != "":
		return nil, newDeviceProblem(call, reply.DeviceError)
	}
	state := api.PTZState{Operator: reply.Operator, IsAway: reply.IsAway, Presets: reply.Presets}
	if reply.IsAway {
		state.ReturnsAt = new(s.env.Clock.Now().Add(reply.ReturnDelay).Std())
	}
	return replyWith(state)
}

func (s *cameraService) tuneSubstream(call *request, _ *CameraPath) (*jsonReply[api.SubstreamSettings], error) {
	if call.camera.Spec.SubURL == "" {
		return nil, newProblem(http.StatusConflict, "camera %q has no sub_url: set it first", call.camera.ID)
	}
	reply, err := callDeviceOwner(s, call, captureapi.TuneSubstream, call.camera.ID)
	if err != nil {
		return nil, err
	} else if reply.DeviceError != "" {
		return nil, newDeviceProblem(call, reply.DeviceError)
	}
	call.auditDetail = fmt.Sprintf("%d frames/s, GOP of %d frames", reply.Settings.FPS, reply.Settings.GOPLength)
	return replyWith(api.SubstreamSettings{FPS: reply.Settings.FPS, GOPFrames: reply.Settings.GOPLength})
}

// newDeviceProblem is no 5xx, which clients take for a fault of the gateway and repeat.
func newDeviceProblem(call *request, message string) error {
	return newProblem(http.StatusFailedDependency, "camera %q: %s", call.camera.ID, message)
}

// callDeviceOwner calls the capture node that controls the device of the call's camera.
func callDeviceOwner[Request, Reply any](s *cameraService, call *request, method rpc.Method[Request, Reply],
	request Request) (reply Reply, err error) {
	camera := &call.camera
	if camera.RemovedAt != 0 {
		return reply, newProblem(http.StatusConflict, "camera %q is removed: admit it again", camera.ID)
	} else if camera.Spec.ONVIFURL == "" {
		return reply, newProblem(http.StatusConflict, "camera %q has no onvif_url: set it to the device's address", camera.ID)
	}
	if owner, exists := s.control.GetNode(camera.Owner); !exists {
		return reply, newProblem(http.StatusServiceUnavailable, "no capture node has camera %q: retry", camera.ID)
	} else if reply, err = method.Call(call, s.env.Client, owner.Address, request); err != nil {
		return reply, newProblem(http.StatusServiceUnavailable, "capture node %s did not take the command, so retry: %v", owner.Name, err)
	}
	return reply, nil
}
