package publisher

import (
	"context"

	"github.com/faircam/faircam/internal/eventlog"
)

// ExchangeStays calls eventlog.ExchangeStaysMethod on the event group.
func (p *Publisher) ExchangeStays(ctx context.Context, exchange eventlog.StayExchange) (eventlog.StayReports, error) {
	return p.client.ExchangeStays(ctx, exchange)
}
