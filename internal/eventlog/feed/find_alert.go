package feed

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

// findAlertMethod asks another gateway's Feed for the alert with an ID.
const findAlertMethod rpc.Method[string, alertSearch] = "eventlog.v1/FindAlert"

// alertSearch is what one gateway knows about an alert ID.
type alertSearch struct {
	Alert *cluster.Event `cbor:"Alert,omitempty"`
	// StartTime is that of the feed, which has forgotten what the gateway received earlier.
	StartTime clock.Time `cbor:"StartTime"`
	// FinalSources have stopped with every event stored.
	FinalSources []string `cbor:"FinalSources,omitempty"`
}

// FindAlert returns a recently delivered alert, which need not be stored yet. Without one, silentSource names a capture
// node that may have delivered it through another gateway, if there is such a node.
func (f *Feed) FindAlert(ctx context.Context, id string) (alert *cluster.Event, silentSource string) {
	own, _ := f.handleFindAlert(ctx, id)
	silentNodes, gateways := f.planAlertSearch()
	if own.Alert != nil || len(silentNodes) == 0 {
		return own.Alert, ""
	}
	var finalSources []string
	var latestStart clock.Time
	for _, search := range append(f.searchGateways(ctx, gateways, id), own) {
		if search.Alert != nil {
			return search.Alert, ""
		}
		finalSources, latestStart = append(finalSources, search.FinalSources...), max(latestStart, search.StartTime)
	}
	for _, node := range silentNodes {
		// An admin has taken it out of service, it had stored everything, or every gateway remembers what it has sent.
		isAccountedFor := node.State != cluster.NodeActive || slices.Contains(finalSources, node.Name) ||
			latestStart < node.DownSince
		if node.DownSince == 0 || !isAccountedFor {
			silentSource = max(silentSource, node.Name)
		}
	}
	return nil, silentSource
}

func (f *Feed) planAlertSearch() (silentCaptureNodes, otherGateways []cluster.Node) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for name, source := range f.sources {
		switch {
		case !source.listed || name == f.env.Name:
		case source.node.Role == cluster.RoleGateway:
			otherGateways = append(otherGateways, source.node)
		case source.isSilent(time.Now()):
			silentCaptureNodes = append(silentCaptureNodes, source.node)
		}
	}
	return silentCaptureNodes, otherGateways
}

// searchGateways returns one result for each gateway. That of a gateway without an answer remembers nothing.
func (f *Feed) searchGateways(ctx context.Context, gateways []cluster.Node, id string) []alertSearch {
	ctx, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	searches := make([]alertSearch, len(gateways))
	var calls sync.WaitGroup
	for index, gateway := range gateways {
		calls.Go(func() {
			var err error
			if searches[index], err = findAlertMethod.Call(ctx, f.env.Client, gateway.Address, id); err != nil {
				searches[index] = alertSearch{StartTime: clock.MaxTime}
			}
		})
	}
	calls.Wait()
	return searches
}

func (f *Feed) handleFindAlert(_ context.Context, id string) (alertSearch, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	search := alertSearch{StartTime: f.startTime}
	for _, recent := range slices.Backward(f.recent) {
		if event := &recent.record.Event; event.Alert != nil && event.ID == id {
			return alertSearch{Alert: event}, nil
		}
	}
	for name, source := range f.sources {
		if source.isFinal {
			search.FinalSources = append(search.FinalSources, name)
		}
	}
	return search, nil
}
