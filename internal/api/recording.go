package api

import "time"

// EstimatedSizeHeader gives the approximate number of bytes of an evidence download.
const EstimatedSizeHeader = "Faircam-Estimated-Size"

const (
	// MaxSegmentBatchLength is the most segments that one GET /segments.tar reads.
	MaxSegmentBatchLength = 1000
	// FailedEntrySuffix ends the name of an entry of that archive that has a Problem instead of a segment.
	FailedEntrySuffix = ".error"
)

// Segment describes about one second of acknowledged video.
type Segment struct {
	ID             string    `json:"id"`
	Camera         string    `json:"camera"`
	Start          time.Time `json:"start"`
	End            time.Time `json:"end"`
	Size           int64     `json:"size"`
	CRC32C         uint32    `json:"crc32c" format:"int64"`
	Machines       []string  `json:"machines" doc:"Machines that hold a copy or its parity. One that answered late may be missing."`
	ParityMachines []string  `json:"parity_machines,omitempty" doc:"Those of machines that hold only parity, from which the segment can be rebuilt."`
	// TimeErrorMillis is segment.AssumedTimeError for a segment that has no stored time error.
	TimeErrorMillis int64 `json:"time_error_ms" doc:"Each frame was captured at its stored time, or up to this many milliseconds earlier."`
	Unverified      bool  `json:"unverified,omitempty" doc:"True if frames that these refer to may be missing, so that the pictures may be damaged."`
	FromSDCard      bool  `json:"from_sd_card,omitempty" doc:"True if the video was fetched from the camera's SD card after a gap."`
	// AcknowledgedAt is set in segment events only.
	AcknowledgedAt *time.Time `json:"acknowledged_at,omitempty"`
}

// Gap is an interval without video.
type Gap struct {
	Camera  string     `json:"camera"`
	Start   time.Time  `json:"start"`
	End     *time.Time `json:"end" doc:"Null while the gap is open."`
	Cause   string     `json:"cause"`
	Message string     `json:"message,omitempty"`
}

// Interval is the half-open range [Start, End).
type Interval struct {
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}

// Timeline is everything that happened to one camera in an interval.
type Timeline struct {
	Interval
	Recorded   []Interval `json:"recorded"`
	Gaps       []Gap      `json:"gaps"`
	Unverified []Interval `json:"unverified,omitempty" doc:"The parts of recorded whose pictures may be damaged: from a jump in time that may hide discarded frames, to the next keyframe."`
	NextStart  *time.Time `json:"next_start,omitempty" doc:"Set when recorded and gaps stop at this time because of recorded_limit. Request the rest with it as start."`
	Holds      []Hold     `json:"holds"`
	Alerts     []Alert    `json:"alerts" doc:"Newest first."`
	// AlertsTruncated is true when the interval has older alerts than those in Alerts.
	AlertsTruncated bool `json:"alerts_truncated"`
}

// HoldRequest is the body of POST /cameras/{id}/holds.
type HoldRequest struct {
	Start  time.Time `json:"start"`
	End    time.Time `json:"end"`
	Reason string    `json:"reason" required:"false" maxLength:"1000"`
}

// Hold keeps an interval of a camera's video past retention until it is released.
type Hold struct {
	ID     string `json:"id"`
	Camera string `json:"camera"`
	Cell   string `json:"cell,omitempty" doc:"In a hub's list, the cell that keeps the video."`
	HoldRequest
	Pending   bool       `json:"pending" doc:"True until every record node with the video has stored the hold. Until then, a node that control cannot reach may delete its copy."`
	Lost      []Interval `json:"lost,omitempty" doc:"The parts whose video was recorded and is lost."`
	CreatedBy string     `json:"created_by"`
	CreatedAt time.Time  `json:"created_at"`
}

// PlaybackLinkRequest is the body of POST /cameras/{id}/playback-links.
type PlaybackLinkRequest struct {
	Start        *time.Time `json:"start,omitempty" doc:"Without start and end, the link is a live view."`
	End          *time.Time `json:"end,omitempty"`
	TTLSeconds   int        `json:"ttl_seconds,omitempty" minimum:"1" maximum:"86400" doc:"Default 3600."`
	UntilRevoked bool       `json:"until_revoked,omitempty" doc:"For a video wall: a live link that lasts as long as the API token that creates it."`
}

// PlaybackLink holds URLs that need no Authorization header until they expire.
type PlaybackLink struct {
	HLSURL     string    `json:"hls_url"`
	MP4URL     string    `json:"mp4_url,omitempty" doc:"Absent for a live view."`
	LiveMP4URL string    `json:"live_mp4_url,omitempty" doc:"Only for a live view. Add &stream=sub for the substream."`
	RTSPURL    string    `json:"rtsp_url,omitempty" doc:"Only for a live view, on a gateway with --rtsp-listen. Replace /main with /sub for the substream."`
	ExpiresAt  time.Time `json:"expires_at"`
}
