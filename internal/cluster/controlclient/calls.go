package controlclient

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

// camerasPerCall and putsPerCall bound the time for which the leader executes one request.
const (
	camerasPerCall = 250
	putsPerCall    = 1000
)

// FetchCamera reads any camera linearizably.
func (c *Client) FetchCamera(ctx context.Context, id string) (cluster.Camera, error) {
	cameras, err := c.FetchCameras(ctx, []string{id})
	if err != nil {
		return cluster.Camera{}, err
	}
	if len(cameras) == 0 {
		return cluster.Camera{}, ErrNotFound.WithMessage("camera %q does not exist", id)
	}
	return cameras[0], nil
}

// FetchCameras reads cameras linearizably, omitting those that do not exist.
func (c *Client) FetchCameras(ctx context.Context, ids []string) ([]cluster.Camera, error) {
	var cameras []*cluster.Camera
	for len(ids) > 0 {
		chunk := ids[:min(len(ids), camerasPerCall)]
		response, err := c.call(ctx, Request{FetchCameras: &FetchCamerasRequest{IDs: chunk}})
		if err != nil {
			return nil, err
		}
		cameras, ids = append(cameras, response.Cameras...), ids[len(chunk)-response.OmittedIDCount:]
	}
	return copyCameras(cameras), nil
}

// FetchNodes reads every node of the cluster linearizably, including removed ones.
func (c *Client) FetchNodes(ctx context.Context) ([]cluster.Node, error) {
	nodes, _, err := c.FetchNodesAndListedRevision(ctx)
	return nodes, err
}

// FetchNodesAndListedRevision is FetchNodes that also returns Response.ListedRevision.
func (c *Client) FetchNodesAndListedRevision(ctx context.Context) ([]cluster.Node, int64, error) {
	response, err := c.call(ctx, Request{FetchNodes: true})
	return response.Nodes, response.ListedRevision, err
}

// GetStatus returns the leader's summary of the cluster.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	response, err := c.call(ctx, Request{GetStatus: true})
	if err != nil {
		return Status{}, err
	}
	return *response.Status, nil
}

// PollStatus is GetStatus, except that the leader gives all gateways one status for a time in proportion to its size.
func (c *Client) PollStatus(ctx context.Context) (status Status, err error) {
	response, err := c.call(ctx, Request{GetStatus: true, AcceptsSharedStatus: c.HasClusterVersion(cluster.FormatVersion3)})
	if err != nil {
		return status, err
	} else if response.Status != nil {
		return *response.Status, nil
	}
	err = rpc.DecodeCompressed(response.SharedStatus, &status)
	return status, err
}

// PutCamera admits or updates one camera, whose spec the caller has validated and given defaults. A
// refusal is an *Error that matches ErrRefused and names the Resource.
func (c *Client) PutCamera(ctx context.Context, put CameraPut) (PutResult, error) {
	results, err := c.PutCameras(ctx, []CameraPut{put}, false)
	if err != nil {
		return PutResult{}, err
	}
	if results[0].Err != nil {
		return PutResult{}, results[0].Err
	}
	return results[0], nil
}

// PutCameras admits or updates cameras in order and returns one result for each. With dryRun it
// stores nothing. After an error, the results cover the cameras that were processed.
func (c *Client) PutCameras(ctx context.Context, puts []CameraPut, dryRun bool) ([]PutResult, error) {
	chunkSize := putsPerCall
	if dryRun { // Later cameras must see the demand of earlier ones, which is not stored.
		chunkSize = max(len(puts), 1)
	}
	var results []PutResult
	for chunk := range slices.Chunk(puts, chunkSize) {
		isContinued := len(results)+len(chunk) < len(puts)
		response, err := c.call(ctx, Request{PutCameras: &PutCamerasRequest{Puts: chunk, DryRun: dryRun}, isContinued: isContinued})
		if err != nil {
			return results, err
		}
		results = append(results, response.PutResults...)
	}
	return results, nil
}

// PutCamerasAtomically is PutCameras that stores nothing if a camera fails, and then marks each result IsNotApplied. That
// is exact for camerasPerCall cameras. Further ones are checked just before, so they fail separately only at a concurrent
// change.
func (c *Client) PutCamerasAtomically(ctx context.Context, puts []CameraPut) ([]PutResult, error) {
	checked, err := c.PutCameras(ctx, puts, true)
	if err != nil || len(puts) == 0 || HasFailure(checked) {
		return MarkNotApplied(checked), err
	}
	count := min(len(puts), camerasPerCall)
	response, err := c.call(ctx, Request{PutCameras: &PutCamerasRequest{Puts: puts[:count], IsAtomic: true}})
	if err != nil {
		return nil, err
	} else if response.PutResults[0].IsNotApplied {
		return append(response.PutResults, MarkNotApplied(checked[count:])...), nil
	}
	remaining, err := c.PutCameras(ctx, puts[count:], false)
	return append(response.PutResults, remaining...), err
}

