package simulator

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

const maxFaultDuration = 24 * time.Hour

// FaultKind names a camera-side fault.
type FaultKind string

// Fault kinds. Parentheses give the defaults of the parameters.
const (
	// FaultVanish silences the camera's connections permanently, without FIN or RST, and answers no
	// new one for Duration. The GOPs of all its cameras restart at Start+Duration, and keyframes
	// are Factor (3) times as large for 5 s after each camera returns.
	FaultVanish FaultKind = "vanish"
	// FaultDisconnect closes the camera's connections, and closes new ones for Duration (100 ms).
	FaultDisconnect FaultKind = "disconnect"
	// FaultReboot is FaultDisconnect for Duration (1 s), after which the wall clock restarts at 1970.
	FaultReboot FaultKind = "reboot"
	// FaultFlap is FaultDisconnect during the first half of each Period (4 s).
	FaultFlap FaultKind = "flap"
	// FaultHangHandshake closes the camera's sessions. New connections get no reply, until the fault
	// ends, to their first request, their DESCRIBE, their SETUP or their PLAY, in rotation.
	FaultHangHandshake FaultKind = "hang_handshake"
	// FaultRejectAuth closes the camera's sessions and answers every request with 401.
	FaultRejectAuth FaultKind = "reject_auth"
	// FaultFreeze stops all output in the middle of a packet, with the connection open.
	FaultFreeze FaultKind = "freeze"
	// FaultFreezeVideo stops the video between frames. RTCP and keepalive replies continue.
	FaultFreezeVideo FaultKind = "freeze_video"
	// FaultBacklog withholds the video for Duration (15 s) and then sends all of it at once, also
	// to a session that reconnected in the meantime.
	FaultBacklog FaultKind = "backlog"
	// FaultBurst multiplies the frame sizes by Factor (15).
	FaultBurst FaultKind = "burst"
	// FaultBitrate multiplies the frame sizes by Factor (1.5). A zero Duration is permanent.
	FaultBitrate FaultKind = "bitrate"
	// FaultTrickle limits each session to Factor (0.05) times the stream's bitrate.
	FaultTrickle FaultKind = "trickle"
	// FaultCongest stalls and throttles each connection independently, handshakes included, in seeded
	// random phases of 0.2 to 8 s.
	FaultCongest FaultKind = "congest"
	// FaultSharedUplink passes all connections to the cameras of one injection through one link, which
	// carries Factor (0.8) times the bitrate of their streams. A second session takes a share of it.
	FaultSharedUplink FaultKind = "shared_uplink"
	// FaultMalformed makes the RTP packets of a share Factor (0.2) of the frames invalid.
	FaultMalformed FaultKind = "malformed"
	// FaultPacketLoss omits one RTP packet from a share Factor (0.05) of the frames.
	FaultPacketLoss FaultKind = "packet_loss"
	// FaultEndlessFrame sends fragments of one unfinished NAL unit, at Factor (10) times the bitrate.
	FaultEndlessFrame FaultKind = "endless_frame"
	// FaultResend repeats the last Offset (3 s) of frames, from a keyframe and with their original
	// timestamps, once in each Period (4 s) of Duration (1 s).
	FaultResend FaultKind = "resend"
	// FaultClockStep adds Offset (1 h), which may be negative, to the clocks that Clock selects.
	// They step back after Duration. A zero Duration is permanent.
	FaultClockStep FaultKind = "clock_step"
	// FaultResolution changes the picture size from the next keyframe. A zero Duration is permanent.
	FaultResolution FaultKind = "resolution"
	// FaultIntrusion shows a figure past the platform edge for Duration (3 s). It is logged as
	// EntryIntrusion, not as EntryFault, and is subject to MinIntrusionGap.
	FaultIntrusion FaultKind = "intrusion"
)

// ClockSelection selects the clocks that FaultClockStep changes.
type ClockSelection string

// Values of ClockSelection.
const (
	ClockBoth ClockSelection = "both" // the default
	ClockRTP  ClockSelection = "rtp"  // RTP timestamps
	ClockWall ClockSelection = "wall" // the NTP time of sender reports
)

// Fault is a temporary or permanent change to a camera. FaultKind says which parameters apply.
type Fault struct {
	Kind FaultKind `json:"kind" yaml:"kind"`
	// Stream restricts the fault to one stream. Empty means both. Intrusions always affect both.
	Stream Stream `json:"stream,omitzero" yaml:"stream"`
	// Start is on the simulator's clock. Zero or a past time means now.
	Start    clock.Time    `json:"start,omitzero" yaml:"-"`
	Duration time.Duration `json:"duration,omitzero" yaml:"duration"`
	// Spread extends Duration for each camera by a seeded random time in [0, Spread).
	Spread time.Duration  `json:"spread,omitzero" yaml:"spread"`
	Factor float64        `json:"factor,omitzero" yaml:"factor"`
	Period time.Duration  `json:"period,omitzero" yaml:"period"`
	Offset time.Duration  `json:"offset,omitzero" yaml:"offset"`
	Clock  ClockSelection `json:"clock,omitzero" yaml:"clock"`

	uplink *uplink // of FaultSharedUplink
}

var faultDefaults = map[FaultKind]Fault{
	FaultVanish:        {Factor: 3},
	FaultDisconnect:    {Duration: 100 * time.Millisecond},
	FaultReboot:        {Duration: time.Second},
	FaultFlap:          {},
	FaultHangHandshake: {},
	FaultRejectAuth:    {},
	FaultFreeze:        {},
	FaultFreezeVideo:   {},
	FaultBacklog:       {Duration: 15 * time.Second},
	FaultBurst:         {Factor: 15},
	FaultBitrate:       {Factor: 1.5},
	FaultTrickle:       {Factor: 0.05},
	FaultCongest:       {},
	FaultSharedUplink:  {Factor: 0.8},
	FaultMalformed:     {Factor: 0.2},
	FaultPacketLoss:    {Factor: 0.05},
	FaultEndlessFrame:  {Factor: 10},
	FaultResend:        {Offset: 3 * time.Second, Duration: time.Second},
	FaultClockStep:     {Offset: time.Hour},
	FaultResolution:    {},
	FaultIntrusion:     {Duration: 3 * time.Second},
}

// ListFaultKinds returns every fault kind in alphabetical order.
func ListFaultKinds() []FaultKind {
	return slices.Sorted(maps.Keys(faultDefaults))
}

func (f Fault) applyDefaults() Fault {
	defaults := faultDefaults[f.Kind]
	f.Duration = cmp.Or(f.Duration, defaults.Duration)
	f.Factor = cmp.Or(f.Factor, defaults.Factor, 1)
	f.Period = cmp.Or(f.Period, 4*time.Second)
	f.Offset = cmp.Or(f.Offset, defaults.Offset)
	f.Clock = cmp.Or(f.Clock, ClockBoth)
	return f
}
