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
	return c.load.ChooseNodeset(camera, writer, c.preferOldestVideo(layout.recordSubsets[writer]), c.config.NodesetSize)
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
	if c.mayLackEpochs() {
		return 0, errRecordsUnmerged
	}
	var domains []byte
	if !c.isOneDomainAllowed() {
		domains = c.getLayout().NumberDomains(nodeset)
	}
	camera.LastEpoch = max(camera.LastEpoch, c.epochGuard.floor) + 1
	camera.Epochs = slices.Concat(camera.Epochs, []cluster.Epoch{{
		Number: camera.LastEpoch, Owner: caller, Nodeset: nodeset, OpenedAt: c.clock.Now(), Import: request.Import,
		RequestID: request.RequestID, Domains: domains, Format: request.Format,
		IsPlanned: !request.Import && c.isWriterHealthy(&camera),
	}})
	for index := range camera.Epochs {
		// The first release did not record --store-plaintext, so the camera's next writer stands in for it.
		if epoch := &camera.Epochs[index]; epoch.Format == cluster.FormatUndeclared &&
			request.Format == cluster.FormatPlaintext {
			epoch.Format = cluster.FormatPlaintext
		}
	}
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
		c.recordLostTail(&camera, epoch)
		c.storeCamera(camera)
	}
	return nil
}

// listRepairTargets returns the available record nodes that have reported their free space.
func (c *controller) listRepairTargets() (targets []cluster.RepairTarget) {
	for _, node := range c.getLayout().ListNodes(cluster.RoleRecord) {
		if report := c.monitor.getHealth(node.Name).report.Record; node.IsAvailable() && report != nil {
			targets = append(targets, cluster.RepairTarget{
				Name: node.Name, Machine: node.Machine, Domain: node.GetFailureDomain(), Address: node.Address,
				AvailableBytes: report.AvailableBytes, CapacityBytes: report.CapacityBytes,
				ReservedBytes: c.deletion.diskSpace.getReservedBytes(node.Name, report.AvailableBytes),
			})
		}
	}
	return targets
}

func (c *controller) extendNodeset(request *controlclient.NodesetRequest) *controlclient.Error {
	if node := c.nodes[request.Member]; node.Role != cluster.RoleRecord || !node.IsAvailable() {
		return controlclient.ErrConflict.WithMessage("member %q is not an available record node", request.Member)
	}
	return c.replaceNodeset(request, func(epoch *cluster.Epoch) []string {
		if slices.Contains(epoch.Nodeset, request.Member) {
			return epoch.Nodeset
		}
		return append(slices.Clip(epoch.Nodeset), request.Member)
	})
}

func (c *controller) shrinkNodeset(request *controlclient.NodesetRequest) *controlclient.Error {
	return c.replaceNodeset(request, func(epoch *cluster.Epoch) []string {
		return epoch.ListOtherMembers([]string{request.Member})
	})
}

func (c *controller) replaceNodeset(request *controlclient.NodesetRequest,
	compute func(*cluster.Epoch) []string) *controlclient.Error {
	camera, epoch, err := c.copyEpoch(request.Camera, request.Epoch)
	if err != nil {
		return err
	}
	if !epoch.IsFinal() {
		return controlclient.ErrConflict.WithMessage("epoch %d of camera %q has no final seal, so its nodeset is fixed",
			epoch.Number, camera.ID)
	}
	if nodeset := compute(epoch); !slices.Equal(nodeset, epoch.Nodeset) {
		epoch.Nodeset, epoch.Domains = nodeset, nil
		c.storeCamera(camera)
	}
	return nil
}
