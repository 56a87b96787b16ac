package gateway

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
)

const cursorVersion = 1

// CameraPath is the path parameter of the routes under /cameras/{id}. Like the other parameter
// groups it is exported because huma skips unexported embedded structs.
type CameraPath struct {
	ID string `path:"id" doc:"Camera ID."`
}

// CameraFilter documents the camera parameter, which handlers read with request.getQueryList.
type CameraFilter struct {
	Camera string `query:"camera" doc:"Camera IDs, separated by commas. Default: every camera of the caller's sites."`
}

// RangeQuery selects the interval [start, end).
type RangeQuery struct {
	Start string `query:"start" doc:"RFC 3339 time. Default: unbounded."`
	End   string `query:"end" doc:"RFC 3339 time, exclusive. Default: unbounded."`
}

// PageQuery selects one page of a list.
type PageQuery struct {
	Cursor string `query:"cursor" doc:"The next_cursor of the previous page."`
	Limit  int    `query:"limit" default:"1000" minimum:"1" maximum:"10000"`
}

func (q RangeQuery) parseInterval() (interval clock.Interval, err error) {
	if interval.Start, err = parseTime("query.start", q.Start, 0); err != nil {
		return interval, err
	}
	if interval.End, err = parseTime("query.end", q.End, clock.MaxTime); err != nil {
		return interval, err
	}
	if interval.End < interval.Start {
		return interval, newFieldProblem("query.end", q.End, fmt.Sprintf("it is before start %q: use a later end", q.Start))
	}
	return interval, nil
}

// parseTime accepts a space for the offset's plus sign, which is what an unescaped one decodes to.
func parseTime(location, text string, defaultValue clock.Time) (clock.Time, error) {
	if text == "" {
		return defaultValue, nil
	}
	parsed, err := time.Parse(time.RFC3339Nano, strings.ToUpper(strings.ReplaceAll(text, " ", "+")))
	if err != nil {
		return 0, newFieldProblem(location, text, "use an RFC 3339 time with a zone, such as 2027-01-08T09:30:00Z")
	}
	return convertTime(parsed), nil
}

// convertTime never returns zero, which means unset.
func convertTime(value time.Time) clock.Time { return max(clock.FromStd(value), 1) }

// getQueryList returns the distinct values of a parameter that is repeated or separated by commas.
func (r *request) getQueryList(name string) []string {
	joined := strings.Join(r.httpRequest.URL.Query()[name], ",")
	values := strings.FieldsFunc(joined, func(character rune) bool { return character == ',' || character == ' ' })
	slices.Sort(values)
	return slices.Compact(values)
}

func (r *request) getClientAddress() string {
	host, _, _ := net.SplitHostPort(r.httpRequest.RemoteAddr)
	return host
}

// pageCursor is the position after which a list continues. It is valid on every gateway.
type pageCursor[T any] struct {
	Version  int    `json:"v"`
	Route    string `json:"r"`
	Position T      `json:"p"`
}

func encodeCursor[T any](call *request, position T) string {
	// positions hold only strings and integers
	data, _ := json.Marshal(pageCursor[T]{cursorVersion, call.route.id, position})
	return base64.RawURLEncoding.EncodeToString(data)
}

// decodeCursor returns nil for the first page.
func decodeCursor[T any](call *request, text string) (*T, error) {
	if text == "" {
		return nil, nil
	}
	var cursor pageCursor[T]
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || json.Unmarshal(data, &cursor) != nil || cursor.Version != cursorVersion ||
		cursor.Route != call.route.id {
		return nil, newFieldProblem("query.cursor", text, "use the next_cursor of this list's previous page, or omit it")
	}
	return &cursor.Position, nil
}

// selectPage returns one page of items, which are in ascending order of getKey.
func selectPage[T any, Key string | clock.Time](call *request, query PageQuery, items []T,
	getKey func(T) Key) (api.Page[T], error) {
	after, err := decodeCursor[Key](call, query.Cursor)
	if err != nil {
		return api.Page[T]{}, err
	}
	if after != nil {
		items = items[sort.Search(len(items), func(index int) bool { return getKey(items[index]) > *after }):]
	}
	if len(items) <= query.Limit {
		return api.Page[T]{Items: items}, nil
	}
	return api.Page[T]{Items: items[:query.Limit], NextCursor: encodeCursor(call, getKey(items[query.Limit-1]))}, nil
}

// replyWithPage converts the items of page to their public type.
func replyWithPage[From, To any](page api.Page[From], convert func(From) To) (*jsonReply[api.Page[To]], error) {
	return replyWith(api.Page[To]{Items: convertSlice(page.Items, convert), NextCursor: page.NextCursor})
}

// convertSlice never returns nil, which would be encoded as null.
func convertSlice[From, To any](items []From, convert func(From) To) []To {
	converted := make([]To, len(items))
	for index, item := range items {
		converted[index] = convert(item)
	}
	return converted
}
