//go:build linux

package audit

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
)

var httpClient = &http.Client{Timeout: 20 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

// interval is [Start, End). A zero End is unbounded.
type interval struct{ Start, End time.Time }

func (i interval) overlaps(other interval) bool {
	return (other.End.IsZero() || i.Start.Before(other.End)) && (i.End.IsZero() || other.Start.Before(i.End))
}

func (i interval) contains(instant time.Time) bool {
	return i.overlaps(interval{instant, instant.Add(1)})
}

func (i interval) addMargin(margin time.Duration) interval {
	return interval{i.Start.Add(-margin), i.End.Add(margin)}
}

func (i interval) getQuery() string {
	query := "start=" + i.Start.UTC().Format(time.RFC3339Nano)
	if !i.End.IsZero() {
		query += "&end=" + i.End.UTC().Format(time.RFC3339Nano)
	}
	return query
}

func (i interval) String() string { return "[" + formatTime(i.Start) + ", " + formatTime(i.End) + ")" }

func formatTime(instant time.Time) string {
	if instant.IsZero() {
		return "open"
	}
	return instant.UTC().Format("15:04:05.000")
}

type segment struct {
	interval
	ID, Camera string
	Size       int
	CRC32C     uint32
	Machines   []string
	// TimeErrorMillis is zero in the replies of a gateway that does not know the field.
	TimeErrorMillis int `json:"time_error_ms"`
}

type gap struct {
	interval
	Camera, Cause string
}

type alert struct {
	ID, Camera, State string
	CaptureTime       time.Time `json:"capture_time"`
	Stale             bool
	TimeErrorMillis   int64 `json:"time_error_ms"`
	// OnsetTime is zero if the object was in the zone when the analyzer started.
	OnsetTime      time.Time `json:"onset_time"`
	SameAs         []string  `json:"same_as"`
	PossiblySameAs []string  `json:"possibly_same_as"`
}

func (raised alert) listLinkedIDs() []string {
	return slices.Concat(raised.SameAs, raised.PossiblySameAs)
}

type camera struct {
	ID, Name, State, Owner, Standby string
	AdmittedAt                      time.Time `json:"admitted_at"`
	AcknowledgedUntil               time.Time `json:"acknowledged_until"`
}

// client calls one gateway.
type client struct{ name, url, token string }

// reply has status 0 and the error as its body if the transfer failed.
type reply struct {
	status int
	header http.Header
	body   []byte
}

func (r reply) isSuccess() bool { return r.status/100 == 2 }

func (r reply) String() string { return fmt.Sprintf("status %d: %.300s", r.status, r.body) }

func (r reply) decodeJSON(value any) error {
	if !r.isSuccess() {
		return fmt.Errorf("%s", r)
	}
	return json.Unmarshal(r.body, value)
}

// sendRequest sends a string body unchanged, and any other non-nil body as JSON.
func (c client) sendRequest(method, path string, body any) reply {
	return c.sendRequestWithHeader(method, path, body, nil)
}

func (c client) sendRequestWithHeader(method, path string, body any, header http.Header) reply {
	var data []byte
	if text, ok := body.(string); ok {
		data = []byte(text)
	} else if body != nil {
		data, _ = json.Marshal(body)
	}
	if !strings.HasPrefix(path, "/") {
		path = "/api/v1/" + path
	}
	request, err := http.NewRequest(method, c.url+path, bytes.NewReader(data))
	if err != nil {
		return reply{body: []byte(err.Error())}
	}
	maps.Copy(request.Header, header)
	request.Header.Set("Content-Type", "application/json")
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return reply{body: []byte(err.Error())}
	}
	defer response.Body.Close()
	if data, err = io.ReadAll(response.Body); err != nil {
		return reply{body: []byte(err.Error())}
	}
	return reply{response.StatusCode, response.Header, data}
}

func (c client) getJSON(path string, value any) error {
	return c.sendRequest("GET", path, nil).decodeJSON(value)
}

// listItems follows next_cursor to the last page. path must contain "?".
func listItems[Item any](c client, path string) (items []Item, err error) {
	for cursor := ""; ; {
		var page struct {
			Items      []Item
			NextCursor string `json:"next_cursor"`
		}
		if err := c.getJSON(path+cursor, &page); err != nil {
			return nil, fmt.Errorf("%s: GET %s: %w", c.name, path, err)
		}
		items = append(items, page.Items...)
		if page.NextCursor == "" {
			return items, nil
		}
		cursor = "&cursor=" + url.QueryEscape(page.NextCursor)
	}
}
