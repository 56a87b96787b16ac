package output

import (
	"slices"

	"github.com/faircam/faircam/internal/cluster"
)

const (
	// A new alert is compared with those of its camera among the last recentAlertCount, since a node that was cut off
	// publishes its alerts when it returns. A burst of other cameras leaves a camera its last minCameraAlertCount.
	recentAlertCount    = 1 << 15
	minCameraAlertCount = 8
)

// recentAlerts has a usable zero value.
type recentAlerts struct {
	byCamera map[string][]*cluster.Event
	// cameras has the camera of each of the last recentAlertCount alerts, oldest first.
	cameras []string
}

func (r *recentAlerts) hasMatch(event *cluster.Event) bool {
	return slices.ContainsFunc(r.byCamera[event.Camera], func(recent *cluster.Event) bool {
		return cluster.MatchOnsets(event, recent)
	})
}

func (r *recentAlerts) addAlert(event *cluster.Event) {
	if r.byCamera == nil {
		r.byCamera = map[string][]*cluster.Event{}
	}
	r.byCamera[event.Camera] = append(r.byCamera[event.Camera], event)
	if r.cameras = append(r.cameras, event.Camera); len(r.cameras) > recentAlertCount {
		if alerts := r.byCamera[r.cameras[0]]; len(alerts) > minCameraAlertCount {
			alerts[0], r.byCamera[r.cameras[0]] = nil, alerts[1:]
		}
		r.cameras = r.cameras[1:]
	}
}

func (r *recentAlerts) clone() recentAlerts {
	cloned := recentAlerts{byCamera: map[string][]*cluster.Event{}, cameras: slices.Clone(r.cameras)}
	for camera, alerts := range r.byCamera {
		cloned.byCamera[camera] = slices.Clone(alerts)
	}
	return cloned
}
