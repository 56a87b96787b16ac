package control

import (
	"reflect"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// checkCameraPrecondition also accepts a camera that equals put.Spec, since put may be the retry of a successful call.
func checkCameraPrecondition(put controlclient.CameraPut, camera *cluster.Camera) *controlclient.Error {
	if put.Expected == nil {
		return nil
	}
	current := controlclient.GetDeclaration(camera)
	for _, accepted := range []controlclient.CameraDeclaration{*put.Expected, {Exists: true, Spec: put.Spec}} {
		accepted.Spec, current.Spec = normalizeSpec(accepted.Spec), normalizeSpec(current.Spec)
		if reflect.DeepEqual(accepted, current) {
			return nil
		}
	}
	return controlclient.ErrPreconditionFailed.WithMessage(
		"camera %q was changed during the request: read it again and repeat the change", put.ID)
}
