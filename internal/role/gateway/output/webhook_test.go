package output

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
)

func TestWebhookRetryAvoidsDeadIdleConnections(t *testing.T) {
	t.Parallel()
	const connectionCount = 6
	var deadAddresses sync.Map
	var arrivals, attempts sync.WaitGroup
	arrivals.Add(connectionCount)
	firstAttempt, endFirstAttempt := context.WithCancel(t.Context())
	defer endFirstAttempt()
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		if _, isDead := deadAddresses.LoadOrStore(request.RemoteAddr, true); isDead {
			endFirstAttempt()
			<-request.Context().Done()
		} else if request.Header.Get("Webhook-Id") == "initial" {
			arrivals.Done()
			arrivals.Wait()
		}
	}))
	defer receiver.Close()
	webhook := newWebhookSender(api.OutputSpec{URL: receiver.URL})
	defer webhook.close()
	for range connectionCount {
		attempts.Go(func() { assert.NoError(t, webhook.sendMessage(t.Context(), message{id: "initial"})) })
	}
	attempts.Wait()

	require.Error(t, webhook.sendMessage(firstAttempt, message{id: "alert"}))
	retry, cancel := context.WithTimeout(t.Context(), attemptTimeout)
	defer cancel()
	require.NoError(t, webhook.sendMessage(retry, message{id: "alert"}))
}
