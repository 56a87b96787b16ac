package capture

import (
	"context"
	"time"

	"github.com/faircam/faircam/internal/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/segment"
)

// maxRecoveredDuration covers the writer's window of unacknowledged segments.
const maxRecoveredDuration = 16 * time.Second

func (p *pipeline) handleAcknowledgement(header segment.Header, machines []string) {
	now := p.env.Clock.Now()
	if header.Start != p.acknowledgedUntil.load() {
		p.contiguousSince.store(header.Start)
	}
	p.acknowledgedUntil.store(header.End)
	p.lastAcknowledgement.store(now)
	p.recordingLag.Store(int64(now.Sub(header.Start)))
	p.counters.recordingLag.Observe(now.Sub(header.Start).Seconds())
	p.publishSegment(header, machines, now)
}

// publishRecoveredSegments announces the segments that a failed predecessor stored without learning of
// it. The seal is their acknowledgement.
func (p *pipeline) publishRecoveredSegments(ctx context.Context, logEnd clock.Time) {
	now := p.env.Clock.Now()
	interval := clock.Interval{Start: max(p.ownerWatermark.load(), logEnd.Add(-maxRecoveredDuration)), End: logEnd}
	epoch, _ := p.camera.Load().GetLatestEpoch()
	if epoch.IsPlanned && !p.isOwnerFailing.Load() || interval.Start >= logEnd || !p.publisher.HasSubscriber(cluster.EventSegment) {
		return
	}
	list, _ := p.reader.ListSegments(ctx, p.id, interval, maxTailSegments) // Segment events are best effort.
	for _, recovered := range list.Segments {
		if last := list.Segments[len(list.Segments)-1]; recovered.Epoch == last.Epoch && recovered.Sequence > last.Watermark {
			p.publishSegment(recovered.Header, recovered.Machines, now)
		}
	}
}

func (p *pipeline) publishSegment(header segment.Header, machines []string, now clock.Time) {
	if p.publisher.HasSubscriber(cluster.EventSegment) {
		p.publisher.Publish(cluster.Event{
			Type: cluster.EventSegment, ID: segment.FormatID(header.Epoch, header.Sequence), Camera: p.id, Time: header.Start,
			Segment: &cluster.SegmentEvent{Header: header, Machines: machines, AcknowledgedAt: now},
		})
	}
}
