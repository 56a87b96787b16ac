// Package apiclient is the Go client of the public HTTP API. Errors that a gateway reports are
// *api.Problem values.
package apiclient

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/api"
)

const (
	defaultResponseTimeout = 60 * time.Second
	dialTimeout            = 3 * time.Second
	maxIdleConnections     = 1024
	maxProblemSize         = 1 << 20
)

// ErrNoReply wraps the connection errors of a request that no gateway answered.
var ErrNoReply = errors.New("no gateway replied")

// Options configures a Client.
type Options struct {
	// URLs are the gateways, such as https://gateway-0:8080. The client uses the first one and moves
	// to the next when a gateway cannot be reached.
	URLs []string
	// SpreadKey, unless empty, replaces the order of URLs with one that depends on it. Clients with different keys
	// spread evenly over the gateways, and so do those of a gateway that fails.
	SpreadKey string
	Token     string
	// CAFile is a PEM file with certificates to trust in addition to the system's.
	CAFile string
	// ResponseTimeout bounds the wait for a reply's headers, and for each part of its body. The default is 60 s.
	ResponseTimeout time.Duration
	// DialContext opens connections. The default uses TCP with a timeout of 3 s.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
}

// Client calls the API. It is safe for concurrent use.
type Client struct {
	urls         []string
	token        string
	transport    *http.Transport
	gatewayIndex *atomic.Int64
	// hasReplied has an element for each of urls.
	hasReplied []atomic.Bool
}

// New validates options and returns a client. It opens no connection.
func New(options Options) (*Client, error) {
	if len(options.URLs) == 0 {
		return nil, errors.New("no gateway URL: set FAIRCAM_URL, such as http://127.0.0.1:8080")
	}
	client := &Client{token: strings.TrimSpace(options.Token), gatewayIndex: &atomic.Int64{}}
	for _, rawURL := range options.URLs {
		parsed, err := url.Parse(strings.TrimSpace(rawURL))
		if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
			return nil, fmt.Errorf("gateway URL %q is invalid: use http://HOST:PORT or https://HOST:PORT", rawURL)
		}
		client.urls = append(client.urls, strings.TrimSuffix(strings.TrimRight(parsed.String(), "/"), api.BasePath))
	}
	if options.SpreadKey != "" {
		slices.SortFunc(client.urls, func(a, b string) int {
			first, second := sha256.Sum256([]byte(options.SpreadKey+" "+a)), sha256.Sum256([]byte(options.SpreadKey+" "+b))
			return bytes.Compare(first[:], second[:])
		})
	}
	client.hasReplied = make([]atomic.Bool, len(client.urls))
	tlsConfig, err := loadTLSConfig(options.CAFile)
	if err != nil {
		return nil, err
	}
	if options.ResponseTimeout == 0 {
		options.ResponseTimeout = defaultResponseTimeout
	}
	if options.DialContext == nil {
		options.DialContext = (&net.Dialer{Timeout: dialTimeout}).DialContext
	}
	handshakeTimeout := options.ResponseTimeout
	if len(client.urls) > 1 { // The kernel of a paused gateway still accepts connections.
		handshakeTimeout = min(handshakeTimeout, dialTimeout)
	}
	client.transport = &http.Transport{
		DialContext:           options.DialContext,
		TLSClientConfig:       tlsConfig,
		TLSHandshakeTimeout:   handshakeTimeout,
		ResponseHeaderTimeout: options.ResponseTimeout,
		MaxIdleConnsPerHost:   maxIdleConnections,
		IdleConnTimeout:       time.Minute,
		ReadBufferSize:        64 << 10,
	}
	return client, nil
}

func loadTLSConfig(caFile string) (*tls.Config, error) {
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if caFile == "" {
		return config, nil
	}
	certificates, err := os.ReadFile(caFile)
	if err != nil {
		return nil, fmt.Errorf("read the CA file: %w", err)
	}
	if config.RootCAs, err = x509.SystemCertPool(); err != nil {
		config.RootCAs = x509.NewCertPool()
	}
	if !config.RootCAs.AppendCertsFromPEM(certificates) {
		return nil, fmt.Errorf("CA file %s has no PEM certificate: use the cluster's CA certificate", caFile)
	}
	return config, nil
}

// Close closes the idle connections.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

