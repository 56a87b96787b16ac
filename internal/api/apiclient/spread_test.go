package apiclient

import (
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
)

func TestKeysSpreadClientsAndTheirFailovers(t *testing.T) {
	urls := []string{"http://a.invalid", "http://b.invalid", "http://c.invalid"}
	counts := map[[2]string]int{}
	for index := range 600 {
		client, err := New(Options{URLs: urls, SpreadKey: fmt.Sprint("console-", index)})
		require.NoError(t, err)
		first := client.GetURL()
		client.UseNextGateway()
		counts[[2]string{first, client.GetURL()}]++
	}
	require.Len(t, counts, 6)
	for _, count := range counts {
		require.InDelta(t, 100, count, 30)
	}
}

// The first gateway sends nothing until the second has delivered, and then repeats that alert.
func TestEachAlertComesOnceFromTheFasterGateway(t *testing.T) {
	handled := map[string]chan struct{}{"1": make(chan struct{}), "2": make(chan struct{})}
	serveAlerts := func(awaitedID string, ids ...string) http.HandlerFunc {
		return func(writer http.ResponseWriter, request *http.Request) {
			if awaitedID != "" {
				select {
				case <-handled[awaitedID]:
				case <-request.Context().Done():
				}
			}
			for _, id := range ids {
				fmt.Fprintf(writer, "event: alert\ndata: {\"id\": %q}\n\n", id)
			}
			_ = http.NewResponseController(writer).Flush()
			<-request.Context().Done()
		}
	}
	client := startServers(t, serveAlerts("1", "1", "2"), serveAlerts("", "1"))
	var received []string
	errDone := errors.New("done")
	err := client.StreamAlerts(t.Context(), EventOptions{}, func(event Event) error {
		alert, _ := DecodeEvent[api.Alert](event)
		close(handled[alert.ID])
		if received = append(received, alert.ID); alert.ID == "2" {
			return errDone
		}
		return nil
	})
	require.ErrorIs(t, err, errDone)
	require.Equal(t, []string{"1", "2"}, received)
}
