package control

import (
	"reflect"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// checkCameraPrecondition also accepts a camera that equals put.Spec, since put may be the retry of a successful call.
func checkCameraPrecondition(put controlclient.CameraPut, camera *cluster.Camera) *controlclient.Error {
	if put.Expected == nil ||
		checkDeclaration(put.ID, camera, &controlclient.CameraDeclaration{Exists: true, Spec: put.Spec}) == nil {
		return nil
	}
	return checkDeclaration(put.ID, camera, put.Expected)
}

// checkRequestPrecondition evaluates the Expected of a removal or a disarm.
func (c *cameraService) checkRequestPrecondition(request *controlclient.Request) *controlclient.Error {
	var target controlclient.CameraRequest
	if request.RemoveCamera != nil {
		target = *request.RemoveCamera
	} else if request.DisarmZone != nil {
		target.Camera, target.Expected = request.DisarmZone.Camera, request.DisarmZone.Expected
	}
	camera, _ := c.store.copyCamera(target.Camera) // The zero value declares that it does not exist.
	return checkDeclaration(target.Camera, &camera, target.Expected)
}

// checkDeclaration accepts any camera if expected is nil.
func checkDeclaration(id string, camera *cluster.Camera, expected *controlclient.CameraDeclaration) *controlclient.Error {
	if expected == nil {
		return nil
	}
	accepted, current := *expected, controlclient.GetDeclaration(camera)
	accepted.Spec, current.Spec = normalizeSpec(accepted.Spec), normalizeSpec(current.Spec)
	if reflect.DeepEqual(accepted, current) {
		return nil
	}
	return controlclient.ErrPreconditionFailed.WithMessage(
		"camera %q was changed during the request: read it again and repeat the change", id)
}
