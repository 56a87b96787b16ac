package output

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/faircam/faircam/internal/api"
)

const (
	secretPrefix  = "whsec_"
	minSecretSize = 24
	maxReplySize  = 64 << 10
)

// webhookSender signs requests as the Standard Webhooks specification does.
type webhookSender struct {
	spec   api.OutputSpec
	client *http.Client
}

func newWebhookSender(spec api.OutputSpec) *webhookSender {
	return &webhookSender{spec: spec, client: &http.Client{
		Transport: &http.Transport{
			// A dial outlives its request, and counts toward MaxConnsPerHost.
			DialContext: (&net.Dialer{Timeout: attemptTimeout}).DialContext,
			Proxy:       http.ProxyFromEnvironment, TLSClientConfig: buildTLSConfig(spec), TLSHandshakeTimeout: attemptTimeout,
			MaxConnsPerHost: maxInFlightCount, MaxIdleConnsPerHost: maxInFlightCount, IdleConnTimeout: time.Minute,
		},
		// A redirect would turn the POST into a GET, or send the event to a server that nobody configured.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

func (w *webhookSender) sendMessage(ctx context.Context, outgoing message) error {
	var socket atomic.Pointer[net.Conn]
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) {
			socket.Store(&info.Conn)
			setDiscardOnClose(info.Conn, true)
		},
		GotFirstResponseByte: func() { setDiscardOnClose(*socket.Load(), false) },
	})
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.spec.URL, bytes.NewReader(outgoing.body))
	if err != nil {
		return err
	}
	timestamp := strconv.FormatInt(time.Now().Unix(), 10)
	request.Header = http.Header{
		"Content-Type": {"application/json"}, "User-Agent": {"faircam"}, "Webhook-Id": {outgoing.id},
		"Webhook-Timestamp": {timestamp},
		"Webhook-Signature": {computeSignature(w.spec.Secret, timestamp, outgoing)},
	}
	if w.spec.Username != "" {
		request.SetBasicAuth(w.spec.Username, getPassword(w.spec))
	}
	response, err := w.client.Do(request)
	if err != nil {
		// A firewall that has lost its state drops the idle connections too, and each would cost a retry its timeout.
		w.client.CloseIdleConnections()
		return errors.Unwrap(err) // the outer *url.Error repeats the URL, which may hold a secret
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, io.LimitReader(response.Body, maxReplySize)) // lets the connection be reused
	switch status := response.StatusCode; {
	case status >= http.StatusOK && status < http.StatusMultipleChoices:
		return nil
	case status == http.StatusBadRequest, status == http.StatusRequestEntityTooLarge,
		status == http.StatusUnprocessableEntity:
		err = fmt.Errorf("%w with HTTP %d", errRejected, status)
	default:
		err = fmt.Errorf("the receiver replied with HTTP %d", status)
	}
	if retryAfter := parseRetryAfter(response.Header.Get("Retry-After")); retryAfter > 0 {
		return fmt.Errorf("%w: %w", err, &backoff.RetryAfterError{Duration: retryAfter})
	}
	return err
}

// parseRetryAfter reads seconds or an HTTP date. It returns at most zero for anything else.
func parseRetryAfter(value string) time.Duration {
	if seconds, err := strconv.ParseUint(value, 10, 32); err == nil {
		return time.Duration(seconds) * time.Second
	}
	date, _ := http.ParseTime(value)
	return time.Until(date)
}

func (*webhookSender) connect(context.Context) error { return nil }

func (*webhookSender) getProtocol() string { return "" }

func (w *webhookSender) close() { w.client.CloseIdleConnections() }

func computeSignature(secret, timestamp string, outgoing message) string {
	mac := hmac.New(sha256.New, decodeSecret(secret))
	_, _ = fmt.Fprintf(mac, "%s.%s.%s", outgoing.id, timestamp, outgoing.body)
	return "v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil))
}

func generateSecret() string {
	key := make([]byte, sha256.Size)
	_, _ = rand.Read(key) // never fails
	return secretPrefix + base64.StdEncoding.EncodeToString(key)
}

// decodeSecret returns nil for an invalid secret.
func decodeSecret(secret string) []byte {
	encoded, hasPrefix := strings.CutPrefix(secret, secretPrefix)
	key, err := base64.StdEncoding.DecodeString(encoded)
	if !hasPrefix || err != nil || len(key) < minSecretSize {
		return nil
	}
	return key
}
