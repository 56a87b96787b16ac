package comparison

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/simulation/simulator"
)

// maxOnsetError bounds the distance between an intrusion's onset and the capture time of its alert.
const maxOnsetError = time.Second

// latencies are what a recorder can trade for CPU.
type latencies struct {
	recordingLags []time.Duration // from the first frame of a segment to its acknowledgement
	alertDelays   []time.Duration // from the capture of the analyzed frame to the consumer
}

type receivedAlert struct {
	captureTime time.Time
	delay       time.Duration
}

// observer consumes faircam's events during a run. It observes nothing for another recorder.
type observer struct {
	client *apiclient.Client
	ctx    context.Context
	cancel context.CancelFunc
	group  sync.WaitGroup

	// Each of these belongs to its stream's goroutine until stop returns.
	alertsByCamera map[string][]receivedAlert
	recordingLags  []time.Duration
}

func startObserver(ctx context.Context, running recorder) *observer {
	o := &observer{alertsByCamera: map[string][]receivedAlert{}}
	o.ctx, o.cancel = context.WithCancel(ctx)
	if faircam, isFaircam := running.(faircamRecorder); isFaircam {
		o.client = faircam.cluster.API
	}
	watchEvents(o, api.EventAlert, func(alert api.Alert) {
		o.alertsByCamera[alert.Camera] = append(o.alertsByCamera[alert.Camera],
			receivedAlert{alert.CaptureTime, time.Since(alert.CaptureTime)})
	})
	return o
}

func (o *observer) watchSegments() {
	watchEvents(o, api.EventSegment, func(stored api.Segment) {
		if stored.AcknowledgedAt != nil {
			o.recordingLags = append(o.recordingLags, stored.AcknowledgedAt.Sub(stored.Start))
		}
	})
}

func watchEvents[Body any](o *observer, eventType string, handle func(Body)) {
	if o.client == nil {
		return
	}
	o.group.Go(func() {
		// A failed stream shows as missing alerts.
		_ = o.client.StreamEvents(o.ctx, apiclient.EventOptions{Types: []string{eventType}}, func(event apiclient.Event) error {
			body, err := apiclient.DecodeEvent[Body](event)
			if err == nil {
				handle(body)
			}
			return err
		})
	})
}

func (o *observer) stop() {
	o.cancel()
	o.group.Wait()
}

// computeLatencies stops the observer. It fails if an intrusion that began in interval has no alert.
func (o *observer) computeLatencies(source *simulator.Simulator, interval clock.Interval) (latencies, error) {
	o.stop()
	result := latencies{recordingLags: o.recordingLags}
	for page := (simulator.LogPage{HasMore: true}); page.HasMore; {
		var err error
		if page, err = source.ReadLog(page.NextCursor); err != nil {
			return result, err
		}
		for _, entry := range page.Entries {
			if entry.Type != simulator.EntryIntrusion || entry.Start < interval.Start || entry.Start >= interval.End {
				continue
			}
			alerts := o.alertsByCamera[entry.Camera]
			index := slices.IndexFunc(alerts, func(alert receivedAlert) bool {
				return alert.captureTime.Sub(entry.Start.Std()).Abs() <= maxOnsetError
			})
			if index < 0 {
				return result, fmt.Errorf("camera %s: the intrusion at %s has no alert within %s", entry.Camera,
					entry.Start.Std().Format(time.StampMilli), maxOnsetError)
			}
			result.alertDelays = append(result.alertDelays, alerts[index].delay)
		}
	}
	return result, nil
}
