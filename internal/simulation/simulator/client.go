package simulator

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

const (
	clientTimeout    = time.Minute
	clockSampleCount = 16
)

// Client calls the control API of a local or remote simulator. It is safe for concurrent use.
type Client struct {
	baseURL    string
	token      string
	httpClient *http.Client
}

// NewClient returns a client for controlURL, such as http://127.0.0.1:8555. The token may be empty
// if the simulator has none.
func NewClient(controlURL, token string) *Client {
	return &Client{
		baseURL:    strings.TrimSuffix(controlURL, "/"),
		token:      token,
		httpClient: &http.Client{Timeout: clientTimeout, Transport: &http.Transport{}},
	}
}

// Close releases the client's idle connections.
func (c *Client) Close() { c.httpClient.CloseIdleConnections() }

// PutCameras calls Simulator.PutCameras. If the simulator listens on a wildcard address and has no
// AdvertiseHost, the returned URLs have the host of the client's controlURL.
func (c *Client) PutCameras(ctx context.Context, configs []CameraConfig) ([]CameraInfo, error) {
	return callAPI[[]CameraInfo](ctx, c, http.MethodPost, "/v1/cameras", configs)
}

// ListCameras calls Simulator.ListCameras.
func (c *Client) ListCameras(ctx context.Context) ([]CameraInfo, error) {
	return callAPI[[]CameraInfo](ctx, c, http.MethodGet, "/v1/cameras", nil)
}

// Reset calls Simulator.Reset.
func (c *Client) Reset(ctx context.Context, seed uint64) (logCursor uint64, err error) {
	response, err := callAPI[resetResponse](ctx, c, http.MethodPost, "/v1/reset", resetRequest{Seed: seed})
	return response.LogCursor, err
}

// InjectFault calls Simulator.InjectFault.
func (c *Client) InjectFault(ctx context.Context, fault Fault, cameraIDs ...string) ([]Entry, error) {
	return callAPI[[]Entry](ctx, c, http.MethodPost, "/v1/faults", faultRequest{Fault: fault, Cameras: cameraIDs})
}

// GetStatus calls Simulator.GetStatus.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	return callAPI[Status](ctx, c, http.MethodGet, "/v1/status", nil)
}

// FetchLog returns all log entries from cursor onward, and the cursor for the next call. After an
// error it returns no entries and the same cursor.
func (c *Client) FetchLog(ctx context.Context, cursor uint64) ([]Entry, uint64, error) {
	var entries []Entry
	for nextCursor := cursor; ; {
		page, err := callAPI[LogPage](ctx, c, http.MethodGet, fmt.Sprintf("/v1/log?cursor=%d", nextCursor), nil)
		if err != nil {
			return nil, cursor, err
		}
		entries, nextCursor = append(entries, page.Entries...), page.NextCursor
		if !page.HasMore {
			return entries, nextCursor, nil
		}
	}
}

// MeasureClockOffset returns the simulator's clock minus this machine's wall clock, from the sample
// with the shortest round trip. errorBound is half of that round trip.
func (c *Client) MeasureClockOffset(ctx context.Context) (offset, errorBound time.Duration, err error) {
	for sampleIndex := range clockSampleCount {
		sentAt := time.Now()
		response, err := callAPI[timeResponse](ctx, c, http.MethodGet, "/v1/time", nil)
		if err != nil {
			return 0, 0, err
		}
		if halfRoundTrip := time.Since(sentAt) / 2; sampleIndex == 0 || halfRoundTrip < errorBound {
			offset, errorBound = response.Time.Sub(clock.FromStd(sentAt.Add(halfRoundTrip))), halfRoundTrip
		}
	}
	return offset, errorBound, nil
}

func callAPI[Result any](ctx context.Context, c *Client, method, path string, body any) (result Result, err error) {
	var encodedBody bytes.Buffer
	if body != nil {
		if err := json.NewEncoder(&encodedBody).Encode(body); err != nil {
			return result, fmt.Errorf("encode simulator request %s: %w", path, err)
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, c.baseURL+path, &encodedBody)
	if err != nil {
		return result, fmt.Errorf("simulator control URL %q: %w", c.baseURL, err)
	}
	request.Header.Set("Content-Type", "application/json")
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return result, fmt.Errorf("call simulator: %w", err)
	}
	defer response.Body.Close()
	responseBody, err := io.ReadAll(io.LimitReader(response.Body, maxControlBodySize))
	if err != nil {
		return result, fmt.Errorf("read simulator response %s: %w", request.URL, err)
	}
	if response.StatusCode != http.StatusOK {
		return result, fmt.Errorf("simulator %s returned %s: %.1000s", request.URL, response.Status,
			bytes.TrimSpace(responseBody))
	}
	if err := json.Unmarshal(responseBody, &result); err != nil {
		return result, fmt.Errorf("decode simulator response %s: %w", request.URL, err)
	}
	return result, nil
}
