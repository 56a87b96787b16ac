package control

import (
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// executeRequest applies one request. An operation that fails leaves the state unchanged.
func (c *controller) executeRequest(request *controlclient.Request) controlclient.Response {
	var response controlclient.Response
	role := request.CallerRole
	isAdministrator := role == cluster.RoleGateway || role == cluster.RoleControl
	switch {
	case c.executeRead(request, &response):
	case role != cluster.RoleDetect && c.executeEpochChange(request, &response):
	case isAdministrator && c.executeAdministrationOnce(request, &response):
	case role == cluster.RoleDetect && request.FetchDocument != nil && request.FetchDocument.Kind == controlclient.ModelChunkKind:
		response.Document, response.Err = c.sharedDocuments.fetchDocument(request.FetchDocument)
	case request.StoredRevision != 0 && role == cluster.RoleRecord:
		c.holds.storedRevisions[request.Caller] = request.StoredRevision
		c.holds.confirmHolds()
	case request.MergeControlSnapshot != nil && role == cluster.RoleRecord:
		if response.Err = checkRecoveredVersion(request.MergeControlSnapshot.Settings.ClusterVersion); response.Err == nil {
			response.IsMerged = c.merger.mergeControlSnapshot(request.Caller, request.MergeControlSnapshot)
		}
	case request.Recover != nil && (isAdministrator || role == cluster.RoleCapture):
		if response.Err = c.stage.completeRequest(request.Recover); response.Err == nil {
			response.Err = c.merger.recoverObjects(request.Recover, isAdministrator)
		}
	case request.StageDocuments != nil && isAdministrator:
		c.stage.addPage(request.StageDocuments)
	default:
		response.Err = controlclient.ErrInvalid.WithMessage(
			"the operation is unknown to the control leader, or not permitted for a %s node", role)
	}
	referenced := map[string]bool{}
	for index, camera := range response.Cameras {
		response.Cameras[index] = redactCamera(camera, role)
		for name := range omitSealedHistory(camera, request, response.EpochNumber).ListReferencedNodes() {
			if !referenced[name] && name != "" {
				referenced[name] = true
				if node, exists := c.store.nodes[name]; exists {
					response.Nodes = append(response.Nodes, node)
				}
			}
		}
	}
	return response
}

// omitSealedHistory returns the part of camera whose nodes the reply to request includes. The view of a writer has those of
// the final epochs, which can be every record node of the cluster.
func omitSealedHistory(camera *cluster.Camera, request *controlclient.Request, epochNumber uint32) *cluster.Camera {
	if request.CommitSeal == nil && (request.OpenEpoch == nil || request.OpenEpoch.Import) {
		return camera
	}
	recent := *camera
	recent.Epochs = nil
	for index := range camera.Epochs {
		if epoch := &camera.Epochs[index]; !epoch.IsFinal() || epoch.Number == epochNumber {
			recent.Epochs = append(recent.Epochs, *epoch)
		}
	}
	return &recent
}

func (c *controller) executeRead(request *controlclient.Request, response *controlclient.Response) (matched bool) {
	switch {
	case request.FetchRevision && request.AccessRevision != 0:
		response.AccessCopies = c.access.countAccessCopies(request.AccessRevision)
	case request.FetchRevision:
	case request.FetchNodes:
		response.Nodes = c.store.listNodes()
		response.ListedRevision = max(c.store.header.ListedRevision, c.store.header.Settings.RetentionRevision)
	case request.FetchRepairTargets:
		response.RepairTargets = c.space.listRepairTargets()
	case request.GetStatus:
		response.Status = c.reporter.buildStatus()
	case request.FetchCameras != nil:
		response.Cameras, response.OmittedIDCount = c.store.listCameraPage(request.FetchCameras.IDs)
	default:
		return false
	}
	return true
}

func (c *controller) executeEpochChange(request *controlclient.Request,
	response *controlclient.Response) (matched bool) {
	var cameraID string
	switch {
	case request.OpenEpoch != nil && request.CallerRole == cluster.RoleCapture:
		cameraID = request.OpenEpoch.Camera
		response.EpochNumber, response.Err = c.epochs.openEpoch(request.Caller, request.OpenEpoch)
	case request.CommitSeal != nil:
		cameraID, response.EpochNumber = request.CommitSeal.Camera, request.CommitSeal.Epoch
		response.Err = c.epochs.commitSeal(request.CommitSeal)
	case request.ExtendNodeset != nil && request.CallerRole == cluster.RoleRecord:
		cameraID, response.EpochNumber = request.ExtendNodeset.Camera, request.ExtendNodeset.Epoch
		response.Err = c.epochs.extendNodeset(request.ExtendNodeset)
	case request.ShrinkNodeset != nil && request.CallerRole == cluster.RoleRecord:
		cameraID, response.EpochNumber = request.ShrinkNodeset.Camera, request.ShrinkNodeset.Epoch
		response.Err = c.epochs.shrinkNodeset(request.ShrinkNodeset)
	default:
		return false
	}
	if response.Err == nil {
		response.Cameras = []*cluster.Camera{c.store.cameras[cameraID]}
	}
	return true
}

func (c *controller) executeAdministration(request *controlclient.Request,
	response *controlclient.Response) (matched bool) {
	switch response.Err = c.admission.checkRequestPrecondition(request); {
	case response.Err != nil:
	case request.PutCameras != nil:
		response.PutResults = c.admission.putCameras(request.PutCameras)
	case request.RemoveCamera != nil:
		response.Err = c.admission.removeCamera(request.RemoveCamera.Camera)
	case request.PutHold != nil:
		response.Err = c.holds.putHold(request.PutHold)
	case request.ReleaseHold != nil:
		response.Err = c.holds.releaseHold(request.ReleaseHold)
	case request.Retention != nil:
		response.Err = c.executeRetentionRequest(request.Retention)
	case request.AcceptCredentials && request.Caller == controlclient.AdministratorName:
		c.recovery.finishRestore()
	case request.DisarmZone != nil:
		response.Err = c.admission.disarmZone(request.DisarmZone)
	case request.SetNodeState != nil:
		response.Err = c.members.setNodeState(request.SetNodeState)
	case request.FetchDocument != nil:
		response.Document, response.Err = c.sharedDocuments.fetchDocument(request.FetchDocument)
	case request.PutDocument != nil:
		response.Document, response.Err = c.sharedDocuments.putDocument(request.PutDocument, request.Guards...)
		c.access.updateAccessCopy(request.PutDocument)
	case request.DeleteDocument != nil:
		response.Err = c.sharedDocuments.deleteDocument(request.DeleteDocument, request.Guards...)
		c.access.updateAccessCopy(request.DeleteDocument)
	default:
		return false
	}
	return true
}

func validateKey(field, value string) *controlclient.Error {
	if value == "" || len(value) > controlclient.MaxKeyBytes {
		return controlclient.ErrInvalid.WithMessage("%s has %d bytes: use 1 to %d", field, len(value),
			controlclient.MaxKeyBytes)
	}
	return nil
}

// executeAdministrationOnce answers the retry of a request that has changed the state with the first response.
func (c *controller) executeAdministrationOnce(request *controlclient.Request,
	response *controlclient.Response) (matched bool) {
	if stored := c.store.receipts[getRequestKey(request)].Response; stored != nil {
		*response = *stored
		return true
	}
	previousCount := c.store.changeCount
	matched = c.executeAdministration(request, response)
	if c.store.changeCount != previousCount && validateKey("request ID", request.ID) == nil {
		c.store.storeReceipt(getRequestKey(request), new(*response), responseLifetime)
	}
	return matched
}

func (c *controller) executeRetentionRequest(request *controlclient.RetentionRequest) *controlclient.Error {
	switch {
	case request.Set != nil:
		return c.retention.setRetention(*request.Set, request.IsConfirmed)
	case request.ConfirmClock != nil:
		return c.retention.confirmClock(*request.ConfirmClock)
	case request.AcknowledgeLosses != nil:
		c.auditor.acknowledgeLosses(*request.AcknowledgeLosses)
		return nil
	default:
		return controlclient.ErrInvalid.WithMessage("the retention operation is unknown to the control leader")
	}
}
