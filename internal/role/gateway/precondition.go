package gateway

import (
	"net/http"
	"slices"
	"strings"
)

// Preconditions are the headers that make a change conditional (RFC 9110, section 13).
type Preconditions struct {
	IfMatch     string `header:"If-Match" doc:"The etag on which the change is based. If it is not current, the reply is 412."`
	IfNoneMatch string `header:"If-None-Match" doc:"With *, the reply is 412 if the resource exists."`
}

// taggedReply is the output of a route that returns a resource with its entity tag.
type taggedReply[T any] struct {
	ETag string `header:"ETag"`
	Body T
}

func (p Preconditions) isConditional() bool { return p != Preconditions{} }

// checkETag evaluates the headers. currentETag is empty when resource, such as `user "mei"`, does not exist.
func (p Preconditions) checkETag(resource, currentETag string) error {
	switch {
	case p.IfMatch != "" && currentETag == "":
		return newProblem(http.StatusPreconditionFailed, "%s was deleted after it was read: nothing was changed", resource)
	case p.IfMatch != "" && !matchesETag(p.IfMatch, currentETag):
		return newProblem(http.StatusPreconditionFailed,
			"%s was changed after it was read: read it again and repeat the change", resource)
	case currentETag != "" && matchesETag(p.IfNoneMatch, currentETag):
		return newProblem(http.StatusPreconditionFailed, "%s exists: choose another name, or edit that one", resource)
	default:
		return nil
	}
}

// matchesETag accepts the W/ that a compressing proxy adds to a tag, and a tag whose quotes a shell removed.
func matchesETag(header, etag string) bool {
	return slices.ContainsFunc(strings.Split(header, ","), func(candidate string) bool {
		candidate = strings.TrimPrefix(strings.TrimSpace(candidate), "W/")
		return candidate == "*" || strings.Trim(candidate, `"`) == strings.Trim(etag, `"`)
	})
}
