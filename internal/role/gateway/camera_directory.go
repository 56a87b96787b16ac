package gateway

import (
	"fmt"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/role/gateway/federation/hub"
	"github.com/faircam/faircam/internal/role/gateway/monitor"
)

// cameraDirectory answers what the view knows about cameras and their sites.
type cameraDirectory struct {
	control *controlclient.Client
	cameras *monitor.Cameras
	hub     *hub.Service
	// cellName is empty unless this cluster is a cell.
	cellName string
}

// getCamera also finds the cameras of a hub's cells, with only the fields that decide who may watch them.
func (d *cameraDirectory) getCamera(id string) (cluster.Camera, bool) {
	entry, isOfCell := d.hub.GetCamera(id)
	if !isOfCell {
		return d.control.GetCamera(id)
	}
	camera := cluster.Camera{ID: id, Spec: cluster.CameraSpec{Site: entry.Site}}
	if entry.HasSubstream {
		camera.Spec.SubURL = substreamName
	}
	if entry.IsRemoved {
		camera.RemovedAt = 1
	}
	if entry.SiteSince != 0 { // The cell alone knows which former site has which part of the earlier time.
		for _, site := range append([]string{""}, entry.FormerSites...) {
			camera.SiteHistory = append(camera.SiteHistory, cluster.FormerSite{Site: site, Until: entry.SiteSince})
		}
	}
	return camera, true
}

// checkCameraID refuses, in a cell, an ID by which its hub could not find it.
func (d *cameraDirectory) checkCameraID(id string) error {
	if d.cellName == "" || cluster.GetCellPrefix(id) == d.cellName && id != d.cellName+"." {
		return nil
	} else if id == d.cellName+"." {
		return newFieldProblem("path.id", id, "it has only the cell's name: add the camera's after the dot")
	}
	return newFieldProblem("path.id", id, fmt.Sprintf("every ID in cell %q starts with its name: use %q", d.cellName,
		d.cellName+"."+id))
}

// selectCameras returns the matching cameras of the caller's sites, removed ones too, ordered by ID. Their old
// epochs need cluster.Camera.Expand.
func (d *cameraDirectory) selectCameras(call *request, matches func(*cluster.Camera) bool) []*cluster.Camera {
	all := d.cameras.List()
	selected := make([]*cluster.Camera, 0, len(all))
	for _, camera := range all {
		if call.principal.HasSite(camera.Spec.Site) && matches(camera) {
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
	camera, _ := d.control.GetCameraHead(event.Camera)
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
	for _, camera := range d.cameras.List() {
		if matches(camera) {
			labels = append(labels, eventlog.MakeLabel(eventlog.NoOriginField, camera.ID))
		}
	}
	return labels
}
