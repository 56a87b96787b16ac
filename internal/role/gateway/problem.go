package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"strings"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/validation"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/media/mp4mux"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/video"
	"github.com/faircam/faircam/internal/videolog"
)

const (
	retryRefusedSeconds    = 60
	maxReportedFieldErrors = 20
	maxReportedValueLength = 100
)

// secretLocation matches the inputs whose values may hold a credential. "body" is the whole body.
var secretLocation = regexp.MustCompile(`(?i)^body$|password|token|secret|signature|url|authorization`)

var errorStatuses = []struct {
	err    error
	status int
}{
	{video.ErrChanged, http.StatusServiceUnavailable},
	{video.ErrLiveViewExpired, http.StatusGone},
	{mp4mux.ErrCodecChanged, http.StatusUnprocessableEntity},
	{auth.ErrUnauthenticated, http.StatusUnauthorized},
	{auth.ErrSuspended, http.StatusServiceUnavailable},
	{auth.ErrThrottled, http.StatusTooManyRequests},
	{auth.ErrNotFound, http.StatusNotFound},
	{auth.ErrExceedsUser, http.StatusUnprocessableEntity},
	{auth.ErrLimitReached, http.StatusConflict},
	{auth.ErrManagedByHub, http.StatusConflict},
	{auth.ErrManagedByProvider, http.StatusConflict},
	{auth.ErrProviderUserRefused, http.StatusForbidden},
	{auth.ErrLastAdmin, http.StatusConflict},
	{controlclient.ErrPreconditionFailed, http.StatusPreconditionFailed},
	{controlclient.ErrNotFound, http.StatusNotFound},
	{controlclient.ErrInvalid, http.StatusUnprocessableEntity},
	{controlclient.ErrConflict, http.StatusConflict},
	{controlclient.ErrRefused, http.StatusServiceUnavailable},
	{controlclient.ErrUnavailable, http.StatusServiceUnavailable},
	{eventlog.ErrNotFound, http.StatusNotFound},
	{eventlog.ErrIncomplete, http.StatusServiceUnavailable},
	{eventlog.ErrClosed, http.StatusServiceUnavailable},
	{videolog.ErrNotFound, http.StatusNotFound},
	{videolog.ErrExpired, http.StatusGone},
	{videolog.ErrDataLost, http.StatusInternalServerError},
	{videolog.ErrUnavailable, http.StatusServiceUnavailable},
	{context.DeadlineExceeded, http.StatusServiceUnavailable},
	{context.Canceled, http.StatusServiceUnavailable},
}

// Huma's own validation errors repeat the enclosing object or the whole body, passwords included.
// Its error constructor is a package variable, so it is replaced once for the process.
func init() {
	huma.NewError = func(status int, message string, causes ...error) huma.StatusError {
		var fieldErrors []api.FieldError
		for _, cause := range causes {
			fieldErrors = append(fieldErrors, convertValidationError(cause))
		}
		if len(fieldErrors) == 0 {
			return newProblem(status, "%s", message)
		}
		return newFieldsProblem(status, fieldErrors)
	}
}

func convertValidationError(cause error) api.FieldError {
	detail, ok := errors.AsType[*huma.ErrorDetail](cause)
	if !ok {
		return api.FieldError{Message: fmt.Sprint(cause)}
	}
	fieldError := api.FieldError{Location: detail.Location, Message: detail.Message}
	if detail.Message == validation.MsgUnexpectedProperty {
		fieldError.Message = "unknown field: remove it or correct its name, see " + api.BasePath + openAPIPath + ".json"
	}
	switch detail.Value.(type) {
	case string, float64, int, int64, bool:
		if !secretLocation.MatchString(detail.Location) {
			fieldError.Value = detail.Value
		}
	}
	return fieldError
}

func newProblem(status int, format string, arguments ...any) *api.Problem {
	problem := api.NewProblem(status, format, arguments...)
	if status == http.StatusTooManyRequests {
		problem.RetryAfterSeconds = int(auth.ThrottleWindow.Seconds())
	}
	return problem
}

// newFieldProblem reports one invalid input. message says how to correct it.
func newFieldProblem(location string, value any, message string) *api.Problem {
	return newFieldsProblem(http.StatusUnprocessableEntity,
		[]api.FieldError{{Location: location, Value: value, Message: message}})
}

func newFieldsProblem(status int, fieldErrors []api.FieldError) *api.Problem {
	fieldErrors = fieldErrors[:min(len(fieldErrors), maxReportedFieldErrors)]
	details := make([]string, len(fieldErrors))
	for index := range fieldErrors {
		fieldError := &fieldErrors[index]
		if text, ok := fieldError.Value.(string); ok && len(text) > maxReportedValueLength {
			fieldError.Value = strings.ToValidUTF8(text[:maxReportedValueLength], "") + "..."
		}
		details[index] = fieldError.Error()
	}
	problem := newProblem(status, "%s", strings.Join(details, "; "))
	problem.Errors = fieldErrors
	return problem
}

// convertError returns the problem that describes err to the caller.
func convertError(err error) *api.Problem {
	if problem, ok := errors.AsType[*api.Problem](err); ok {
		return problem
	}
	problem := newProblem(http.StatusInternalServerError, "%v", err)
	for _, known := range errorStatuses {
		if errors.Is(err, known.err) {
			problem = newProblem(known.status, "%v", err)
			break
		}
	}
	if refusal, ok := errors.AsType[*controlclient.Error](err); ok && errors.Is(err, controlclient.ErrRefused) {
		problem.Resource, problem.RetryAfterSeconds = refusal.Resource, retryRefusedSeconds
	}
	return problem
}

func writeProblem(writer http.ResponseWriter, problem *api.Problem) {
	header := writer.Header()
	maps.Copy(header, problem.GetHeaders())
	header.Del("Content-Disposition")
	header.Del("Content-Length")
	header.Set("Content-Type", problem.ContentType(""))
	writer.WriteHeader(problem.Status)
	_ = json.NewEncoder(writer).Encode(problem) // a write error means that the client has gone
}
