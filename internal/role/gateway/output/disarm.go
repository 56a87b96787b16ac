package output

import (
	"context"
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
)

// isSilenced reports whether every zone of an alert's object has been disarmed from its capture until now. A capture
// node that is cut off from control raises such alerts. Once a zone is armed, the alert can be the only one for someone
// who is still there.
func isSilenced(camera *cluster.Camera, event *cluster.Event, now clock.Time) bool {
	zones := append(detector.FindStandingZones(camera.Spec.Zones, event.Alert.Box, 0), event.Alert.Zone)
	return !slices.ContainsFunc(zones, func(zone int) bool {
		return !camera.IsDisarmedAt(zone, event.Time.Add(-event.Alert.TimeError)) || !camera.IsDisarmedAt(zone, now)
	})
}

func (s *Service) isSilencedInView(event *cluster.Event) bool {
	if event.Alert == nil {
		return false
	}
	camera, _ := s.control.GetCamera(event.Camera)
	return isSilenced(&camera, event, s.options.Clock.Now())
}

// confirmSilenced is false unless the leader answers promptly, because an outdated view may lack the zone's arming.
func (s *Service) confirmSilenced(ctx context.Context, event *cluster.Event) bool {
	ctx, cancel := context.WithTimeout(ctx, slowAttemptDuration)
	defer cancel()
	return s.control.IsConnected() && s.control.SyncView(ctx) == nil && s.isSilencedInView(event)
}

// IsSilenced reports whether outputs omit event, because the leader confirms that its zones are disarmed.
func (s *Service) IsSilenced(ctx context.Context, event *cluster.Event) bool {
	return s.isSilencedInView(event) && s.confirmSilenced(ctx, event)
}
