package analysis

import (
	"context"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
)

// groupIntrusionLog keeps the state of open intrusions in the event group, with best effort.
type groupIntrusionLog struct{ *eventlog.Client }

func (l groupIntrusionLog) Save(_ cluster.Camera, event cluster.Event) {
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_ = l.Write(ctx, []eventlog.Record{{Event: event}}) // The next Save supersedes a failed one.
	}()
}

func (l groupIntrusionLog) Load(ctx context.Context, camera cluster.Camera, since clock.Time) []cluster.Event {
	page, _ := l.List(ctx, eventlog.ListOptions{
		Type: cluster.EventIntrusion, Cameras: []string{camera.ID}, Interval: clock.Interval{Start: since},
	})
	return page.Events
}
