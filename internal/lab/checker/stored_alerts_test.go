package checker

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/memorynet"
)

// The gateway has an alert in each second of a run of 200 s, and keeps it for 80 s.
func TestAlertIsStoredIfAGatewayListsItWithinAMinute(t *testing.T) {
	const duration, retention = 200 * time.Second, 80 * time.Second
	for name, test := range map[string]struct {
		storageDelay time.Duration
		outage       Interval
		isStored     bool
	}{
		"at once":                 {0, Interval{}, true},
		"after 54 s":              {54 * time.Second, Interval{}, true},
		"after 61 s":              {61 * time.Second, Interval{}, false},
		"after an outage of 70 s": {0, Interval{100 * time.Second, 170 * time.Second}, true},
	} {
		clocktest.Run(t, func(t *testing.T) {
			start, listener := time.Now(), memorynet.Listen()
			server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				from, _ := time.Parse(time.RFC3339, request.URL.Query().Get("start"))
				until, _ := time.Parse(time.RFC3339, request.URL.Query().Get("end"))
				if test.outage.Contains(time.Since(start)) {
					writer.WriteHeader(http.StatusServiceUnavailable)
				}
				var page api.Page[api.Alert]
				for at := start; at.Sub(start) < duration; at = at.Add(time.Second) {
					if age := time.Since(at); !at.Before(from) && at.Before(until) && age >= test.storageDelay && age < retention {
						page.Items = append(page.Items, api.Alert{ID: fmt.Sprint(at.Sub(start)), CaptureTime: at})
					}
				}
				_ = json.NewEncoder(writer).Encode(page)
			})}
			go func() { _ = server.Serve(listener) }()
			defer server.Close()
			gateways, err := NewGateways(apiclient.Options{
				URLs: []string{"http://" + listener.Addr().String()}, DialContext: memorynet.DialContext,
			})
			require.NoError(t, err)
			defer gateways.Close()
			observer := NewObserver(Config{
				Gateways: gateways, Start: start, ClusterStart: start, Duration: duration, Retention: retention,
				Logger: slog.New(slog.DiscardHandler),
			})
			observer.listStoredAlerts(t.Context())
			for at := time.Duration(0); at < duration && at+test.storageDelay < duration; at += time.Second {
				assert.Equal(t, test.isStored, observer.result.Alerts[fmt.Sprint(at)].Stored, "%s: the alert at %v", name, at)
			}
		})
	}
}
