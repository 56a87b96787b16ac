package publisher

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/eventlog"
)

// maxRecentSegments is the number of segment events that a publisher retains for gateways that reconnect.
const maxRecentSegments = 4096

// transientFilter selects the events of one transientStream. The publisher's mutex protects it.
type transientFilter struct {
	eventType cluster.EventType
	eventlog.SelectRequest
}

func (f *transientFilter) isMatch(event *cluster.Event) bool {
	return f.eventType == event.Type && (len(f.Cameras) == 0 || event.Camera != "" && f.Cameras[event.Camera] ||
		slices.ContainsFunc(event.Cameras, func(camera string) bool { return f.Cameras[camera] }))
}

// HasSubscriber reports whether any gateway asks for a type that is not stored.
func (p *Publisher) HasSubscriber(eventType cluster.EventType) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, filter := range p.transientFollowers {
		if filter.eventType == eventType {
			return true
		}
	}
	return false
}

func (p *Publisher) publishTransient(event cluster.Event) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if event.Type == cluster.EventSegment {
		event.StreamPosition = p.advancePosition()
		if len(p.recentSegments) == maxRecentSegments {
			p.recentSegments = p.recentSegments[1:]
		}
		p.recentSegments = append(p.recentSegments, event)
	}
	for follower, filter := range p.transientFollowers {
		if filter.isMatch(&event) {
			follower.push(event)
		}
	}
}

// listMissedEvents returns the retained events after the resume position of a stream. It requires the mutex.
func (p *Publisher) listMissedEvents(ctx context.Context, eventType cluster.EventType) []cluster.Event {
	encoded := strings.Join(metadata.ValueFromIncomingContext(ctx, eventlog.ResumePositionKey), "")
	position, _ := strconv.ParseInt(encoded, 10, 64) // An invalid position requests no events, like zero.
	index := slices.IndexFunc(p.recentSegments, func(event cluster.Event) bool {
		return event.StreamPosition > clock.Time(position)
	})
	if eventType != cluster.EventSegment || position == 0 || index < 0 {
		return nil
	}
	return slices.Clone(p.recentSegments[index:])
}

func (p *Publisher) serveTransient(ctx context.Context, eventType cluster.EventType,
	send func([]cluster.Event) error) error {
	streamID := strings.Join(metadata.ValueFromIncomingContext(ctx, eventlog.StreamIDKey), "")
	return p.serveSelected(ctx, eventlog.SelectedRequest{Type: eventType, Selection: eventlog.SelectRequest{StreamID: streamID}}, send)
}

func (p *Publisher) serveSelected(ctx context.Context, request eventlog.SelectedRequest, send func([]cluster.Event) error) error {
	follower := newFollower[cluster.Event]()
	p.mutex.Lock()
	follower.items = p.listMissedEvents(ctx, request.Type)
	p.transientFollowers[follower] = &transientFilter{request.Type, request.Selection}
	p.mutex.Unlock()
	defer func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.transientFollowers, follower)
	}()
	heartbeatInterval := eventlog.HeartbeatInterval
	if request.Selection.StreamID != "" {
		heartbeatInterval = eventlog.IdleHeartbeatInterval
	}
	return p.runStream(ctx, follower.ready, heartbeatInterval, func() error {
		p.mutex.Lock()
		events, err := follower.takeItems()
		p.mutex.Unlock()
		if err != nil {
			return err
		}
		defer concurrency.Sleep(ctx, transientBatchInterval)
		return send(events)
	})
}

func (p *Publisher) handleSelect(_ context.Context, request eventlog.SelectRequest) (rpc.Empty, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, filter := range p.transientFollowers {
		if filter.StreamID == request.StreamID {
			if request.Version > filter.Version {
				filter.SelectRequest = request
			}
			return rpc.Empty{}, nil
		}
	}
	return rpc.Empty{}, status.Errorf(codes.NotFound, "stream %q is not open", request.StreamID)
}
