package main

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
)

// arrivals has the first time at which each alert reached one observer. The zero value is ready to use.
type arrivals struct {
	mutex sync.Mutex
	times map[string]time.Time // by alert ID
}

func (a *arrivals) add(id string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.times == nil {
		a.times = map[string]time.Time{}
	}
	if _, found := a.times[id]; !found {
		a.times[id] = time.Now()
	}
}

func (a *arrivals) copyTimes() map[string]time.Time {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return maps.Clone(a.times)
}

// followFeed notes the alerts of client's feed until ctx ends.
func (a *arrivals) followFeed(ctx context.Context, client *apiclient.Client) {
	_ = client.StreamEvents(ctx, apiclient.EventOptions{Types: []string{api.EventAlert}}, func(event apiclient.Event) error {
		alert, err := apiclient.DecodeEvent[api.Alert](event)
		a.add(alert.ID)
		return err
	}) // The alerts that it then lacks are reported as missing.
}

// ServeHTTP receives a webhook.
func (a *arrivals) ServeHTTP(_ http.ResponseWriter, request *http.Request) {
	var message struct{ Data api.Alert }
	if json.NewDecoder(request.Body).Decode(&message) == nil {
		a.add(message.Data.ID)
	}
}

// describeDelays summarizes how much later than at source the alerts that it got in [start, end) reached target.
func describeDelays(source, target *arrivals, start, end time.Time) string {
	var delays []float64
	missingCount, targetTimes := 0, target.copyTimes()
	for id, sentAt := range source.copyTimes() {
		if receivedAt, found := targetTimes[id]; sentAt.Before(start) || !sentAt.Before(end) {
			continue
		} else if found {
			delays = append(delays, api.ConvertToMilliseconds(receivedAt.Sub(sentAt)))
		} else {
			missingCount++
		}
	}
	if len(delays) == 0 {
		return fmt.Sprintf("none; %d missing", missingCount)
	}
	slices.Sort(delays)
	return fmt.Sprintf("p50 %.1f, p90 %.1f, p99 %.1f, max %.1f ms of %d; %d missing", delays[len(delays)/2],
		delays[len(delays)*9/10], delays[len(delays)*99/100], delays[len(delays)-1], len(delays), missingCount)
}
