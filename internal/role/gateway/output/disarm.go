package output

import (
	"context"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// isSilenced reports whether every zone of an alert's camera has been disarmed from its capture until now. A capture
// node that is cut off from control raises such alerts. An object alerts once, so the alert can be the only one for
// someone who walks on into an armed zone, or who is still there at the arming.
func isSilenced(camera *cluster.Camera, event *cluster.Event, now clock.Time) bool {
	for zone := range max(len(camera.Spec.Zones), event.Alert.Zone+1, 1) {
		if !camera.IsDisarmedAt(zone, event.Time.Add(-event.Alert.TimeError)) || !camera.IsDisarmedAt(zone, now) {
			return false
		}
	}
	return true
}

func (s *Service) isSilencedInView(event *cluster.Event) bool {
	if event.Alert == nil {
		return false
	}
	camera, _ := s.control.GetCameraHead(event.Camera)
	return hasOtherOwner(&camera, event) && isSilenced(&camera, event, s.options.Clock.Now())
}

// hasOtherOwner reports whether another node will alert at the arming for someone who stays. The alert's own node raises no
// second one unless it learns of the disarm in time.
func hasOtherOwner(camera *cluster.Camera, event *cluster.Event) bool {
	return camera.Owner != "" && camera.Owner != event.Alert.Node
}

// confirmSilenced is false unless the leader answers promptly, because an outdated view may lack the zone's arming.
func (s *Service) confirmSilenced(ctx context.Context, event *cluster.Event) bool {
	ctx, cancel := context.WithTimeout(ctx, slowAttemptDuration)
	defer cancel()
	return s.control.IsConnected() && s.control.SyncView(ctx) == nil && s.isSilencedInView(event)
}

// IsSilenced reports whether outputs omit event, because the leader confirms that its camera's zones are disarmed
// and that another node owns it.
func (s *Service) IsSilenced(ctx context.Context, event *cluster.Event) bool {
	return s.isSilencedInView(event) && s.confirmSilenced(ctx, event)
}
