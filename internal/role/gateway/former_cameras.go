package gateway

import (
	"slices"
	"strings"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
)

// addFormerCameras adds to cameras, which are ordered by ID, the matching ones that have left the caller's sites and
// still have video there. To that caller they were removed, and have only the ID, site and name of that time.
func (s *cameraService) addFormerCameras(call *request, cameras []*cluster.Camera, matches func(*cluster.Camera) bool) []*cluster.Camera {
	if call.principal.HasAllSites() {
		return cameras
	}
	all, settings := s.cameras.List(), s.control.GetSettings()
	for _, camera := range all {
		if call.principal.HasSite(camera.Spec.Site) {
			continue
		}
		for _, former := range slices.Backward(camera.SiteHistory) {
			if !call.principal.HasSite(former.Site) || former.Until <= settings.ResolveCamera(camera).GetLatestExpiryTime() &&
				!slices.ContainsFunc(camera.Holds, func(hold cluster.Hold) bool { return call.mayReadHold(camera, hold) }) {
				continue
			}
			stub := &cluster.Camera{
				ID: camera.ID, AdmittedAt: camera.AdmittedAt, RemovedAt: former.Until,
				Spec: cluster.CameraSpec{Site: former.Site, Name: former.CameraName},
			}
			if matches(stub) {
				cameras = append(cameras, stub)
				break
			}
		}
	}
	slices.SortFunc(cameras, func(a, b *cluster.Camera) int { return strings.Compare(a.ID, b.ID) })
	return cameras
}

// markFormerCameras tells the results of addFormerCameras from the removed cameras that an admin can restore.
func (s *cameraService) markFormerCameras(cameras []api.Camera) {
	for index := range cameras {
		if camera := &cameras[index]; camera.State == string(cluster.CameraRemoved) {
			if stored, _ := s.control.GetCameraHead(camera.ID); stored.Spec.Site != camera.Site {
				camera.Cause, camera.Message = "site_changed", "it has moved to another site, and its earlier video stays readable"
			}
		}
	}
}
