package apiclient

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/api"
)

// rememberedAlertCount is how many alerts one of StreamAlerts' two streams may lag before it repeats them.
const rememberedAlertCount = 1 << 16

// StreamAlerts is StreamEvents for alerts, from two gateways at once if the client has as many. It passes on the first
// copy of each alert, so a gateway that is saturated or stops delays none. Each stream fails over within its own half
// of the gateways. It ignores options.Types, and calls OnConnect and OnDisconnect only while the other stream is down.
// No two calls of those or of handle overlap.
func (c *Client) StreamAlerts(ctx context.Context, options EventOptions, handle func(Event) error) error {
	var mutex sync.Mutex
	handled, _ := simplelru.NewLRU[string, struct{}](rememberedAlertCount, nil) // fails only for a size below 1
	var handleError error
	handleFirstCopy := func(event Event) error {
		alert, err := DecodeEvent[struct{ ID string }](event)
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil && handleError == nil && !handled.Contains(alert.ID) {
			handled.Add(alert.ID, struct{}{})
			handleError = handle(event)
		}
		return cmp.Or(err, handleError)
	}
	connected := map[*Client]bool{}
	streams, ctx := errgroup.WithContext(ctx)
	for _, half := range c.splitGateways() {
		own := options
		own.Types = []string{api.EventAlert}
		own.OnConnect = func() {
			mutex.Lock()
			defer mutex.Unlock()
			if connected[half] = true; len(connected) == 1 && options.OnConnect != nil {
				c.gatewayIndex.Store(int64(slices.Index(c.urls, half.GetURL())))
				options.OnConnect()
			}
		}
		own.OnDisconnect = func(err error) {
			mutex.Lock()
			defer mutex.Unlock()
			if delete(connected, half); len(connected) == 0 && options.OnDisconnect != nil {
				options.OnDisconnect(err)
			}
		}
		streams.Go(func() error { return half.StreamEvents(ctx, own, handleFirstCopy) })
	}
	return streams.Wait()
}

// splitGateways deals the gateways, from the one in use, to at most two clients that share this one's connections.
func (c *Client) splitGateways() []*Client {
	halves, first := make([]*Client, min(len(c.urls), 2)), int(c.gatewayIndex.Load())
	for index := range halves {
		half := &Client{token: c.token, transport: c.transport, gatewayIndex: &atomic.Int64{}}
		for offset := index; offset < len(c.urls); offset += len(halves) {
			half.urls = append(half.urls, c.urls[(first+offset)%len(c.urls)])
		}
		half.hasReplied, halves[index] = make([]atomic.Bool, len(half.urls)), half
	}
	return halves
}
