package control

import (
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/control/placement"
)

// admitHoldsOfCamera refuses to admit a camera again, or to raise its bitrate, if its holds of future video would then
// not fit beside demand.
func (h *holdService) admitHoldsOfCamera(id string, spec *cluster.CameraSpec,
	demand placement.Demand) *controlclient.Error {
	if h.store.cameras[id] == nil {
		return nil
	}
	current := *h.store.cameras[id]
	current.AdmittedAt = h.clock.Now()
	proposed := current
	proposed.Spec, proposed.RemovedAt = *spec, 0
	addedBytes := estimateHeldBytes(&proposed) - estimateHeldBytes(&current)
	if addedBytes <= 0 {
		return nil
	}
	limit := findDiskSpaceLimit(h.space.getLimits())
	return h.admitHold(id, addedBytes+limit.GetUsage(demand)-limit.GetUsage(h.store.load.Total))
}
