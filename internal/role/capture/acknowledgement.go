package capture

import (
	"context"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/videolog"
)

// These limits cover the writer's window of unacknowledged segments.
const (
	maxRecoveredDuration = 16 * time.Second
	maxRecoveredSegments = 256
)

func (o *ownership) handleAcknowledgement(header segment.Header, machines []string) {
	now := o.env.Clock.Now()
	o.local.recordAcknowledgement(header, now)
	o.counters.recordingLag.Observe(now.Sub(header.Start).Seconds())
	o.counters.storagePhase.Observe(max(0, now.Sub(header.End).Seconds()))
	o.publishSegment(header, machines, now)
	if isPartial := o.backlog.acknowledgePart(header, now); isPartial {
		o.importer.start(o.backlog)
	}
}

// publishRecoveredSegments announces the segments that a predecessor may have stored without learning of
// it. The seal is their acknowledgement. A listing can omit a slow holder, so it is repeated.
func (o *ownership) publishRecoveredSegments(ctx context.Context, logEnd clock.Time) {
	now := o.env.Clock.Now()
	interval := clock.Interval{Start: max(o.follower.getState().watermark, logEnd.Add(-maxRecoveredDuration)), End: logEnd}
	if interval.Start >= logEnd || !o.publisher.HasSubscriber(cluster.EventSegment) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, tailReadTimeout)
	defer cancel()
	repeatAttempts(ctx, func() {
		list, _ := o.reader.ListSegments(ctx, o.assignment.id, interval, maxRecoveredSegments) // An error leaves no segments.
		for _, recovered := range list.Segments {
			if last := list.Segments[len(list.Segments)-1]; recovered.Epoch == last.Epoch &&
				recovered.Sequence > last.Watermark {
				if !o.isReplicated(recovered) {
					return
				}
				o.publishSegment(recovered.Header, recovered.Machines, now)
			}
			interval.Start = recovered.End
			if interval.Start >= logEnd {
				cancel()
			}
		}
	})
}

// isReplicated reports whether the listed holders are a write quorum, or two machines while only one failure domain
// of the epoch is up.
func (o *ownership) isReplicated(info videolog.SegmentInfo) bool {
	camera, _ := o.control.GetCamera(o.assignment.id)
	epoch, _ := camera.GetEpoch(info.Epoch)
	running := slices.DeleteFunc(slices.Clone(epoch.Nodeset), func(member string) bool {
		node, _ := o.control.GetNode(member)
		return node.DownSince != 0
	})
	return len(info.Machines) >= cluster.WriteCopyCount &&
		(epoch.Domains == nil || epoch.HasWriteQuorum(info.Nodes) || !epoch.HasWriteQuorum(running))
}

func (s *services) publishSegment(header segment.Header, machines []string, now clock.Time) {
	s.publisher.Publish(cluster.Event{
		Type: cluster.EventSegment, ID: segment.FormatID(header.Epoch, header.Sequence), Camera: header.Camera,
		Time:    header.Start,
		Segment: &cluster.SegmentEvent{Header: header, Machines: machines, AcknowledgedAt: now},
	})
}
