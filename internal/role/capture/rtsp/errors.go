package rtsp

import (
	"errors"
	"fmt"

	"github.com/faircam/faircam/internal/cluster"
)

var (
	// errSilent is the watchdog's error. The connection is intact and may deliver again.
	errSilent         = errors.New("camera sent no video")
	errClosedByCamera = errors.New("camera closed the connection")
	// errSessionLimit means that the camera may accept a session once another is closed.
	errSessionLimit = errors.New("it may have too many sessions")
)

type causeError struct {
	error
	cause cluster.GapCause
}

func (e *causeError) Unwrap() error { return e.error }

func newError(cause cluster.GapCause, format string, arguments ...any) error {
	return &causeError{error: fmt.Errorf(format, arguments...), cause: cause}
}

// GetCause returns the gap cause for an error from Dial, Run or Probe.
func GetCause(err error) cluster.GapCause {
	if classified, ok := errors.AsType[*causeError](err); ok {
		return classified.cause
	}
	return cluster.CauseCameraUnreachable
}

// IsClassified reports whether err is one of this package's explanations, which quote nothing that a camera has sent.
func IsClassified(err error) bool {
	_, isClassified := errors.AsType[*causeError](err)
	return isClassified
}
