package apiclient

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/testutil/clocktest"
)

// postThroughGateways sends two POSTs to in-memory gateways, of which the first answers OPTIONS after firstProbeDelay and
// other requests after firstReplyDelay. It returns the requests that arrived and the duration of both calls.
func postThroughGateways(t *testing.T, firstProbeDelay, firstReplyDelay time.Duration) (requests []string,
	duration time.Duration) {
	clocktest.Run(t, func(t *testing.T) {
		arrivals := make(chan string, 10)
		serveSocket := func(socket net.Conn) {
			defer socket.Close()
			for reader := bufio.NewReader(socket); ; {
				request, err := http.ReadRequest(reader)
				if err != nil {
					return
				}
				arrivals <- request.Method + " " + request.Host
				if request.Host == "first" && request.Method == http.MethodOptions {
					time.Sleep(firstProbeDelay)
				} else if request.Host == "first" {
					time.Sleep(firstReplyDelay)
				}
				_, _ = io.WriteString(socket, "HTTP/1.1 204 No Content\r\n\r\n")
			}
		}
		client, err := New(Options{
			URLs: []string{"http://first", "http://second"},
			DialContext: func(context.Context, string, string) (net.Conn, error) {
				local, remote := net.Pipe()
				go serveSocket(remote)
				return local, nil
			},
		})
		require.NoError(t, err)
		defer time.Sleep(time.Hour) // lets a paused gateway end
		defer client.Close()
		start := time.Now()
		for range 2 {
			require.NoError(t, client.Call(t.Context(), http.MethodPost, "/probe", nil, nil, nil))
		}
		for duration = time.Since(start); len(arrivals) > 0; {
			requests = append(requests, <-arrivals)
		}
	})
	return requests, duration
}

func TestPausedGatewayWithoutTLSGetsNoChange(t *testing.T) {
	requests, duration := postThroughGateways(t, time.Hour/2, time.Hour/2)
	require.Equal(t, dialTimeout, duration)
	require.NotContains(t, requests, "POST first")
}

func TestSlowCallKeepsItsGatewayWhichIsProbedOnce(t *testing.T) {
	requests, _ := postThroughGateways(t, 0, defaultResponseTimeout-time.Second)
	require.Equal(t, []string{"OPTIONS first", "POST first", "POST first"}, requests)
}

func TestStreamPassesTwoPausedGatewaysWithinASecond(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		client, err := New(Options{
			URLs: []string{"http://paused-0", "http://paused-1", "http://working"},
			DialContext: func(_ context.Context, _, address string) (net.Conn, error) {
				local, remote := net.Pipe()
				go func() {
					if _, err := http.ReadRequest(bufio.NewReader(remote)); err == nil && address == "working:80" {
						_, _ = io.WriteString(remote, "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\nevent: alert\ndata: {}\n\n")
					}
					_, _ = io.Copy(io.Discard, remote)
				}()
				return local, nil
			},
		})
		require.NoError(t, err)
		defer client.Close()
		start := time.Now()
		require.ErrorIs(t, client.StreamEvents(t.Context(), EventOptions{}, func(Event) error { return io.EOF }), io.EOF)
		require.Less(t, time.Since(start), time.Second)
	})
}
