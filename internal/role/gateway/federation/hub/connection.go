package hub

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/pki"
	"github.com/faircam/faircam/internal/role/gateway/federation"
)

const (
	// connectTimeout includes the TLS handshake, which is slow while a gateway opens hundreds of links.
	connectTimeout = 5 * time.Second
	// dialStagger is how long one gateway of a cell has to answer before the next is tried as well.
	dialStagger         = 500 * time.Millisecond
	maxProblemSize      = 4 << 10
	maxReplyHeaderBytes = 128 << 10
	maxIdleConnections  = 8
)

var errOtherCertificate = errors.New("its certificate is not from the enrolled cell: if the cell was created again, run " +
	"`faircam cell token` there, and `faircam cell add --replace` here")

// dialer opens verified connections to the gateways of one cell.
type dialer struct {
	tlsConfig *tls.Config
	// tokenSecret is empty except in an enrollment.
	tokenSecret string
}

// newDialer returns a dialer that proves key. The cell reads nothing else from its certificate.
func newDialer(cell definition, key ed25519.PrivateKey) dialer {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(cell.RootCertificate)) // With an empty pool, every handshake fails.
	template := &x509.Certificate{}
	certificate, _ := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key) // The template is valid.
	return dialer{tlsConfig: &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
		RootCAs:      roots, ServerName: pki.ServerName, MinVersion: tls.VersionTLS13,
		VerifyConnection: func(state tls.ConnectionState) error {
			peer := state.PeerCertificates[0]
			if roles := peer.Subject.OrganizationalUnit; !slices.Contains(roles, string(cluster.RoleGateway)) {
				return fmt.Errorf("its certificate has the role %q, and not gateway", roles)
			} else if name := peer.Subject.CommonName; pki.GetCredentialVersion(peer) < cell.Revocations[name] {
				return fmt.Errorf("the cell has revoked the certificate of %.64q: run `faircam join` on that machine", name)
			}
			return nil
		},
	}}
}

func (d dialer) dial(ctx context.Context, _, address string) (net.Conn, error) {
	connection, err := (&tls.Dialer{NetDialer: &net.Dialer{Timeout: connectTimeout}, Config: d.tlsConfig}).
		DialContext(ctx, "tcp", address)
	if _, isForeign := errors.AsType[*tls.CertificateVerificationError](err); isForeign {
		err = errOtherCertificate
	}
	return connection, err
}

// dialFirst returns a gateway with an open connection. It prefers the earlier of addresses, which is not empty.
func (d dialer) dialFirst(ctx context.Context, addresses []string) (*gateway, error) {
	type attempt struct {
		address    string
		connection net.Conn
		err        error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	attempts := make(chan attempt)
	var failures []error
	for startedCount := 0; len(failures) < len(addresses); {
		var next <-chan time.Time
		if startedCount < len(addresses) {
			go func(address string) {
				connection, err := d.dial(ctx, "", address)
				select {
				case attempts <- attempt{address, connection, err}:
				case <-ctx.Done():
					if err == nil {
						_ = connection.Close()
					}
				}
			}(addresses[startedCount])
			startedCount, next = startedCount+1, time.After(dialStagger)
		}
		select {
		case ended := <-attempts:
			if ended.err == nil {
				return d.newGateway(ended.address, ended.connection), nil
			}
			failures = append(failures, fmt.Errorf("%s: %w", ended.address, ended.err))
		case <-next:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, errors.Join(failures...)
}

// gateway calls one gateway of a cell. It uses HTTP/1.1, so that events never share a connection with video.
type gateway struct {
	address, tokenSecret string
	transport            *http.Transport
}

// newGateway uses opened, if it is not nil, for the first request.
func (d dialer) newGateway(address string, opened net.Conn) *gateway {
	unused := make(chan net.Conn, 1)
	unused <- opened
	close(unused)
	return &gateway{address: address, tokenSecret: d.tokenSecret, transport: &http.Transport{
		DialTLSContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
			if connection := <-unused; connection != nil {
				return connection, nil
			}
			return d.dial(ctx, network, address)
		},
		MaxIdleConnsPerHost: maxIdleConnections, IdleConnTimeout: time.Minute, DisableCompression: true,
		MaxResponseHeaderBytes: maxReplyHeaderBytes,
	}}
}

func (g *gateway) close() { g.transport.CloseIdleConnections() }

// send returns the reply to a request for target, which is a path with its query. It follows no redirect.
func (g *gateway) send(ctx context.Context, method, target string, header http.Header, body io.Reader) (*http.Response,
	error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+pki.ServerName+target, body)
	if err != nil {
		return nil, err
	}
	request.Header = header
	if header.Del("Authorization"); g.tokenSecret != "" {
		header.Set("Authorization", "Bearer "+g.tokenSecret)
	}
	return g.transport.RoundTrip(request)
}

// open sends message to path, and returns the body of a successful reply and what the exchange shows of the cell's
// clock. A refusal is an *api.Problem.
func (g *gateway) open(ctx context.Context, hubClock *clock.Clock, path string, message any) (io.ReadCloser, offsetBounds,
	error) {
	var sentAt clock.Time
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { sentAt = hubClock.Now() }})
	response, err := g.send(ctx, http.MethodPost, path, http.Header{}, bytes.NewReader(federation.EncodeMessage(message)))
	if err != nil {
		return nil, offsetBounds{}, err
	}
	cellTime, err := strconv.ParseInt(response.Header.Get(federation.TimeHeader), 10, 64)
	if err != nil || response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		return nil, offsetBounds{}, ReadProblem(response)
	}
	return response.Body, newOffsetBounds(sentAt, clock.Time(cellTime), hubClock.Now()), nil
}

// call is open for a path whose reply is one message.
func call[Reply any](ctx context.Context, g *gateway, hubClock *clock.Clock, path string, message any) (reply Reply,
	offset offsetBounds, err error) {
	body, offset, err := g.open(ctx, hubClock, path, message)
	if err != nil {
		return reply, offset, err
	}
	defer body.Close()
	reply, err = federation.ReadMessage[Reply](body)
	return reply, offset, err
}

// ReadProblem returns the problem in a cell's reply that is not the expected one.
func ReadProblem(response *http.Response) *api.Problem {
	var stated api.Problem
	if json.NewDecoder(io.LimitReader(response.Body, maxProblemSize)).Decode(&stated) != nil ||
		response.StatusCode < http.StatusBadRequest {
		return api.NewProblem(http.StatusBadGateway, "the cell replied with status %d, and without problem details",
			response.StatusCode)
	}
	problem := api.NewProblem(response.StatusCode, "%s", stated.Detail)
	problem.Errors, problem.Resource, problem.RetryAfterSeconds = stated.Errors, stated.Resource, stated.RetryAfterSeconds
	return problem
}

// describeError returns one line.
func describeError(err error) string {
	return fmt.Sprintf("%.600s", strings.ReplaceAll(err.Error(), "\n", "; "))
}
