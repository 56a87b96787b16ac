package publisher

import (
	"context"

	"github.com/faircam/faircam/internal/eventlog"
)

// ExchangeStays calls eventlog.ExchangeStaysMethod on the record nodes that hold the reports of the cameras.
func (p *Publisher) ExchangeStays(ctx context.Context, exchange eventlog.StayExchange) (eventlog.StayReports, error) {
	return p.client.ExchangeStays(ctx, exchange, p.env.Clock.Now())
}
