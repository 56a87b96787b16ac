package cell

import (
	"context"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/eventlog/feed"
	"github.com/faircam/faircam/internal/role/gateway/federation"
)

// batchWriteTimeout is long, because a hub that shares its backlog rate among many cells reads each one slowly.
const batchWriteTimeout = 10 * time.Minute

func (s *Service) subscribe(follow federation.FollowRequest) (*feed.Subscription, error) {
	// In an unordered replay, the cursor does not pass the newer events until the older ones have been sent.
	filter := feed.Filter{
		Types: []cluster.EventType{cluster.EventAlert, cluster.EventAlertUpdate, cluster.EventGap}, IsOrdered: !follow.IsLive,
	}
	if follow.IsLive {
		filter.Types, follow.Since = append(filter.Types, cluster.EventHealth), s.env.Clock.Now().Add(-api.StaleAge)
	} else {
		filter.Types = append(filter.Types, cluster.EventCellAudit)
	}
	cursor, isOwn := strings.CutPrefix(follow.Cursor, s.cursorPrefix)
	if follow.Cursor == "" {
		cursor = feed.MakeCursor(follow.Since)
	} else if !isOwn {
		return nil, api.NewProblem(http.StatusUnprocessableEntity,
			"cursor %.64q is not from cell %q: run `faircam cell resync %[2]s` at the hub", follow.Cursor, s.name)
	}
	return s.options.Feed.Subscribe(filter, cursor)
}

// serveEvents ends its stream when the feed ends the subscription. The hub then resumes on another gateway.
func (s *Service) serveEvents(writer http.ResponseWriter, request *http.Request) error {
	follow, err := readRequest[federation.FollowRequest](writer, request, maxRequestSize)
	if err != nil {
		return err
	}
	subscription, err := s.subscribe(follow)
	if err != nil {
		return err
	}
	defer subscription.Close()
	interval, controller := federation.DurableHeartbeatInterval, http.NewResponseController(writer)
	if follow.IsLive {
		interval = federation.LiveHeartbeatInterval
	}
	for ctx := request.Context(); ctx.Err() == nil; {
		batch, err := s.takeBatch(subscription)
		if err == nil {
			_ = controller.SetWriteDeadline(time.Now().Add(batchWriteTimeout)) // It fails only on a closed connection.
			_, err = writer.Write(federation.EncodeMessage(batch))
		}
		if err != nil || controller.Flush() != nil {
			break
		}
		select {
		case <-subscription.Ready():
		case <-time.After(interval):
		case <-ctx.Done():
		}
	}
	return nil
}

// takeBatch omits what came from the hub, and the health events of the cluster, whose problems are in the summary.
func (s *Service) takeBatch(subscription *feed.Subscription) (federation.Batch, error) {
	batch := federation.Batch{Time: s.env.Clock.Now(), SummaryVersion: s.buildSummary().Version}
	deliveries, err := subscription.Drain(nil)
	for _, delivery := range deliveries {
		if event := *delivery.Event; event.Import == nil && (event.Type != cluster.EventHealth || event.Origin != nil) {
			event.Origin = new(s.options.GetOrigin(&event))
			batch.Events = append(batch.Events, event)
		}
	}
	batch.Cursor = s.cursorPrefix + subscription.GetCursor()
	batch.IsComplete = subscription.IsComplete() && subscription.IsDrained()
	return batch, err
}

func (s *Service) storeUpdates(writer http.ResponseWriter, request *http.Request) error {
	batch, err := readRequest[federation.Batch](writer, request, federation.MaxMessageSize)
	if err != nil {
		return err
	}
	for index, received := range batch.Events {
		if received.Type != cluster.EventAlertUpdate {
			return api.NewProblem(http.StatusUnprocessableEntity, "a hub sends only alert updates, and not %.32q", received.Type)
		}
		// An update has the time of its alert, which is on this cell's clock.
		if batch.Events[index], err = federation.ImportEvent(received, s.name, 0); err != nil {
			return api.NewProblem(http.StatusUnprocessableEntity, "%v", err)
		}
	}
	ctx, cancel := context.WithTimeout(request.Context(), eventlog.WriteTimeout)
	defer cancel()
	var writes errgroup.Group
	for _, event := range batch.Events {
		writes.Go(func() error { return s.options.Publisher.Store(ctx, event) })
	}
	return writes.Wait()
}