// GetURL returns the URL of the gateway in use.
func (c *Client) GetURL() string { return c.urls[c.gatewayIndex.Load()] }

// Call sends request as JSON to path, which is relative to api.BasePath, and decodes the reply into
// reply. Each of query, request and reply may be nil.
func (c *Client) Call(ctx context.Context, method, path string, query url.Values, request, reply any) error {
	var body []byte
	header := http.Header{}
	if request != nil {
		var err error
		if body, err = json.Marshal(request); err != nil {
			return fmt.Errorf("encode the body of %s %s: %w", method, path, err)
		}
		header.Set("Content-Type", "application/json")
	}
	response, err := c.send(ctx, method, appendQuery(path, query), header, body)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err == nil && reply != nil {
		err = json.Unmarshal(data, reply)
	}
	if err != nil {
		return fmt.Errorf("read the reply of %s %s: %w", method, path, err)
	}
	return nil
}

// Open sends GET to path and returns the successful response. The caller closes its body.
func (c *Client) Open(ctx context.Context, path string, query url.Values) (*http.Response, error) {
	return c.send(ctx, http.MethodGet, appendQuery(path, query), http.Header{}, nil)
}

// WithExtraTimeout returns a client that waits longer for each reply. The caller closes it.
func (c *Client) WithExtraTimeout(extra time.Duration) *Client {
	derived := *c
	derived.transport = c.transport.Clone()
	derived.transport.ResponseHeaderTimeout += extra
	return &derived
}

// idempotentKey marks the context of a POST that may be repeated.
type idempotentKey struct{}

// conditionalKey marks the context of a change whose preconditions are in its body.
type conditionalKey struct{}

const lostReplyNote = "an attempt without a reply may have been applied: check the present state"

// send tries each gateway once. A POST that is not idempotent moves on only if it had no connection, and so does a
// conditional change, whose repetition would get 412 for its own effect.
func (c *Client) send(ctx context.Context, method, target string, header http.Header, body []byte) (*http.Response,
	error) {
	var failures []error
	var mayHaveApplied atomic.Bool
	probeContext := ctx
	if method != http.MethodGet {
		header.Set(api.CallIDHeader, rand.Text())
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
			GotConn: func(httptrace.GotConnInfo) { mayHaveApplied.Store(true) },
		})
	}
	isConditional := header.Get("If-Match") != "" || header.Get("If-None-Match") != "" || ctx.Value(conditionalKey{}) != nil
	isRepeatable := !isConditional && (method != http.MethodPost || ctx.Value(idempotentKey{}) != nil)
	for attempt := range c.urls {
		index, followsLostReply := c.gatewayIndex.Load(), mayHaveApplied.Load()
		if attempt < len(c.urls)-1 && c.isUnresponsive(probeContext, index) {
			c.skipGateway(index)
			failures = append(failures, fmt.Errorf("%s did not reply within %s", c.urls[index], dialTimeout))
			continue
		}
		response, err := c.sendTo(ctx, index, method, target, header, body)
		if problem, isProblem := errors.AsType[*api.Problem](err); isProblem && followsLostReply {
			problem.Detail += "; " + lostReplyNote
		}
		if err == nil || GetStatusCode(err) != 0 || ctx.Err() != nil {
			return response, err
		}
		c.skipGateway(index)
		failures = append(failures, err)
		if !isRepeatable && mayHaveApplied.Load() {
			return nil, fmt.Errorf("%w: %w; %s", ErrNoReply, errors.Join(failures...), lostReplyNote)
		}
	}
	return nil, fmt.Errorf("%w: %w", ErrNoReply, errors.Join(failures...))
}

// isUnresponsive does for a client's first use of an http:// gateway what the timeout of the handshake does for
// https://: the kernel of a paused gateway still accepts connections. A server answers OPTIONS * without running a
// handler, and any reply will do.
func (c *Client) isUnresponsive(ctx context.Context, index int64) bool {
	timed, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(timed, http.MethodOptions, c.urls[index], nil)
	if err != nil || request.URL.Scheme != "http" || c.hasReplied[index].Load() {
		return false
	}
	request.URL.Opaque = "*"
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return timed.Err() != nil && ctx.Err() == nil
	}
	_ = response.Body.Close()
	c.hasReplied[index].Store(true)
	return false
}

