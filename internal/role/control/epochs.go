package control

import (
	"slices"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/control/placement"
)

func (c *controller) chooseNodeset(camera *cluster.Camera, writer string) []string {
	layout := c.getLayout()
	if layout.recordSubsets[writer] == nil {
		layout.recordSubsets[writer] = layout.GetRecordSubset(writer)
	}
	return c.load.ChooseNodeset(camera, writer, layout.recordSubsets[writer], c.config.NodesetSize)
}

func (c *controller) openEpoch(caller string, request *controlclient.OpenEpochRequest) (uint32, *controlclient.Error) {
	camera, err := c.copyCamera(request.Camera)
	if err != nil {
		return 0, err
	}
	if !request.Import && camera.Owner != caller {
		return 0, controlclient.ErrNotOwner.WithMessage("the owner of camera %q is %q, not %q", camera.ID, camera.Owner,
			caller)
	}
	for _, epoch := range slices.Backward(camera.Epochs) {
		if epoch.RequestID == request.RequestID && epoch.Owner == caller && epoch.Seal == nil {
			return epoch.Number, nil
		}
		if !epoch.Import && !request.Import {
			break // An earlier epoch of this request is already superseded.
		}
	}
	nodeset := c.chooseNodeset(&camera, caller)
	if len(nodeset) < placement.CopyCount {
		return 0, controlclient.ErrRefused.WithMessage("camera %q needs record nodes on %d machines and the cluster has %d",
			camera.ID, placement.CopyCount, len(nodeset))
	}
	camera.LastEpoch++
	camera.Epochs = slices.Concat(camera.Epochs, []cluster.Epoch{{
		Number: camera.LastEpoch, Owner: caller, Nodeset: nodeset, OpenedAt: c.clock.Now(), Import: request.Import,
		RequestID: request.RequestID,
		IsPlanned: !request.Import && c.isWriterHealthy(&camera),
	}})
	c.storeCamera(camera)
	return camera.LastEpoch, nil
}

// copyEpoch returns a copy of a camera and a pointer to one of its epochs, which the caller may change.
func (c *controller) copyEpoch(cameraID string, number uint32) (cluster.Camera, *cluster.Epoch, *controlclient.Error) {
	camera, err := c.copyCamera(cameraID)
	if err != nil {
		return camera, nil, err
	}
	index := slices.IndexFunc(camera.Epochs, func(epoch cluster.Epoch) bool { return epoch.Number == number })
	if index < 0 {
		return camera, nil, controlclient.ErrNotFound.WithMessage("camera %q has no epoch %d", cameraID, number)
	}
	camera.Epochs = slices.Clone(camera.Epochs)
	return camera, &camera.Epochs[index], nil
}

func (c *controller) commitSeal(request *controlclient.SealRequest) *controlclient.Error {
	camera, epoch, err := c.copyEpoch(request.Camera, request.Epoch)
	if err != nil {
		return err
	}
	proposal := request.Seal
	proposal.SealedAt = c.clock.Now()
	if epoch.ApplySeal(proposal) {
		c.storeCamera(camera)
	}
	return nil
}

func (c *controller) extendNodeset(request *controlclient.NodesetRequest) *controlclient.Error {
	return c.replaceNodeset(request, func(nodeset []string) []string {
		return c.getLayout().ExtendNodeset(request.Camera, nodeset, request.Unusable)
	})
}

func (c *controller) shrinkNodeset(request *controlclient.NodesetRequest) *controlclient.Error {
	return c.replaceNodeset(request, func(nodeset []string) []string {
		return slices.DeleteFunc(slices.Clone(nodeset), func(member string) bool { return member == request.Member })
	})
}

func (c *controller) replaceNodeset(request *controlclient.NodesetRequest,
	compute func([]string) []string) *controlclient.Error {
	camera, epoch, err := c.copyEpoch(request.Camera, request.Epoch)
	if err != nil {
		return err
	}
	nodeset := compute(epoch.Nodeset)
	switch {
	case epoch.Seal == nil:
		return controlclient.ErrConflict.WithMessage("epoch %d of camera %q is open, so its nodeset is fixed", epoch.Number,
			camera.ID)
	case len(nodeset) < placement.CopyCount:
		return controlclient.ErrConflict.WithMessage("epoch %d of camera %q needs %d members: extend its nodeset first",
			epoch.Number, camera.ID, placement.CopyCount)
	case !slices.Equal(nodeset, epoch.Nodeset):
		epoch.Nodeset = nodeset
		c.storeCamera(camera)
	}
	return nil
}
