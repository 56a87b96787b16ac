package cluster

import "github.com/faircam/faircam/internal/base/clock"

// RevivedVideo is a camera's video before Settings.BudgetExpiryTime that was stored after the change of the retention
// from 0. It is a Loss if it is missing before it expires.
type RevivedVideo struct {
	// RetentionRevision is that of the Settings for which Intervals are valid.
	RetentionRevision int64 `cbor:"RetentionRevision"`
	// Intervals are ordered and disjoint.
	Intervals []clock.Interval `cbor:"Intervals"`
}
