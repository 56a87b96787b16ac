package gateway

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
)

func TestRetriedCreationOfAnOutputReturnsTheStoredSecret(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	putOutput := func(gateway *testGateway, callID string) (result api.Output) {
		response := gateway.send(getAdminToken(), http.MethodPut, "/outputs/dispatch",
			`{"url":"http://127.0.0.1:1/"}`, http.Header{api.CallIDHeader: {callID}})
		require.Equal(t, http.StatusOK, response.status, "%s", response.body)
		require.NoError(t, json.Unmarshal([]byte(response.body), &result))
		return result
	}
	first, second := putOutput(f.testGateway, "a"), f.startGateway(t, "gateway-1")
	require.NotEmpty(t, first.Secret)
	require.Equal(t, first.Secret, putOutput(second, "a").Secret)
	require.Empty(t, putOutput(second, "b").Secret, "another call does not show it")
}

func TestEventThatIsRefusedTwiceIsListedAndRetriedOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.putCamera("a", "")
	f.putCamera("b", "")
	var isAccepting atomic.Bool
	var rejectedCount, acceptedCount atomic.Int32
	receiver := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch body, _ := io.ReadAll(request.Body); {
		case strings.Contains(string(body), `"camera":"b"`): // This holds back the cursor.
			writer.Header().Set("Retry-After", "600")
			writer.WriteHeader(http.StatusServiceUnavailable)
		case isAccepting.Load():
			acceptedCount.Add(1)
		default:
			rejectedCount.Add(1)
			writer.Header().Set("Retry-After", "1")
			writer.WriteHeader(http.StatusBadRequest)
		}
	}))
	defer receiver.Close()
	putOutput := func(path string) {
		response := f.send(getAdminToken(), http.MethodPut, "/outputs/dispatch",
			`{"types":["alert"],"url":"`+receiver.URL+path+`"}`)
		require.Equal(t, http.StatusOK, response.status, response.body)
	}
	getOutput := func() api.Output { return listPages[api.Output](t, f.client, "/outputs", "")[0] }
	waitForRefusals := func(attemptCount int32) {
		waitUntil(t, "only the message of camera b is pending", func() bool {
			return rejectedCount.Load() >= attemptCount && getOutput().PendingCount == 1
		})
	}
	putOutput("/first")
	f.storeAlert("b", f.getTime())
	f.storeAlert("a", f.getTime())
	waitForRefusals(3)
	putOutput("/retry") // A new worker starts at the cursor.
	waitForRefusals(6)
	refusals, err := f.client.ListOutputRefusals(t.Context(), "dispatch")
	require.NoError(t, err)
	require.Len(t, refusals, 1)
	stored, err := f.server.eventReader.listAllEvents(t.Context(),
		eventlog.ListOptions{Type: cluster.EventRefusal, Interval: clock.Interval{End: clock.MaxTime}})
	require.NoError(t, err)
	stored[0].ID, stored[0].Time = "from another gateway", stored[0].Time+1
	require.NoError(t, f.server.publisher.Store(t.Context(), stored[0]))
	var page api.Page[api.OutputRefusal]
	require.NoError(t, json.Unmarshal([]byte(f.get("/outputs/dispatch/refusals?limit=1").body), &page))
	require.Len(t, page.Items, 1)
	require.NotEmpty(t, page.NextCursor)
	require.NoError(t, json.Unmarshal([]byte(f.get("/outputs/dispatch/refusals?limit=1&cursor="+page.NextCursor).body), &page))
	require.Empty(t, page.Items, "the second refusal is on the next page")
	waitUntil(t, "one refusal is counted", func() bool { return getOutput().RefusedCount == 1 })
	isAccepting.Store(true)
	require.NoError(t, f.client.RetryOutputRefusals(t.Context(), "dispatch"))
	waitUntil(t, "the refusal is retried", func() bool {
		output := getOutput()
		return output.RefusedCount == 0 && output.PendingCount == 1 && acceptedCount.Load() >= 2
	})
	require.EqualValues(t, 2, acceptedCount.Load(), "one is from the cursor, and one from the refusal")
}
