package checker

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/lab/scenario"
)

const cellPollInterval, cellPollTimeout = 500 * time.Millisecond, 2 * time.Second

// HubObservations is what a hub's API and its webhook showed during a run.
type HubObservations struct {
	// Feed has the consumers and the alerts, of which those in the list at the end are Stored.
	Feed *Observations
	// WebhookReceipts has the first receipt of each alert, by ID.
	WebhookReceipts map[string]time.Duration
	// CellStates has each cell's entries in GET /cells, in order and by name.
	CellStates map[string][]CellState
	// LinkDelay is the one-way delay of the cells' links.
	LinkDelay time.Duration
}

// CellState is a cell's entry in a list that was requested and received in Interval.
type CellState struct {
	_ struct{} `cbor:",toarray"`
	Interval
	State         string
	CompleteUntil time.Duration
}

// Webhook receives alerts. The zero value is ready to use.
type Webhook struct {
	mutex    sync.Mutex
	receipts map[string]time.Time // the first of each alert, by ID
}

// ServeHTTP implements http.Handler.
func (w *Webhook) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var message struct{ Data api.Alert }
	if err := json.NewDecoder(request.Body).Decode(&message); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	w.AddReceipt(message.Data.ID)
}

// AddReceipt notes that an alert has arrived now, unless it has before.
func (w *Webhook) AddReceipt(id string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.receipts == nil {
		w.receipts = map[string]time.Time{}
	}
	if _, found := w.receipts[id]; !found {
		w.receipts[id] = time.Now()
	}
}

// CopyReceipts returns the first receipt of each alert, by ID.
func (w *Webhook) CopyReceipts() map[string]time.Time {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return maps.Clone(w.receipts)
}

// ObserveHub runs the consumers of config, which has no cameras, and follows the named cells until the run is over.
func ObserveHub(ctx context.Context, config Config, cellNames []string, webhook *Webhook) (*HubObservations, error) {
	client, err := config.Gateways.NewFailoverClient(0)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	o := NewObserver(config)
	hub := &HubObservations{WebhookReceipts: map[string]time.Duration{}}
	var polls sync.WaitGroup
	polls.Go(func() { hub.CellStates = o.pollCellStates(ctx, client, cellNames) })
	hub.Feed, err = o.Run(ctx)
	if polls.Wait(); err != nil {
		return nil, err
	}
	for id, receivedAt := range webhook.CopyReceipts() {
		hub.WebhookReceipts[id] = receivedAt.Sub(config.Start)
	}
	alerts, err := client.ListAlerts(ctx, "", config.ClusterStart.Add(-scenario.BacklogSpan-time.Hour), time.Time{})
	if err != nil {
		return nil, fmt.Errorf("list the hub's alerts: %w", err)
	}
	for _, alert := range alerts {
		o.addAlert(alert, true)
	}
	return hub, nil
}

// pollCellStates stays with a gateway until it fails. It gives a cell that a list lacks an empty state.
func (o *Observer) pollCellStates(ctx context.Context, client *apiclient.Client, cellNames []string) map[string][]CellState {
	states := map[string][]CellState{}
	for next := time.Duration(0); next <= o.config.Duration && o.sleepUntil(ctx, next); next = o.getElapsed() + cellPollInterval {
		requestedAt := o.getElapsed()
		requestContext, cancel := context.WithTimeout(ctx, cellPollTimeout)
		gatewayURL := client.GetURL()
		cells, err := client.ListCells(requestContext)
		if cancel(); err != nil {
			if client.GetURL() == gatewayURL {
				client.UseNextGateway()
			}
			o.countRetry("list cells", err)
			continue
		}
		interval, listed := Interval{requestedAt, o.getElapsed()}, map[string]api.Cell{}
		for _, cell := range cells {
			listed[cell.Name] = cell
		}
		for _, name := range cellNames {
			state := CellState{Interval: interval, State: listed[name].State, CompleteUntil: -time.Hour}
			if completeUntil := listed[name].CompleteUntil; completeUntil != nil {
				state.CompleteUntil = o.convertClusterTime(*completeUntil)
			}
			states[name] = append(states[name], state)
		}
	}
	return states
}