// RemoveCamera releases a camera's capacity and clears its Owner and Standby. The camera stays in the
// views, with RemovedAt set, until its video has expired. expected is like CameraPut.Expected.
func (c *Client) RemoveCamera(ctx context.Context, id string, expected *CameraDeclaration) error {
	_, err := c.call(ctx, Request{RemoveCamera: &CameraRequest{Camera: id, Expected: expected}})
	return err
}

// PutHold adds a hold, or replaces the one with the same ID.
func (c *Client) PutHold(ctx context.Context, cameraID string, hold cluster.Hold) error {
	_, err := c.call(ctx, Request{PutHold: &HoldRequest{Camera: cameraID, Hold: hold}})
	return err
}

// ReleaseHold deletes a hold. Releasing an absent hold has no effect.
func (c *Client) ReleaseHold(ctx context.Context, cameraID, holdID string) error {
	_, err := c.call(ctx, Request{ReleaseHold: &HoldRequest{Camera: cameraID, Hold: cluster.Hold{ID: holdID}}})
	return err
}

// DisarmZone sets Camera.DisarmedUntil for one zone. A zero until arms the zone. expected is like
// CameraPut.Expected.
func (c *Client) DisarmZone(ctx context.Context, cameraID string, zone int, until clock.Time,
	expected *CameraDeclaration) error {
	_, err := c.call(ctx, Request{
		DisarmZone: &DisarmRequest{Camera: cameraID, Zone: zone, Until: until, Expected: expected},
	})
	return err
}

// OpenEpoch opens a new epoch with a new nodeset, and returns it with the camera as of that commit. It
// fails with ErrNotOwner unless this node is the camera's Owner. Concurrent calls share one commit.
func (c *Client) OpenEpoch(ctx context.Context, cameraID string) (cluster.Camera, cluster.Epoch, error) {
	camera, _ := c.GetCamera(cameraID)
	if epoch, found := c.prepared.claimEpoch(&camera); found {
		return camera, epoch, nil
	}
	return c.openEpoch(ctx, OpenEpochRequest{Camera: cameraID})
}

// OpenImportEpoch is OpenEpoch for an Import epoch, which any capture node may open.
func (c *Client) OpenImportEpoch(ctx context.Context, cameraID string) (cluster.Camera, cluster.Epoch, error) {
	return c.openEpoch(ctx, OpenEpochRequest{Camera: cameraID, Import: true})
}

func (c *Client) openEpoch(ctx context.Context, request OpenEpochRequest) (cluster.Camera, cluster.Epoch, error) {
	request.RequestID, request.Format = rand.Uint64(), cluster.FormatEncrypted
	if c.options.StoresPlaintext {
		request.Format = cluster.FormatPlaintext
	}
	return c.callForEpoch(ctx, Request{OpenEpoch: &request})
}

// CommitSeal proposes an epoch's seal and returns the stored one, which differs from the proposal when
// another node sealed first. The leader sets SealedAt. Concurrent calls share one commit.
func (c *Client) CommitSeal(ctx context.Context, cameraID string, epochNumber uint32, seal cluster.Seal) (cluster.Seal,
	error) {
	_, epoch, err := c.callForEpoch(ctx, Request{
		CommitSeal: &SealRequest{Camera: cameraID, Epoch: epochNumber, Seal: seal},
	})
	if err != nil {
		return cluster.Seal{}, err
	}
	return *epoch.Seal, nil
}

// FetchRepairTargets returns every available record node with its free space.
func (c *Client) FetchRepairTargets(ctx context.Context) ([]cluster.RepairTarget, error) {
	response, err := c.call(ctx, Request{FetchRepairTargets: true})
	if err != nil {
		return nil, err
	}
	return response.RepairTargets, nil
}

