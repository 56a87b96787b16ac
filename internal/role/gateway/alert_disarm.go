package gateway

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog/feed"
	"github.com/faircam/faircam/internal/role/gateway/output"
)

// disarmUser is the user of the updates that resolveSilencedAlerts makes.
const disarmUser = "faircam"

// resolveSilencedAlerts resolves each alert that a cut-off former owner has raised in a disarmed zone. The current owner
// alerts at the arming for anyone who is still there. Its own alert stays open, since it would raise no other.
func (s *alertService) resolveSilencedAlerts(ctx context.Context, outputs *output.Service) {
	for cursor := ""; ctx.Err() == nil; {
		subscription, err := s.feed.Subscribe(feed.Filter{Types: []cluster.EventType{cluster.EventAlert}}, cursor)
		if err != nil {
			return // The feed is closed.
		}
		for err == nil {
			var deliveries []feed.Delivery
			select {
			case <-subscription.Ready():
				deliveries, err = subscription.Drain(nil)
			case <-ctx.Done():
				err = ctx.Err()
			}
			for _, delivery := range deliveries {
				s.resolveIfSilenced(ctx, outputs, delivery.Event)
				cursor = cmp.Or(delivery.Cursor, cursor)
			}
		}
		subscription.Close()
	}
}

// resolveIfSilenced publishes an update whose ID is the same on every gateway.
func (s *alertService) resolveIfSilenced(ctx context.Context, outputs *output.Service, alert *cluster.Event) {
	if !outputs.IsSilenced(ctx, alert) {
		return
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%q disarmed", alert.ID))
	event, err := makeUpdateEvent(alert, s.directory.getEventSite(alert), api.AlertUpdate{
		ID: fmt.Sprintf("%x", digest[:16]), AlertID: alert.ID, Camera: alert.Camera, State: api.AlertResolved, User: disarmUser,
		Note: fmt.Sprintf("%s raised this alert without knowing that its zone was disarmed.", alert.Alert.Node),
		Time: s.env.Clock.Now().Std(),
	})
	if err == nil {
		s.publisher.Publish(event)
	}
}
