package control

import (
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/control/placement"
)

// admitHoldsOfCamera refuses to admit a camera again, or to raise its bitrate, if its holds of future video would then
// not fit beside demand.
func (c *controller) admitHoldsOfCamera(id string, spec *cluster.CameraSpec,
	demand placement.Demand) *controlclient.Error {
	if c.cameras[id] == nil {
		return nil
	}
	current := *c.cameras[id]
	current.AdmittedAt = c.clock.Now()
	proposed := current
	proposed.Spec, proposed.RemovedAt = *spec, 0
	addedBytes := estimateHeldBytes(&proposed) - estimateHeldBytes(&current)
	if addedBytes <= 0 {
		return nil
	}
	limit := findDiskSpaceLimit(c.getLayout().limits)
	return c.admitHold(id, addedBytes+limit.GetUsage(demand)-limit.GetUsage(c.load.Total))
}
