package control

import (
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/control/placement"
)

const (
	// A node gives away at most one in sheddingDivisor of its cameras per sheddingInterval, and is not
	// refilled for sheddingBackoff.
	sheddingDivisor  = 20
	sheddingInterval = 5 * time.Second
	sheddingBackoff  = 5 * time.Minute
)

// rebalanceOwners moves a few cameras from the most to the least utilized stable node.
func (c *controller) rebalanceOwners(captures *captureNodes) {
	for range maxRebalanceMoves {
		donor, receiver, found := c.load.FindImbalance(captures.stable)
		if !found {
			return
		}
		var movable []*cluster.Camera
		for _, camera := range c.cameras {
			if camera.Owner == donor.Name && !c.displacesStandby(camera, receiver) && c.isSettled(camera) {
				movable = append(movable, camera)
			}
		}
		chosen := c.load.ChooseMove(movable, donor, receiver)
		if chosen == nil {
			return
		}
		c.moveCamera(*chosen, receiver, captures, moveRebalance)
	}
}

// isSettled reports whether a camera may get a new epoch only for the sake of balance.
func (c *controller) isSettled(camera *cluster.Camera) bool {
	epoch, exists := camera.GetLatestEpoch()
	return exists && len(camera.Epochs) < maxBalancedEpochCount &&
		epoch.Owner == camera.Owner && epoch.Seal == nil && !epoch.Outdated &&
		c.clock.Now().Sub(epoch.OpenedAt) >= stablePeriod
}

func (c *controller) moveCamera(camera cluster.Camera, receiver cluster.Node, captures *captureNodes, reason string) {
	camera.Owner = receiver.Name
	c.placeCamera(&camera, captures)
	c.storeCamera(camera)
	c.metrics.cameraMoves.WithLabelValues(reason).Inc()
}

// shedBlockedCameras moves cameras off each node that stores some of its video but not all: at once
// those that unreachable record nodes block, and a few at a time those that slow ones block.
func (c *controller) shedBlockedCameras(captures *captureNodes) {
	for _, donor := range captures.candidates {
		health := c.monitor.getHealth(donor.Name)
		storage, report := health.links[recordLinkIndex], health.report.Capture
		if !storage.isStalled || storage.isMajor {
			continue
		}
		unreachable := c.listPartitionedRecordNodes(&health)
		if len(unreachable) > 0 {
			c.shedCameras(donor.Name, report.CameraCount, captures, func(camera *cluster.Camera) bool {
				return isBlocked(camera, unreachable)
			})
		}
		if min(time.Since(storage.changedAt), time.Since(c.lastShedding[donor.Name])) < sheddingInterval {
			continue
		}
		c.shedCameras(donor.Name, min(report.UnacknowledgedCount, max(1, report.CameraCount/sheddingDivisor)), captures,
			func(camera *cluster.Camera) bool {
				return isBlocked(camera, slices.Concat(report.SlowRecordNodes, unreachable))
			})
	}
}

// shedCameras moves up to count of donor's cameras to stable nodes that have headroom.
func (c *controller) shedCameras(donor string, count int, captures *captureNodes,
	isEligible func(*cluster.Camera) bool) {
	for _, camera := range c.cameras {
		if count > 0 && camera.Owner == donor && isEligible(camera) && c.shedCamera(camera, captures.stable, captures) {
			count--
		}
	}
}

// shedCamera moves a camera to one of receivers that has headroom, and reports whether there is one.
func (c *controller) shedCamera(camera *cluster.Camera, receivers []cluster.Node, captures *captureNodes) bool {
	// The donor may not count as congested yet, and its falling load would make it the best receiver.
	isDonor := func(node cluster.Node) bool { return node.Name == camera.Owner }
	receivers = slices.DeleteFunc(slices.Clone(receivers), func(node cluster.Node) bool {
		return isDonor(node) || c.hasShedRecently(node) || captures.congested[node.Name] ||
			!c.load.HasHeadroom(node, &camera.Spec)
	})
	captures.stable = slices.DeleteFunc(captures.stable, isDonor)
	if len(receivers) > 0 {
		c.lastShedding[camera.Owner] = time.Now()
		c.moveCamera(*camera, c.load.ChooseOwner(&camera.Spec, receivers), captures, moveIsolation)
	}
	return len(receivers) > 0
}

func (c *controller) hasShedRecently(node cluster.Node) bool {
	return time.Since(c.lastShedding[node.Name]) <= sheddingBackoff
}

// avoidSheddingNodes omits the candidates that have shed cameras, if another has headroom for camera.
// They have the lowest utilization, so a drain or a failover would otherwise overload them again.
func (c *controller) avoidSheddingNodes(camera *cluster.Camera, candidates []cluster.Node) []cluster.Node {
	others := slices.DeleteFunc(slices.Clone(candidates), c.hasShedRecently)
	if slices.ContainsFunc(others, func(node cluster.Node) bool { return c.load.HasHeadroom(node, &camera.Spec) }) {
		return others
	}
	return candidates
}

// isBlocked reports whether, without unusableNodes, a camera's latest epoch cannot be written or an
// earlier one cannot be sealed.
func isBlocked(camera *cluster.Camera, unusableNodes []string) bool {
	latest, _ := camera.GetLatestEpoch()
	return slices.ContainsFunc(camera.Epochs, func(epoch cluster.Epoch) bool {
		if epoch.Seal != nil || epoch.Import {
			return false
		}
		usable := slices.DeleteFunc(slices.Clone(epoch.Nodeset), func(member string) bool {
			return slices.Contains(unusableNodes, member)
		})
		return len(usable) < placement.CopyCount || epoch.Number != latest.Number && len(usable) < len(epoch.Nodeset)-1
	})
}
