package cluster

import "github.com/faircam/faircam/internal/base/clock"

// GapCause explains why an interval of a camera has no video.
type GapCause string

// Causes on the camera's side.
const (
	CauseCameraUnreachable    GapCause = "camera_unreachable"
	CauseCameraStalled        GapCause = "camera_stalled" // connected, but it sent no frames or skipped some
	CauseAuthenticationFailed GapCause = "authentication_failed"
	CauseUnsupportedStream    GapCause = "unsupported_stream" // wrong path, or no H.264 or H.265 track
	CauseOverRate             GapCause = "over_rate"
	CauseCorruptStream        GapCause = "corrupt_stream"
)

// Causes on the cluster's side.
const (
	CauseStarting           GapCause = "starting" // from admission or reconfiguration to the first keyframe
	CauseCaptureFailover    GapCause = "capture_failover"
	CauseCaptureStalled     GapCause = "capture_stalled" // the capture node was paused, or too slow to read the camera
	CauseStorageUnavailable GapCause = "storage_unavailable"
	CauseExpired            GapCause = "expired"
	CauseDiskFull           GapCause = "disk_full"   // deleted before its retention ended
	CauseUnavailable        GapCause = "unavailable" // stored on nodes that are unreachable now
	CauseDataLost           GapCause = "data_lost"
	// CauseDiscontinuity separates two sessions whose join is not proved. Frames may be missing, or none.
	CauseDiscontinuity GapCause = "discontinuity"
	CauseCameraRemoved GapCause = "camera_removed"
)

// IsCameraFault reports whether c is on the camera's side.
func (c GapCause) IsCameraFault() bool {
	return c.IsConnectionFailure() || c == CauseAuthenticationFailed || c == CauseUnsupportedStream || c == CauseOverRate ||
		c == CauseCorruptStream
}

// IsConnectionFailure reports whether c is a symptom that a capture node's own link or CPU can also cause.
func (c GapCause) IsConnectionFailure() bool {
	return c == CauseCameraUnreachable || c == CauseCameraStalled
}

// GapNodeSeparator precedes Gap.Node in the ID of a gap event, because the index of stored gaps lacks that field.
const GapNodeSeparator = "@"

// GatewayGapNode follows GapNodeSeparator in an event of a gateway, which has no session. No node has that name.
const GatewayGapNode = "*"

// NextKeyframe describes the keyframe that follows a written segment in its writer's session. It lets a successor
// whose video starts with that keyframe prove the join.
type NextKeyframe struct {
	SegmentEnd clock.Time `cbor:"1,keyasint"`
	Hash       uint64     `cbor:"2,keyasint"`
	Earliest   clock.Time `cbor:"3,keyasint"`
	Latest     clock.Time `cbor:"4,keyasint"`
	// SegmentChecksum is the CRC32C of the segment's plaintext.
	SegmentChecksum uint32 `cbor:"5,keyasint"`
}
