package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/role/gateway/escalation"
)

// markEscalations sets the EscalatedAt of alerts. options selects their cameras and times.
func (s *alertService) markEscalations(ctx context.Context, options eventlog.ListOptions, alerts []api.Alert) error {
	if len(s.control.ListDocuments(escalation.LimitKind)) == 0 {
		return nil
	}
	options.Type = cluster.EventEscalation
	events, err := s.eventReader.listAllEvents(ctx, options)
	timesByAlert := map[string]*time.Time{}
	for index := range events {
		var stored api.Escalation
		if json.Unmarshal(events[index].Data, &stored) == nil {
			timesByAlert[stored.AlertID] = &stored.Time
		}
	}
	for index := range alerts {
		for _, id := range append([]string{alerts[index].ID}, alerts[index].SameAs...) {
			alerts[index].EscalatedAt = cmp.Or(alerts[index].EscalatedAt, timesByAlert[id])
		}
	}
	return err
}
