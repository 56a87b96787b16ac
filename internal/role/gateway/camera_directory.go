package gateway

import (
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/role/gateway/monitor"
)

// cameraDirectory answers what the view knows about cameras and their sites.
type cameraDirectory struct {
	control *controlclient.Client
	cameras *monitor.Cameras
}

// selectCameras returns the matching cameras of the caller's sites, removed ones too, ordered by ID.
func (d *cameraDirectory) selectCameras(call *request, matches func(*cluster.Camera) bool) []*cluster.Camera {
	all := d.cameras.List()
	selected := make([]*cluster.Camera, 0, len(all))
	for index := range all {
		if camera := &all[index]; call.principal.HasSite(camera.Spec.Site) && matches(camera) {
			selected = append(selected, camera)
		}
	}
	return selected
}

// getEventOrigin returns the site, name and priority that an event's camera had at the time of the event. For an
// event without an Origin it has the site from the camera's history, and the camera's present name and priority.
func (d *cameraDirectory) getEventOrigin(event *cluster.Event) cluster.EventOrigin {
	if event.Origin != nil {
		return *event.Origin
	}
	camera, _ := d.control.GetCamera(event.Camera)
	// Only stored events can be of an earlier camera with the same ID. A gap can start before the admission.
	if event.Type.IsStored() && event.Type != cluster.EventGap && event.Time < camera.AdmittedAt {
		return cluster.EventOrigin{}
	}
	return *camera.GetOriginAt(event.Time)
}

// getEventSite returns "" for an event that only callers with all sites may read.
func (d *cameraDirectory) getEventSite(event *cluster.Event) string {
	return d.getEventOrigin(event).Site
}

// addCamerasWithoutOrigin extends labels to the matching cameras' events from the first release, which have no Origin.
func (d *cameraDirectory) addCamerasWithoutOrigin(labels []eventlog.Label, matches func(*cluster.Camera) bool) []eventlog.Label {
	cameras := d.cameras.List()
	for index := range cameras {
		if matches(&cameras[index]) {
			labels = append(labels, eventlog.MakeLabel(eventlog.NoOriginField, cameras[index].ID))
		}
	}
	return labels
}