// ExtendNodeset adds an available record node to the nodeset of an epoch with a final seal.
func (c *Client) ExtendNodeset(ctx context.Context, cameraID string, epochNumber uint32, member string) (cluster.Epoch,
	error) {
	_, epoch, err := c.callForEpoch(ctx, Request{
		ExtendNodeset: &NodesetRequest{Camera: cameraID, Epoch: epochNumber, Member: member},
	})
	return epoch, err
}

// ShrinkNodeset removes member from a sealed epoch's nodeset. The caller must have verified that every
// segment has two copies on the other members. A decommissioning node that is left in no nodeset
// becomes removed.
func (c *Client) ShrinkNodeset(ctx context.Context, cameraID string, epochNumber uint32, member string) (cluster.Epoch,
	error) {
	_, epoch, err := c.callForEpoch(ctx, Request{
		ShrinkNodeset: &NodesetRequest{Camera: cameraID, Epoch: epochNumber, Member: member},
	})
	return epoch, err
}

func (c *Client) callForEpoch(ctx context.Context, request Request) (cluster.Camera, cluster.Epoch, error) {
	response, err := c.call(ctx, request)
	if err != nil {
		return cluster.Camera{}, cluster.Epoch{}, err
	}
	camera := response.Cameras[0]
	epoch, _ := camera.GetEpoch(response.EpochNumber)
	return *camera, epoch, nil
}

// Drain moves a node's work elsewhere and gives it no new work until Undrain.
func (c *Client) Drain(ctx context.Context, name string) error {
	return c.setNodeState(ctx, name, cluster.NodeDraining)
}

// Undrain makes a draining, decommissioning or removed node active again.
func (c *Client) Undrain(ctx context.Context, name string) error {
	return c.setNodeState(ctx, name, cluster.NodeActive)
}

// Decommission drains a node permanently. It becomes removed once no camera depends on it.
func (c *Client) Decommission(ctx context.Context, name string) error {
	return c.setNodeState(ctx, name, cluster.NodeDecommissioning)
}

// ForceDecommission is Decommission without the check that the other nodes have enough capacity.
func (c *Client) ForceDecommission(ctx context.Context, name string) error {
	_, err := c.call(ctx, Request{
		SetNodeState: &NodeStateRequest{Node: name, State: cluster.NodeDecommissioning, IsForced: true},
	})
	return err
}

// DecommissionIfAlive is Decommission, or ForceDecommission if isForced, unless that would declare the node dead.
func (c *Client) DecommissionIfAlive(ctx context.Context, name string, isForced bool) error {
	_, err := c.call(ctx, Request{
		SetNodeState: &NodeStateRequest{Node: name, State: cluster.NodeDecommissioning, IsForced: isForced, RequiresAlive: true},
	})
	return err
}

// MarkRemoved declares that a node which is decommissioning or down holds no data any more.
func (c *Client) MarkRemoved(ctx context.Context, name string) error {
	return c.setNodeState(ctx, name, cluster.NodeRemoved)
}

func (c *Client) setNodeState(ctx context.Context, name string, state cluster.NodeState) error {
	_, err := c.call(ctx, Request{SetNodeState: &NodeStateRequest{Node: name, State: state}})
	return err
}

// FetchDocument reads a document linearizably.
func (c *Client) FetchDocument(ctx context.Context, kind, key string) (Document, error) {
	return c.callForDocument(ctx, Request{FetchDocument: &Document{Kind: kind, Key: key}})
}

// PutDocument stores value if the document's revision is expectedRevision, and fails with ErrConflict
// otherwise. Zero expects an absent document. Storing the value that is already there succeeds.
// Each of guards must also have its Revision.
func (c *Client) PutDocument(ctx context.Context, kind, key string, value []byte, expectedRevision int64,
	guards ...Document) (Document, error) {
	return c.callForDocument(ctx, Request{
		PutDocument: &Document{Kind: kind, Key: key, Value: value, Revision: expectedRevision}, Guards: guards,
	})
}

// DeleteDocument deletes a document if its revision is expectedRevision, and fails with ErrConflict
// otherwise. Deleting an absent document has no effect.
// Each of guards must also have its Revision.
func (c *Client) DeleteDocument(ctx context.Context, kind, key string, expectedRevision int64,
	guards ...Document) error {
	_, err := c.call(ctx, Request{
		DeleteDocument: &Document{Kind: kind, Key: key, Revision: expectedRevision}, Guards: guards,
	})
	return err
}

func (c *Client) callForDocument(ctx context.Context, request Request) (Document, error) {
	response, err := c.call(ctx, request)
	if err != nil {
		return Document{}, err
	}
	return *response.Document, nil
}
