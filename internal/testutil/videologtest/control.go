package videologtest

import (
	"slices"

	"github.com/faircam/faircam/internal/cluster"
)

// AppendEpoch returns a copy of camera with a new epoch, and that epoch with its number set.
func AppendEpoch(camera cluster.Camera, epoch cluster.Epoch) (cluster.Camera, cluster.Epoch) {
	camera.LastEpoch++
	epoch.Number = camera.LastEpoch
	camera.Epochs = append(slices.Clip(camera.Epochs), epoch)
	return camera, epoch
}

// UpdateEpoch returns a copy of camera in which update has been applied to one epoch.
func UpdateEpoch(camera cluster.Camera, number uint32, update func(*cluster.Epoch)) cluster.Camera {
	camera.Epochs = slices.Clone(camera.Epochs)
	for index := range camera.Epochs {
		if camera.Epochs[index].Number == number {
			update(&camera.Epochs[index])
		}
	}
	return camera
}

// CommitSeal returns a copy of camera after a proposal for an epoch's seal, and the stored seal.
func CommitSeal(camera cluster.Camera, number uint32, proposal cluster.Seal) (updated cluster.Camera,
	stored cluster.Seal) {
	updated = UpdateEpoch(camera, number, func(epoch *cluster.Epoch) {
		epoch.ApplySeal(proposal)
		stored = *epoch.Seal
	})
	return updated, stored
}
