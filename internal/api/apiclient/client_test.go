package apiclient

import (
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
)

func startServers(t *testing.T, handlers ...http.HandlerFunc) *Client {
	options := Options{Token: "secret"}
	for _, handler := range handlers {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		options.URLs = append(options.URLs, server.URL+"/")
	}
	client, err := New(options)
	require.NoError(t, err)
	return client
}

func abortConnection(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func TestListFollowsCursorsAndChangesGateway(t *testing.T) {
	client := startServers(t, abortConnection, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Get("cursor") == "" {
			fmt.Fprintf(writer, `{"items":[%q],"next_cursor":"2"}`, request.Header.Get("Authorization"))
		} else {
			fmt.Fprintf(writer, `{"items":[%q]}`, request.URL.Path)
		}
	})
	items, err := ListAll[string](t.Context(), client, "/things", nil)
	require.NoError(t, err)
	require.Equal(t, []string{"Bearer secret", "/api/v1/things"}, items)
}

func TestPostThatMayHaveArrivedIsNotRepeated(t *testing.T) {
	client := startServers(t, abortConnection, func(http.ResponseWriter, *http.Request) { t.Error("POST was repeated") })
	require.Error(t, client.DrainNode(t.Context(), "capture-0"))
}

func TestStreamResumesAfterTheLastCompleteEventOfASilentGateway(t *testing.T) {
	client := startServers(t, func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprint(writer, "id: 1\nevent: alert\ndata: first\n\nid: 2\nevent: alert\ndata: trunc")
		http.NewResponseController(writer).Flush()
		<-request.Context().Done()
	}, func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprintf(writer, ": keepalive\n\ndata: after %s\n\n", request.Header.Get("Last-Event-ID"))
	})
	var received []string
	errDone := errors.New("done")
	err := client.StreamEvents(t.Context(), EventOptions{IdleTimeout: time.Hour}, func(event Event) error {
		received = append(received, string(event.Data))
		if len(received) == 2 {
			return errDone
		}
		return nil
	})
	require.ErrorIs(t, err, errDone)
	require.Equal(t, []string{"first", "after 1"}, received)
}

func TestStreamKeepsASilentGatewayThatDeliversFirst(t *testing.T) {
	secondOpened, secondClosed := make(chan struct{}), make(chan struct{})
	client := startServers(t, func(writer http.ResponseWriter, request *http.Request) {
		<-secondOpened
		fmt.Fprint(writer, "data: late\n\n")
		http.NewResponseController(writer).Flush()
		<-request.Context().Done()
	}, func(_ http.ResponseWriter, request *http.Request) {
		close(secondOpened)
		<-request.Context().Done()
		close(secondClosed)
	})
	err := client.StreamEvents(t.Context(), EventOptions{IdleTimeout: time.Hour}, func(event Event) error {
		<-secondClosed
		return errors.New(string(event.Data))
	})
	require.EqualError(t, err, "late")
}

func TestStreamReturnsARejection(t *testing.T) {
	client := startServers(t, func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, `{"detail":"the token is revoked"}`, http.StatusUnauthorized)
	})
	err := client.StreamEvents(t.Context(), EventOptions{}, nil)
	require.EqualError(t, err, "the token is revoked (HTTP 401)")
}

func TestCAFileIsTrusted(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, "{}")
	}))
	defer server.Close()
	caFile := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t,
		os.WriteFile(caFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	for _, path := range []string{"", caFile} {
		client, err := New(Options{URLs: []string{server.URL}, CAFile: path})
		require.NoError(t, err)
		_, err = client.GetStatus(t.Context())
		require.Equal(t, path != "", err == nil, err)
	}
}

func FuzzTruncatedStreamYieldsAPrefixOfItsEvents(f *testing.F) {
	f.Add("id: 1\ndata: a\ndata: b\n\n: comment\nid: 2\nevent: gap\ndata: c\n\n", 50)
	f.Fuzz(func(t *testing.T, stream string, length int) {
		if length < 0 || length > len(stream) || strings.Contains(stream, "\r") {
			t.Skip()
		}
		parse := func(text string) []Event {
			events := []Event{}
			require.Error(t, parseEvents(strings.NewReader(text), "", func(event Event) error {
				events = append(events, event)
				return nil
			}))
			return events
		}
		truncated := parse(stream[:length])
		require.Equal(t, parse(stream)[:len(truncated)], truncated)
	})
}

func TestPostMovesOnIfItWasNotSentOrIsIdempotent(t *testing.T) {
	reply := func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "{}") }
	_, err := startServers(t, abortConnection, reply).AcknowledgeAlert(t.Context(), "id", "")
	require.NoError(t, err)

	paused := httptest.NewUnstartedServer(nil)
	defer paused.Close()
	client, err := New(Options{
		URLs: []string{"https://" + paused.Listener.Addr().String(), startServers(t, reply).GetURL()},
	})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), defaultResponseTimeout/2)
	defer cancel()
	require.NoError(t, client.DrainNode(ctx, "capture-0"))
}

func TestStalledBodyFailsAndChangesGateway(t *testing.T) {
	client := startServers(t, func(writer http.ResponseWriter, request *http.Request) {
		http.NewResponseController(writer).Flush()
		<-request.Context().Done()
	}, abortConnection)
	ctx, cancel := context.WithTimeout(t.Context(), defaultResponseTimeout/2)
	defer cancel()
	response, err := client.Open(ctx, "/video", nil)
	require.NoError(t, err)
	defer response.Body.Close()
	client.transport.ResponseHeaderTimeout = time.Millisecond
	_, err = io.ReadAll(response.Body)
	require.ErrorContains(t, err, "sent nothing")
	require.Equal(t, client.urls[1], client.GetURL())
}

func TestConditionalChangeThatMayHaveArrivedIsNotRepeated(t *testing.T) {
	client := startServers(t, abortConnection, func(http.ResponseWriter, *http.Request) { t.Error("PUT was repeated") })
	_, err := client.PutUserIf(t.Context(), RequireAbsence(), "mei", api.UserSpec{})
	require.ErrorIs(t, err, ErrNoReply)
}

func TestConditionalBatchThatMayHaveArrivedIsNotRepeated(t *testing.T) {
	cameras := []api.CameraInput{{ID: "a"}, {ID: "b", IfMatch: `"1"`}}
	replyWithPage := func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "{}") }
	_, err := startServers(t, abortConnection, replyWithPage).PutCameras(t.Context(), cameras)
	require.ErrorIs(t, err, ErrNoReply)
	require.ErrorContains(t, err, "may have been applied")
	_, err = startServers(t, abortConnection, replyWithPage).ValidateCameras(t.Context(), cameras)
	require.NoError(t, err)
	_, err = startServers(t, abortConnection, replyWithPage).PutCameras(t.Context(), cameras[:1])
	require.NoError(t, err)
}

func TestRefusalOfARepeatedChangeMentionsTheEarlierAttempt(t *testing.T) {
	err := startServers(t, abortConnection, http.NotFound).DeleteUser(t.Context(), "mei")
	require.Equal(t, http.StatusNotFound, GetStatusCode(err))
	require.ErrorContains(t, err, "may have been applied")
	require.NotContains(t, startServers(t, http.NotFound).DeleteUser(t.Context(), "mei").Error(), "applied")
}
