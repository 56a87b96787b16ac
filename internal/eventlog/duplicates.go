package eventlog

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/cluster"
)

// maxIndexedAlerts is the number of each camera's latest alerts that a new one is compared with.
const maxIndexedAlerts = 8

// maxConcurrentLookups applies to one list's replacements. Each lookup waits stragglerTimeout for a silent node.
const maxConcurrentLookups = 16

// alertIndex has a feed's latest delivered alerts by camera.
type alertIndex map[string][]*record

// findOrAdd returns the ID of a delivered alert for the same intrusion from another node. If there
// is none, it adds candidate and returns "".
func (index alertIndex) findOrAdd(candidate *record) string {
	if candidate.Event.Alert == nil || candidate.CoversFrom == 0 {
		return ""
	}
	alerts := index[candidate.Event.Camera]
	for _, delivered := range alerts {
		if delivered.Source != candidate.Source && delivered.Event.Alert.Zone == candidate.Event.Alert.Zone &&
			delivered.Event.Time > candidate.CoversFrom && candidate.Event.Time > delivered.CoversFrom {
			return delivered.Event.ID
		}
	}
	index[candidate.Event.Camera] = append(alerts[max(len(alerts)+1-maxIndexedAlerts, 0):], candidate)
	return ""
}

// appendReplacements adds every copy of the alerts that supersede those in responses. A state index lacks
// the ones that an operator has updated.
func (q *Query) appendReplacements(ctx context.Context, nodes []cluster.Node, responses []readResponse) ([]readResponse, error) {
	ids := map[string]struct{}{}
	for _, response := range responses {
		for index := range response.Records {
			if id := response.Records[index].SupersededBy; id != "" {
				ids[id] = struct{}{}
			}
		}
	}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLookups)
	for id := range ids {
		group.Go(func() error {
			copies, err := gatherResponses(ctx, q.client, nodes, getMethod, getRequest{Type: cluster.EventAlert, ID: id})
			mutex.Lock()
			defer mutex.Unlock()
			responses = append(responses, copies...)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return responses, nil
}

// findSupersededAlerts returns the IDs to omit from a list: those whose replacement is in it. When
// two gateways chose differently, each alert supersedes the other, and both stay.
func findSupersededAlerts(responses []readResponse) map[string]bool {
	replacements := map[string]string{} // has every listed ID
	for _, response := range responses {
		for index := range response.Records {
			listed := &response.Records[index]
			replacements[listed.Event.ID] = max(replacements[listed.Event.ID], listed.SupersededBy)
		}
	}
	hidden := map[string]bool{}
	for id, replacement := range replacements {
		if next, isListed := replacements[replacement]; replacement != "" && isListed && next == "" {
			hidden[id] = true
		}
	}
	return hidden
}
