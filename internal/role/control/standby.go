package control

import "github.com/faircam/faircam/internal/cluster"

// isLeaving reports whether a running capture node is drained or stopping.
func (n *captureNodes) isLeaving(name string) bool { return n.moveReasons[name] == moveDrain }

// hasUsableStandby is also true for a standby that is leaving, because only it has the video.
func (n *captureNodes) hasUsableStandby(camera *cluster.Camera) bool {
	return containsNode(n.candidates, camera.Standby) || n.isLeaving(camera.Standby)
}

// placeStandby gives a critical camera a standby on another machine than its owner. A standby that is
// leaving stays until the next one has received a keyframe, which can take a whole GOP.
func (c *controller) placeStandby(camera *cluster.Camera, captures *captureNodes) {
	if camera.Spec.Priority != cluster.PriorityCritical {
		camera.Standby = ""
	}
	next := camera.Candidate
	camera.Candidate = ""
	if !c.needsStandby(camera, captures) {
		return
	}
	if !c.canStandBy(camera, next, captures) {
		next = c.load.ChooseStandby(c.nodes[camera.Owner], captures.candidates)
	}
	if next != "" && captures.readyAt[camera.ID] != next && captures.isLeaving(camera.Standby) &&
		!c.displacesStandby(camera, c.nodes[camera.Owner]) {
		camera.Candidate, c.hasPendingWork = next, true
	} else {
		camera.Standby = next
	}
}

// isPromotionPending reports whether the owner of a critical camera has yet to open its epoch and seal its
// predecessor's. A drain waits for that, because the owner may be a promoted standby whose predecessor has
// failed. The next owner would fence it before it has stored the video since that failure.
func isPromotionPending(camera *cluster.Camera) bool {
	latest, found := camera.GetLatestEpoch()
	_, hasPredecessor := camera.FindPredecessor(camera.Owner)
	return found && camera.Spec.Priority == cluster.PriorityCritical && (latest.Owner != camera.Owner || hasPredecessor)
}

// displacesStandby reports whether a move to owner would need a new standby, which has no buffered video.
func (c *controller) displacesStandby(camera *cluster.Camera, owner cluster.Node) bool {
	return camera.Standby != "" && c.nodes[camera.Standby].Machine == owner.Machine
}

func (c *controller) needsStandby(camera *cluster.Camera, captures *captureNodes) bool {
	return camera.Spec.Priority == cluster.PriorityCritical && !c.canStandBy(camera, camera.Standby, captures)
}

func (c *controller) canStandBy(camera *cluster.Camera, name string, captures *captureNodes) bool {
	return containsNode(captures.candidates, name) && c.nodes[name].Machine != c.nodes[camera.Owner].Machine
}
