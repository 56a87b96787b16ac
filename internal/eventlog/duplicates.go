package eventlog

import (
	"context"
	"slices"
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

// findReplacement returns the ID of a delivered alert for the same intrusion from another node, or "".
func (index alertIndex) findReplacement(candidate *record) string {
	for _, delivered := range index[candidate.Event.Camera] {
		if candidate.isMergeable() && delivered.Source != candidate.Source &&
			delivered.Event.Alert.Zone == candidate.Event.Alert.Zone &&
			delivered.Event.Time > candidate.CoversFrom && candidate.Event.Time > delivered.CoversFrom {
			return delivered.Event.ID
		}
	}
	return ""
}

// findOrAdd is findReplacement, but adds a candidate that has none.
func (index alertIndex) findOrAdd(candidate *record) string {
	replacement := index.findReplacement(candidate)
	if alerts := index[candidate.Event.Camera]; replacement == "" && candidate.isMergeable() {
		index[candidate.Event.Camera] = append(alerts[max(len(alerts)+1-maxIndexedAlerts, 0):], candidate)
	}
	return replacement
}

func (r *record) isMergeable() bool { return r.Event.Alert != nil && r.CoversFrom != 0 }

// markSupersededAlerts marks the alerts in responses that this feed has withheld or will withhold. A
// publisher stores its copy before any gateway can store that mark. An alert from before the feed's
// start may have been delivered.
func (f *Feed) markSupersededAlerts(responses []readResponse) {
	for _, response := range responses {
		f.mutex.Lock()
		for index := range response.Records {
			listed := &response.Records[index]
			replacement := f.deliveredAlerts.findReplacement(listed)
			isListed := func(delivered *record) bool { return delivered.Event.ID == listed.Event.ID }
			if replacement != "" && listed.Position >= f.startTime &&
				!slices.ContainsFunc(f.deliveredAlerts[listed.Event.Camera], isListed) {
				listed.SupersededBy = replacement
			}
		}
		f.mutex.Unlock()
	}
}

// appendReplacements adds every copy of the alerts that supersede those in responses. One can be outside
// the page or the interval, and a state index lacks the ones that an operator has updated.
func (q *Query) appendReplacements(ctx context.Context, nodes []cluster.Node, responses []readResponse) ([]readResponse,
	error) {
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
