package control

import (
	"maps"
	"slices"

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
	case request.StoredRevision != 0 && role == cluster.RoleRecord:
		c.deletion.storedRevisions[request.Caller] = request.StoredRevision
		c.confirmHolds()
	case request.MergeRecord != nil && role == cluster.RoleRecord:
		if response.Err = checkRecoveredVersion(request.MergeRecord.Settings.ClusterVersion); response.Err == nil {
			response.IsMerged = c.mergeRecord(request.Caller, request.MergeRecord)
		}
	case request.Recover != nil && (isAdministrator || role == cluster.RoleCapture):
		response.Err = c.recoverObjects(request.Recover, isAdministrator)
	default:
		response.Err = controlclient.ErrInvalid.WithMessage(
			"the operation is unknown to the control leader, or not permitted for a %s node", role)
	}
	referenced := map[string]bool{}
	for index, camera := range response.Cameras {
		response.Cameras[index] = redactCamera(camera, role)
		for name := range listCameraNodes(camera) {
			if !referenced[name] && name != "" {
				referenced[name] = true
				if node, exists := c.nodes[name]; exists {
					response.Nodes = append(response.Nodes, node)
				}
			}
		}
	}
	return response
}

func (c *controller) executeRead(request *controlclient.Request, response *controlclient.Response) (matched bool) {
	switch {
	case request.FetchRevision && request.AccessRevision != 0:
		response.AccessCopies = c.countAccessCopies(request.AccessRevision)
	case request.FetchRevision:
	case request.FetchNodes:
		response.Nodes = c.listNodes()
		response.ListedRevision = max(c.header.ListedRevision, c.header.Settings.RetentionRevision)
	case request.FetchRepairTargets:
		response.RepairTargets = c.listRepairTargets()
	case request.GetStatus:
		response.Status = c.buildStatus()
	case request.FetchCameras != nil:
		for _, id := range request.FetchCameras.IDs {
			if camera := c.cameras[id]; camera != nil {
				response.Cameras = append(response.Cameras, camera)
			}
		}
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
		response.EpochNumber, response.Err = c.openEpoch(request.Caller, request.OpenEpoch)
	case request.CommitSeal != nil:
		cameraID, response.EpochNumber = request.CommitSeal.Camera, request.CommitSeal.Epoch
		response.Err = c.commitSeal(request.CommitSeal)
	case request.ExtendNodeset != nil && request.CallerRole == cluster.RoleRecord:
		cameraID, response.EpochNumber = request.ExtendNodeset.Camera, request.ExtendNodeset.Epoch
		response.Err = c.extendNodeset(request.ExtendNodeset)
	case request.ShrinkNodeset != nil && request.CallerRole == cluster.RoleRecord:
		cameraID, response.EpochNumber = request.ShrinkNodeset.Camera, request.ShrinkNodeset.Epoch
		response.Err = c.shrinkNodeset(request.ShrinkNodeset)
	default:
		return false
	}
	if response.Err == nil {
		response.Cameras = []*cluster.Camera{c.cameras[cameraID]}
	}
	return true
}

func (c *controller) executeAdministration(request *controlclient.Request,
	response *controlclient.Response) (matched bool) {
	switch response.Err = c.checkRequestPrecondition(request); {
	case response.Err != nil:
	case request.PutCameras != nil:
		response.PutResults = c.putCameras(request.PutCameras)
	case request.RemoveCamera != nil:
		response.Err = c.removeCamera(request.RemoveCamera.Camera)
	case request.PutHold != nil:
		response.Err = c.putHold(request.PutHold)
	case request.ReleaseHold != nil:
		response.Err = c.releaseHold(request.ReleaseHold)
	case request.Retention != nil:
		response.Err = c.executeRetentionRequest(request.Retention)
	case request.AcceptCredentials && request.Caller == controlclient.AdministratorName:
		c.finishRestore()
	case request.DisarmZone != nil:
		response.Err = c.disarmZone(request.DisarmZone)
	case request.SetNodeState != nil:
		response.Err = c.setNodeState(request.SetNodeState)
	case request.FetchDocument != nil:
		response.Document, response.Err = c.fetchDocument(request.FetchDocument)
	case request.PutDocument != nil:
		response.Document, response.Err = c.putDocument(request.PutDocument, request.Guards...)
		c.updateAccessCopy(request.PutDocument)
	case request.DeleteDocument != nil:
		response.Err = c.deleteDocument(request.DeleteDocument, request.Guards...)
		c.updateAccessCopy(request.DeleteDocument)
	default:
		return false
	}
	return true
}

// listNodes returns all nodes sorted by name.
func (c *controller) listNodes() []cluster.Node {
	nodes := make([]cluster.Node, 0, len(c.nodes))
	for _, name := range slices.Sorted(maps.Keys(c.nodes)) {
		nodes = append(nodes, c.nodes[name])
	}
	return nodes
}

func validateKey(field, value string) *controlclient.Error {
	if value == "" || len(value) > controlclient.MaxKeyBytes {
		return controlclient.ErrInvalid.WithMessage("%s has %d bytes: use 1 to %d", field, len(value),
			controlclient.MaxKeyBytes)
	}
	return nil
}