func (c *Client) sendTo(ctx context.Context, index int64, method, target string, header http.Header,
	body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.urls[index]+api.BasePath+target, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = header.Clone()
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	response, err := (&http.Client{Transport: c.transport}).Do(request.WithContext(ctx))
	if err != nil {
		cancel(nil)
		return nil, err
	}
	response.Body = &timedBody{ReadCloser: response.Body, client: c, gatewayIndex: index, cancel: cancel}
	if response.StatusCode >= http.StatusBadRequest {
		defer response.Body.Close()
		return nil, readProblem(response)
	}
	return response, nil
}

// UseNextGateway makes the following requests start at the next gateway.
func (c *Client) UseNextGateway() { c.skipGateway(c.gatewayIndex.Load()) }

func (c *Client) skipGateway(index int64) {
	c.gatewayIndex.CompareAndSwap(index, (index+1)%int64(len(c.urls)))
}

func readProblem(response *http.Response) *api.Problem {
	problem := &api.Problem{}
	data, _ := io.ReadAll(io.LimitReader(response.Body, maxProblemSize))
	if json.Unmarshal(data, problem) != nil || problem.Detail == "" {
		problem.Detail = fmt.Sprintf("%s %s failed without problem details: check that the URL is a faircam gateway",
			response.Request.Method, response.Request.URL.Redacted())
	}
	problem.Status = response.StatusCode
	return problem
}

// GetStatusCode returns the HTTP status of the problem in err, or zero when no gateway replied.
func GetStatusCode(err error) int {
	if problem, ok := errors.AsType[*api.Problem](err); ok {
		return problem.Status
	}
	return 0
}

// Fetch is Call with a typed reply.
func Fetch[T any](ctx context.Context, c *Client, method, path string, query url.Values, request any) (T, error) {
	var reply T
	err := c.Call(ctx, method, path, query, request, &reply)
	return reply, err
}

// ListAll returns the items of every page of the list at path.
func ListAll[T any](ctx context.Context, c *Client, path string, query url.Values) ([]T, error) {
	list, err := MergePages[T](ctx, c, path, query)
	return list.Items, err
}

// MergePages returns every page of the list at path as one, with all the cells that any of them lacks.
func MergePages[T any](ctx context.Context, c *Client, path string, query url.Values) (api.Page[T], error) {
	pageQuery := url.Values{"limit": {fmt.Sprint(api.MaxPageSize)}}
	maps.Copy(pageQuery, query)
	return MergeFetchedPages(func(cursor string) (api.Page[T], error) {
		if cursor != "" {
			pageQuery.Set("cursor", cursor)
		}
		return Fetch[api.Page[T]](ctx, c, http.MethodGet, path, pageQuery, nil)
	})
}

// MergeFetchedPages is MergePages for the pages of fetchPage, whose first cursor is empty.
func MergeFetchedPages[T any](fetchPage func(cursor string) (api.Page[T], error)) (api.Page[T], error) {
	cursor := ""
	unite := func(a, b []string) []string { return slices.Compact(slices.Sorted(slices.Values(append(a, b...)))) }
	for merged := (api.Page[T]{Items: []T{}}); ; {
		page, err := fetchPage(cursor)
		if err != nil {
			return api.Page[T]{}, err
		}
		merged.Items = append(merged.Items, page.Items...)
		merged.UnreachableCells = unite(merged.UnreachableCells, page.UnreachableCells)
		merged.IncompleteCells = unite(merged.IncompleteCells, page.IncompleteCells)
		if page.NextCursor == "" {
			return merged, nil
		}
		cursor = page.NextCursor
	}
}

// BuildRangeQuery returns the start and end parameters. A zero time leaves its bound open.
func BuildRangeQuery(start, end time.Time) url.Values {
	query := url.Values{}
	for name, value := range map[string]time.Time{"start": start, "end": end} {
		if !value.IsZero() {
			query.Set(name, value.UTC().Format(time.RFC3339Nano))
		}
	}
	return query
}

// BuildPath joins path elements and escapes each of them.
func BuildPath(elements ...string) string {
	var path strings.Builder
	for _, element := range elements {
		path.WriteString("/" + url.PathEscape(element))
	}
	return path.String()
}

func appendQuery(path string, query url.Values) string {
	if len(query) == 0 {
		return path
	}
	return path + "?" + query.Encode()
}
