package control

import (
	"slices"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// epochService opens and seals epochs, and changes the nodesets of sealed ones.
type epochService struct {
	store    *stateStore
	clock    *clock.Clock
	recovery *recoveryGuard
	auditor  *lossAuditor
	nodesets *nodesetPolicy
}

func (e *epochService) openEpoch(caller string, request *controlclient.OpenEpochRequest) (uint32, *controlclient.Error) {
	camera, err := e.store.copyCamera(request.Camera)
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
	return e.appendEpoch(caller, request)
}

// appendEpoch is openEpoch for a request that is authorized and no retry.
func (e *epochService) appendEpoch(caller string, request *controlclient.OpenEpochRequest) (uint32, *controlclient.Error) {
	camera, err := e.store.copyCamera(request.Camera)
	if err != nil {
		return 0, err
	}
	nodeset, parity := e.nodesets.chooseMembers(&camera, caller, request.Import)
	if len(nodeset) < cluster.WriteCopyCount {
		return 0, controlclient.ErrRefused.WithMessage("camera %q needs record nodes on %d machines and the cluster has %d",
			camera.ID, cluster.WriteCopyCount, len(nodeset))
	}
	if e.recovery.mayLackEpochs() {
		return 0, errSnapshotsUnmerged
	}
	var domains []byte
	if !e.nodesets.isOneDomainAllowed() {
		domains = e.store.getLayout().NumberDomains(nodeset)
	}
	camera.LastEpoch = max(camera.LastEpoch, e.recovery.epochFloor) + 1
	camera.Epochs = slices.Concat(camera.Epochs, []cluster.Epoch{{
		Number: camera.LastEpoch, Owner: caller, Nodeset: nodeset, OpenedAt: e.clock.Now(), Import: request.Import,
		RequestID: request.RequestID, Domains: domains, Format: request.Format, Parity: parity,
		IsPlanned: !request.Import && e.isWriterHealthy(&camera), MoveReason: e.findMoveReason(&camera, request.Import),
	}})
	for index := range camera.Epochs {
		// The first release did not record --store-plaintext, so the camera's next writer stands in for it.
		if epoch := &camera.Epochs[index]; epoch.Format == cluster.FormatUndeclared &&
			request.Format == cluster.FormatPlaintext {
			epoch.Format = cluster.FormatPlaintext
		}
	}
	e.store.storeCamera(camera)
	return camera.LastEpoch, nil
}

func (e *epochService) commitSeal(request *controlclient.SealRequest) *controlclient.Error {
	camera, epoch, err := e.store.copyEpoch(request.Camera, request.Epoch)
	if err != nil {
		return err
	}
	proposal := request.Seal
	proposal.SealedAt = e.clock.Now()
	if epoch.ApplySeal(proposal) {
		e.auditor.recordLostTail(&camera, epoch)
		e.store.storeCamera(camera)
	}
	return nil
}

func (e *epochService) extendNodeset(request *controlclient.NodesetRequest) *controlclient.Error {
	if node := e.store.nodes[request.Member]; node.Role != cluster.RoleRecord || !node.IsAvailable() ||
		node.Capacity.IsWitness {
		return controlclient.ErrConflict.WithMessage("member %q is not an available record node", request.Member)
	}
	// A stripe can need a new member while the epoch's own are healthy.
	if _, epoch, err := e.store.copyEpoch(request.Camera, request.Epoch); err == nil && epoch.Parity != nil && epoch.Seal == nil &&
		!epoch.Outdated {
		e.nodesets.markOutdated(request.Camera, request.Epoch)
	}
	return e.replaceNodeset(request, func(epoch *cluster.Epoch) []string {
		if slices.Contains(epoch.Nodeset, request.Member) {
			return epoch.Nodeset
		}
		return append(slices.Clip(epoch.Nodeset), request.Member)
	})
}

func (e *epochService) shrinkNodeset(request *controlclient.NodesetRequest) *controlclient.Error {
	return e.replaceNodeset(request, func(epoch *cluster.Epoch) []string {
		return epoch.ListOtherMembers([]string{request.Member})
	})
}

func (e *epochService) replaceNodeset(request *controlclient.NodesetRequest,
	compute func(*cluster.Epoch) []string) *controlclient.Error {
	camera, epoch, err := e.store.copyEpoch(request.Camera, request.Epoch)
	if err != nil {
		return err
	}
	if !epoch.IsFinal() {
		return controlclient.ErrConflict.WithMessage("epoch %d of camera %q has no final seal, so its nodeset is fixed",
			epoch.Number, camera.ID)
	}
	if nodeset := compute(epoch); !slices.Equal(nodeset, epoch.Nodeset) {
		epoch.Nodeset, epoch.Domains = nodeset, nil
		e.store.storeCamera(camera)
	}
	return nil
}

// isWriterHealthy reports whether the owner of camera's latest epoch is running, and has not lost the camera through a
// fault of its own.
func (e *epochService) isWriterHealthy(camera *cluster.Camera) bool {
	epoch, _ := camera.GetLatestEpoch()
	writer, exists := e.store.nodes[epoch.Owner]
	move := camera.LastMove
	return exists && writer.DownSince == 0 &&
		(epoch.Owner == camera.Owner || move.From == "" || move.From == epoch.Owner && move.Reason.IsPlanned())
}

// findMoveReason returns the MoveReason of the camera's next epoch.
func (e *epochService) findMoveReason(camera *cluster.Camera, isImport bool) cluster.MoveReason {
	latest, _ := camera.GetLatestEpoch()
	if move := camera.LastMove; !isImport && move.From == latest.Owner && move.From != camera.Owner &&
		!move.Reason.IsPlanned() && e.store.header.Settings.HasClusterVersion(cluster.FormatVersion3) {
		return move.Reason
	}
	return ""
}
