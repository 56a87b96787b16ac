package controlclient

import "fmt"

// ErrorCode classifies the failure of a control call.
type ErrorCode string

// Error is the failure of a control call. errors.Is matches it by Code against the values below.
type Error struct {
	Code    ErrorCode `cbor:"Code"`
	Message string    `cbor:"Message"`
	// Resource names the exhausted resource of an ErrRefused.
	Resource string `cbor:"Resource"`
}

// Failures that callers distinguish.
var (
	ErrNotFound = &Error{Code: "not_found", Message: "not found"}
	ErrInvalid  = &Error{Code: "invalid", Message: "invalid argument"}
	ErrConflict = &Error{Code: "conflict", Message: "conflicting change"}
	// ErrPreconditionFailed means that a camera is not as CameraPut.Expected describes it.
	ErrPreconditionFailed = &Error{Code: "precondition_failed", Message: "precondition failed"}
	// ErrNotOwner means that the caller is not the camera's owner.
	ErrNotOwner = &Error{Code: "not_owner", Message: "caller is not the camera's owner"}
	// ErrRefused means that admission found a resource exhausted.
	ErrRefused = &Error{Code: "refused", Message: "admission refused"}
	// ErrDuplicate means that another running process has the caller's name, or that the caller is below the cluster version.
	ErrDuplicate = &Error{Code: "duplicate", Message: "node name is in use"}
	// ErrUnavailable means that no control leader answered. The call may or may not have taken effect.
	ErrUnavailable = &Error{Code: "unavailable", Message: "no control leader is reachable"}
)

// Error returns the message.
func (e *Error) Error() string { return e.Message }

// Is reports whether target is an Error with the same code.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && e != nil && other.Code == e.Code
}

// WithMessage returns an error with e's code and the formatted message.
func (e *Error) WithMessage(format string, arguments ...any) *Error {
	return &Error{Code: e.Code, Message: fmt.Sprintf(format, arguments...)}
}
