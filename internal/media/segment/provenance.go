package segment

import "github.com/faircam/faircam/internal/base/clock"

// Provenance is what a writer knows about the session from which it has a segment. It travels with the segment's
// writes and is not stored, so a read returns it only for a camera's latest segments. A zero field is unknown.
type Provenance struct {
	// SourceStart is the writer's cluster.Camera.GetSourceStart for the session.
	SourceStart clock.Time `cbor:"1,keyasint,omitzero"`
	// These describe the keyframe that follows the segment, as the fields of cluster.NextKeyframe do.
	NextHash     uint64     `cbor:"2,keyasint,omitzero"`
	NextEarliest clock.Time `cbor:"3,keyasint,omitzero"`
	NextLatest   clock.Time `cbor:"4,keyasint,omitzero"`
}
