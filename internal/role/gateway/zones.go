package gateway

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/gateway/auth"
)

func (s *cameraService) addZoneRoutes(routes *router) {
	const path = "/cameras/{id}/zones/{zone}/disarm"
	addRoute(routes, route{
		id: "disarm_zone", method: http.MethodPut, path: path, role: auth.RoleOperator,
		summary: "Suspend a zone's alerts for a bounded time",
	}, s.disarmZone)
	addRoute(routes, route{
		id: "arm_zone", method: http.MethodDelete, path: path, role: auth.RoleOperator,
		summary: "Arm a disarmed zone now",
	}, func(call *request, input *armInput) (*noContent, error) {
		return nil, s.setDisarmedUntil(call, input.Zone, 0, input.Preconditions)
	})
}

// ZonePath names one zone of a camera.
type ZonePath struct {
	CameraPath
	Zone int `path:"zone" minimum:"0" doc:"Index in the camera's zones. A camera without zones has zone 0."`
}

type armInput struct {
	ZonePath
	Preconditions
}

type disarmInput struct {
	ZonePath
	Preconditions
	Body api.DisarmRequest
}

func (s *cameraService) disarmZone(call *request, input *disarmInput) (*jsonReply[api.DisarmedZone], error) {
	until := s.env.Clock.Now().Add(time.Duration(input.Body.DurationSeconds * float64(time.Second)))
	call.auditDetail = "until " + until.String()
	if err := s.setDisarmedUntil(call, input.Zone, until, input.Preconditions); err != nil {
		return nil, err
	}
	return replyWith(api.DisarmedZone{Zone: input.Zone, Until: until.Std()})
}

func (s *cameraService) setDisarmedUntil(call *request, zone int, until clock.Time, preconditions Preconditions) error {
	expected, err := s.checkCameraPreconditions(call, preconditions)
	if err != nil {
		return err
	}
	if lastIndex := max(len(call.camera.Spec.Zones)-1, 0); zone > lastIndex {
		return newFieldProblem("path.zone", zone, fmt.Sprintf("camera %q has no such zone: use an index from 0 to %d",
			call.camera.ID, lastIndex))
	}
	return s.control.DisarmZone(call, call.camera.ID, zone, until, expected)
}

func listDisarmedZones(camera *cluster.Camera, now clock.Time) []api.DisarmedZone {
	var zones []api.DisarmedZone
	for zone, until := range camera.DisarmedUntil {
		if until > now {
			zones = append(zones, api.DisarmedZone{Zone: zone, Until: until.Std()})
		}
	}
	slices.SortFunc(zones, func(a, b api.DisarmedZone) int { return a.Zone - b.Zone })
	return zones
}
