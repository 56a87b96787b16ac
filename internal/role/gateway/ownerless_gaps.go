package gateway

import (
	"context"
	"fmt"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// ownerlessGap is the beginning of a gap that a gateway has announced because the camera's owner was down.
type ownerlessGap struct {
	start clock.Time
	epoch uint32 // the camera's latest at that time
}

// ownerlessGapAnnouncer publishes the beginnings of the gaps that no capture node can announce. The next writer
// announces their ends. All gateways give an event the same ID.
type ownerlessGapAnnouncer struct {
	getCamera func(id string) (cluster.Camera, bool)
	getNode   func(name string) (cluster.Node, bool)
	publish   func(cluster.Event)
	gaps      map[string]ownerlessGap // by camera
}

// announceUnrecorded publishes the events of the cameras that are not recorded, until ctx ends.
func (s *server) announceUnrecorded(ctx context.Context) {
	gaps := ownerlessGapAnnouncer{
		getCamera: s.control.GetCamera, getNode: s.control.GetNode, publish: s.publisher.Publish,
		gaps: map[string]ownerlessGap{},
	}
	s.cameras.AnnounceUnrecorded(ctx, func(change api.Health) {
		s.broadcastHealth(change)
		gaps.handleChange(change)
	})
}

// handleChange takes the cameras that have stopped or resumed being recorded.
func (a *ownerlessGapAnnouncer) handleChange(change api.Health) {
	for _, id := range change.Cameras {
		camera, _ := a.getCamera(id)
		owner, _ := a.getNode(camera.Owner)
		epoch, _ := camera.GetLatestEpoch()
		gap, isAnnounced := a.gaps[id]
		delete(a.gaps, id)
		switch {
		case !change.Healthy && owner.DownSince != 0:
			a.gaps[id] = ownerlessGap{start: owner.DownSince, epoch: epoch.Number}
			a.publishGap(id, owner.DownSince, 0)
		case change.Healthy && isAnnounced && epoch.Number == gap.epoch:
			a.publishGap(id, gap.start, gap.start) // The owner was only cut off, and announces any frames that it lacks.
		}
	}
}

func (a *ownerlessGapAnnouncer) publishGap(camera string, start, end clock.Time) {
	a.publish(cluster.Event{
		Type: cluster.EventGap, Camera: camera, Time: start,
		ID:  fmt.Sprintf("%x-%x%s%s", int64(start), int64(end), cluster.GapNodeSeparator, cluster.GatewayGapNode),
		Gap: &cluster.Gap{Cause: cluster.CauseCaptureFailover, Message: "the camera's capture node is down", End: end},
	})
}
