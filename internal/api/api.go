// Package api defines the JSON types of the public HTTP API. The struct tags are also the source of
// the OpenAPI document. Times are RFC 3339 in UTC, and intervals are [start, end).
package api

import (
	"fmt"
	"net/http"
	"strconv"
)

// BasePath is the prefix of every API route.
const BasePath = "/api/v1"

// Limits of list requests.
const (
	DefaultPageSize = 1000
	MaxPageSize     = 10000
)

// Page is one page of a list.
type Page[T any] struct {
	Items      []T    `json:"items" nullable:"false"`
	NextCursor string `json:"next_cursor,omitempty" doc:"The cursor parameter of the next page. Absent on the last page."`
	// The other fields are set only by a hub.
	UnreachableCells []string `json:"unreachable_cells,omitempty" doc:"With partial=true, the cells whose items this page lacks."`
	IncompleteCells  []string `json:"incomplete_cells,omitempty" doc:"The cells of which this list may lack events, because they are unreachable or catching up."`
}

// Problem is an error reply, in the format of RFC 9457.
type Problem struct {
	Type   string       `json:"type"`
	Title  string       `json:"title"`
	Status int          `json:"status"`
	Detail string       `json:"detail"`
	Errors []FieldError `json:"errors,omitempty"`
	// Resource is set when admission refuses a camera, and when too few record nodes have stored a revocation.
	Resource          string `json:"resource,omitempty" doc:"The exhausted resource."`
	RetryAfterSeconds int    `json:"retry_after_seconds,omitempty" doc:"The value of the Retry-After header."`
}

// NewProblem returns a problem with a formatted detail. A 503 may be repeated after a second.
func NewProblem(status int, format string, arguments ...any) *Problem {
	problem := &Problem{
		Type: "about:blank", Title: http.StatusText(status), Status: status, Detail: fmt.Sprintf(format, arguments...),
	}
	if status == http.StatusServiceUnavailable {
		problem.RetryAfterSeconds = 1
	}
	return problem
}

// FieldError describes one invalid input.
type FieldError struct {
	Location string `json:"location" doc:"The field, such as body.main_url or query.start."`
	Value    any    `json:"value,omitempty" doc:"The rejected value. Credentials are never repeated."`
	Message  string `json:"message" doc:"What is wrong and how to correct it."`
}

// Error returns the status and the detail.
func (p *Problem) Error() string { return fmt.Sprintf("%s (HTTP %d)", p.Detail, p.Status) }

// GetStatus returns the HTTP status code.
func (p *Problem) GetStatus() int { return p.Status }

// GetHeaders returns the reply headers that belong to the problem.
func (p *Problem) GetHeaders() http.Header {
	header := http.Header{}
	if p.RetryAfterSeconds > 0 {
		header.Set("Retry-After", strconv.Itoa(p.RetryAfterSeconds))
	}
	if p.Status == http.StatusUnauthorized {
		header.Set("WWW-Authenticate", `Bearer realm="faircam"`)
	}
	return header
}

// ContentType returns the media type of a problem.
func (*Problem) ContentType(string) string { return "application/problem+json" }

// Error returns the location, the value and the message.
func (e *FieldError) Error() string {
	switch {
	case e.Location == "":
		return e.Message
	case e.Value == nil:
		return e.Location + ": " + e.Message
	default:
		return fmt.Sprintf("%s is %#v: %s", e.Location, e.Value, e.Message)
	}
}
