package checker

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/api/apiclient"
)

// requestTimeout is short enough to leave a paused gateway well before a segment expires.
const requestTimeout = 4 * time.Second

// Gateways sends requests to the first gateway and leaves it for a while after any failure. Unlike
// apiclient.Client, it also leaves a gateway that answers but is partitioned from the cluster.
type Gateways struct {
	options apiclient.Options
	clients []*apiclient.Client
	// failedAt and succeededAt hold the Unix time in nanoseconds of each gateway's last failure and last success.
	failedAt, succeededAt []atomic.Int64
}

// NewGateways returns a client for options.URLs, in order of preference.
func NewGateways(options apiclient.Options) (*Gateways, error) {
	if _, err := apiclient.New(options); err != nil {
		return nil, err
	}
	g := &Gateways{
		options: options, failedAt: make([]atomic.Int64, len(options.URLs)), succeededAt: make([]atomic.Int64, len(options.URLs)),
	}
	for _, url := range g.options.URLs {
		options.URLs = []string{url}
		client, err := apiclient.New(options)
		if err != nil {
			return nil, err
		}
		g.clients = append(g.clients, client)
	}
	return g, nil
}

// ListURLs returns the gateways in order of preference.
func (g *Gateways) ListURLs() []string { return slices.Clone(g.options.URLs) }

// Close closes the idle connections.
func (g *Gateways) Close() {
	for _, client := range g.clients {
		client.Close()
	}
}

// SendRequest calls request once with the preferred gateway and notes a failure.
func (g *Gateways) SendRequest(request func(*apiclient.Client) error) error {
	return g.SendRequestFrom(0, request)
}

// SendRequestFrom is SendRequest with the order of preference rotated to start at firstIndex, modulo the gateway count.
func (g *Gateways) SendRequestFrom(firstIndex int, request func(*apiclient.Client) error) error {
	index := g.selectGateway(firstIndex)
	return g.recordResult(index, request(g.clients[index]))
}

// readVideoFrom is SendRequestFrom for a read of segments. A read that exceeds requestTimeout calls onOverdue and
// sends later requests to another gateway, but times out only once its gateway has completed no request for that long. The
// largest segments of a slow gateway would otherwise be fetched and discarded until they expire (journal/checker-cost.md).
func (g *Gateways) readVideoFrom(ctx context.Context, firstIndex int, onOverdue func(),
	read func(context.Context, *apiclient.Client) error) error {
	index := g.selectGateway(firstIndex)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer time.AfterFunc(requestTimeout, func() {
		g.failedAt[index].Store(time.Now().UnixNano())
		onOverdue()
		for ctx.Err() == nil {
			if deadline := time.Unix(0, g.succeededAt[index].Load()).Add(requestTimeout); time.Now().Before(deadline) {
				SleepUntil(ctx, deadline)
			} else {
				cancel(fmt.Errorf("the gateway completed no request in %v", requestTimeout))
			}
		}
	}).Stop()
	return g.recordResult(index, read(ctx, g.clients[index]))
}

func (g *Gateways) recordResult(index int, err error) error {
	if err != nil {
		g.failedAt[index].Store(time.Now().UnixNano())
	} else {
		g.succeededAt[index].Store(time.Now().UnixNano())
	}
	return err
}

// selectGateway returns the first gateway without a recent failure, or else the least recent to fail.
func (g *Gateways) selectGateway(firstIndex int) int {
	threshold, best := time.Now().Add(-requestTimeout).UnixNano(), 0
	for offset := range g.failedAt {
		index := (firstIndex + offset) % len(g.failedAt)
		if failedAt := g.failedAt[index].Load(); failedAt < threshold {
			return index
		} else if failedAt < g.failedAt[best].Load() {
			best = index
		}
	}
	return best
}

// NewFailoverClient returns a client with its own connections that starts at the gateway with the
// given index, modulo their number. The caller closes it.
func (g *Gateways) NewFailoverClient(index int) (*apiclient.Client, error) {
	options := g.options
	index %= len(options.URLs)
	options.URLs = slices.Concat(options.URLs[index:], options.URLs[:index])
	return apiclient.New(options)
}

// FetchReply is SendRequest for a request with a short reply, under requestTimeout.
func FetchReply[T any](ctx context.Context, g *Gateways,
	request func(context.Context, *apiclient.Client) (T, error)) (T, error) {
	return fetchReplyFrom(ctx, g, 0, request)
}

func fetchReplyFrom[T any](ctx context.Context, g *Gateways, firstIndex int,
	request func(context.Context, *apiclient.Client) (T, error)) (reply T, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	err = g.SendRequestFrom(firstIndex, func(client *apiclient.Client) error {
		reply, err = request(ctx, client)
		return err
	})
	return reply, err
}

// SleepUntil waits for deadline and reports whether ctx is still active.
func SleepUntil(ctx context.Context, deadline time.Time) bool {
	select {
	case <-ctx.Done():
	case <-time.After(time.Until(deadline)):
	}
	return ctx.Err() == nil
}
