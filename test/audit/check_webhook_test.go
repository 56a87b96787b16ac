//go:build linux

package audit

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"time"

	"github.com/stretchr/testify/require"
)

// startWebhookReceiver adds an output that sends alerts to a server in this process.
func (a *audit) startWebhookReceiver() {
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var message struct{ Data alert }
		if json.NewDecoder(request.Body).Decode(&message) == nil { // A killed gateway can truncate a request.
			appendLocked(&a.history, &a.webhookAlerts, message.Data)
		}
	}))
	a.t.Cleanup(receiver.Close)
	require.NoError(a.t, a.gateways[0].sendRequest("PUT", "outputs/audit", object{"url": receiver.URL}).
		decodeJSON(&object{}))
}

// checkWebhookDeliveries requires the receiver to get each stored alert, or one with a matching onset.
func (a *audit) checkWebhookDeliveries() {
	stored, err := listItems[alert](a.gateways[0], "alerts?"+a.window.getQuery())
	if err != nil {
		a.addFinding("alerts-unreadable", time.Now(), "%v", err)
	}
	a.addCount("webhook_alerts", len(stored))
	if err := waitUntil(problemLimit, func() error {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		stored = slices.DeleteFunc(stored, func(kept alert) bool {
			matchingIDs := kept.SameAs
			if kept.CaptureTime.Before(a.upgradeEnd) {
				matchingIDs = kept.listLinkedIDs() // A gateway of the release sends only one of the linked alerts.
			}
			return slices.ContainsFunc(a.webhookAlerts, func(received alert) bool {
				return received.ID == kept.ID || slices.Contains(matchingIDs, received.ID)
			})
		})
		if len(stored) > 0 {
			return fmt.Errorf("the receiver lacks %d alerts, such as %s of %s", len(stored), stored[0], stored[0].Camera)
		}
		return nil
	}); err != nil {
		a.addFinding("webhook-not-delivered", stored[0].CaptureTime, "%v", err)
	}
}
