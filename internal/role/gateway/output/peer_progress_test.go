package output

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog/feed"
	"github.com/faircam/faircam/internal/testutil/eventlogtest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

func TestReturnedGatewaySkipsOnlyWhatItsPeerDelivered(t *testing.T) {
	t.Parallel()
	c := eventlogtest.NewCluster(t, 2)
	source, env := c.StartPublisher("capture-0"), nodetest.NewEnv(t, "gateway-0", cluster.RoleGateway).GetEventEnvironment()
	service := &Service{options: Options{Environment: env, Feed: feed.New(env, c)}, peerProgress: map[string]progress{}}
	defer service.options.Feed.Close()
	subscription, err := service.options.Feed.Subscribe(feed.Filter{Types: []cluster.EventType{cluster.EventGap}}, "")
	require.NoError(t, err)
	var deliveries []feed.Delivery
	var peerCursor string
	for index, id := range []string{"delivered", "new"} {
		peerCursor = subscription.GetCursor()
		source.Publish(cluster.Event{Type: cluster.EventGap, ID: id})
		c.WaitUntil(func() bool {
			deliveries, _ = subscription.Drain(deliveries)
			return len(deliveries) > index && service.options.Feed.HasPassed(subscription.GetCursor(), deliveries[index])
		})
	}
	for _, test := range []struct {
		specVersion    int64
		mayHaveRetries bool
		expected       []string
	}{{1, false, []string{"new"}}, {2, false, []string{"delivered", "new"}}, {1, true, []string{"delivered", "new"}}} {
		service.mergePeerProgress(map[string]progress{
			"": {SpecVersion: new(int64(1)), Cursor: peerCursor, UpdatedAt: env.Clock.Now(), MayHaveRetries: test.mayHaveRetries},
		})
		var sentIDs []string
		w := &worker{definition: definition{SpecVersion: test.specVersion}, service: service}
		w.ctx, w.cancel = context.WithCancel(t.Context())
		w.cancel() // It then publishes no progress.
		w.dispatcher = newDispatcher(t.Context(), func(_ context.Context, event *cluster.Event) error {
			sentIDs = append(sentIDs, event.ID)
			return nil
		}, nil)
		for _, delivery := range deliveries {
			w.queueDelivery(delivery)
		}
		w.dispatcher.wait()
		require.Equal(t, test.expected, sentIDs)
	}
}
