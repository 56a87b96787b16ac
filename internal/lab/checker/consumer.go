package checker

import (
	"context"
	"slices"
	"time"
	"unique"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
)

const (
	// A roaming consumer is connected for roamingOnlineTime, then offline for roamingOfflineTime, and
	// resumes on the next gateway.
	roamingOnlineTime  = 3 * time.Second
	roamingOfflineTime = time.Second
)

// consumeAlerts follows the alert feed until ctx ends.
func (o *Observer) consumeAlerts(ctx context.Context, gateways *Gateways, gatewayIndex int,
	consumer *ConsumerObservation) error {
	cursor := ""
	consumer.ShardIndex, consumer.GatewayCount = o.config.ShardIndex, len(gateways.clients)
	for ; ; gatewayIndex++ {
		streamContext, disconnect := context.WithCancel(ctx)
		// The timer starts with the first event, because only an event gives a cursor to resume from.
		var timer *time.Timer
		err := o.streamAlerts(streamContext, gateways, gatewayIndex, consumer, cursor, func(eventID string) {
			cursor = eventID
			if consumer.Roaming && timer == nil && o.getElapsed()+roamingOnlineTime < o.config.Duration {
				timer = time.AfterFunc(roamingOnlineTime, disconnect)
			}
		})
		failed := streamContext.Err() == nil
		disconnect()
		if failed || !SleepUntil(ctx, time.Now().Add(roamingOfflineTime)) {
			return err
		}
	}
}

func (o *Observer) streamAlerts(ctx context.Context, gateways *Gateways, gatewayIndex int,
	consumer *ConsumerObservation, cursor string,
	onEvent func(eventID string)) error {
	client, err := gateways.NewFailoverClient(gatewayIndex)
	if err != nil {
		return err
	}
	defer client.Close()
	options := apiclient.EventOptions{Types: []string{api.EventAlert}, LastEventID: cursor, OnConnect: func() {
		consumer.Connections = append(consumer.Connections, Connection{Time: o.getElapsed(), GatewayURL: client.GetURL()})
	}}
	stream := client.StreamEvents
	if o.config.HasRedundantConsumers && !consumer.Roaming {
		stream, options.OnConnect = client.StreamAlerts, nil // Without connections, no fault of a gateway exempts it.
	}
	return stream(ctx, options, func(event apiclient.Event) error {
		receivedAt := o.getElapsed()
		alert, err := apiclient.DecodeEvent[api.Alert](event)
		if err != nil {
			return err
		}
		o.addAlert(alert, false)
		id := unique.Make(alert.ID).Value() // shared by all consumers
		consumer.Deliveries = append(consumer.Deliveries, Delivery{AlertID: id, ReceivedAt: receivedAt, Stale: alert.Stale})
		onEvent(event.ID)
		return nil
	})
}

func (o *Observer) addAlert(alert api.Alert, stored bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.result.Alerts[alert.ID] = Alert{
		Camera: alert.Camera, CaptureTime: o.convertClusterTime(alert.CaptureTime), Stored: stored,
		RaisedAt:  o.convertClusterTime(alert.RaisedAt),
		SameAs:    slices.Concat(alert.SameAs, alert.PossiblySameAs),
		TimeError: time.Duration(alert.TimeErrorMillis) * time.Millisecond,
	}.merge(o.result.Alerts[alert.ID])
}
