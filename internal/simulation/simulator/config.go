package simulator

import (
	"cmp"
	"time"
)

// Stream names one of a camera's two streams.
type Stream string

// The streams of a camera.
const (
	MainStream Stream = "main"
	Substream  Stream = "sub"
)

// CameraConfig describes one simulated camera. Only ID is required.
type CameraConfig struct {
	// ID is 1 to 128 letters, digits, dots, hyphens and underscores. It appears in the URLs.
	ID         string          `json:"id" yaml:"id"`
	Main       StreamConfig    `json:"main,omitzero" yaml:"main"`
	Sub        StreamConfig    `json:"sub,omitzero" yaml:"sub"`
	Intrusions IntrusionConfig `json:"intrusions,omitzero" yaml:"intrusions"`
	Behavior   Behavior        `json:"behavior,omitzero" yaml:"behavior"`
}

// StreamConfig describes one stream. A zero field takes its default.
type StreamConfig struct {
	// BitrateMbps defaults to 4 for the main stream and 1 for the substream. The minimum is 0.01.
	BitrateMbps float64 `json:"bitrate_mbps,omitzero" yaml:"bitrate_mbps"`
	// BitrateVariation in 0..0.9 scales each second by a random factor in 1 ± BitrateVariation.
	BitrateVariation float64 `json:"bitrate_variation,omitzero" yaml:"bitrate_variation"`
	// FPS is the frame rate, 1 to 120. The default is 25.
	FPS int `json:"fps,omitzero" yaml:"fps"`
	// GOP is the keyframe interval, at most 2 minutes. The default is 1 s.
	GOP time.Duration `json:"gop,omitzero" yaml:"gop"`
	// KeyframeRatio is the size of a keyframe divided by that of a P-frame. The default is 15.
	KeyframeRatio float64 `json:"keyframe_ratio,omitzero" yaml:"keyframe_ratio"`
	// Height of the 16:9 picture: 90, 180, 360, 720 or 1080. The default suits the bitrate.
	Height int `json:"height,omitzero" yaml:"height"`
	// BFrames sends two B-frames after each P-frame, and rounds the GOP up to 3n+1 frames.
	BFrames bool `json:"b_frames,omitzero" yaml:"b_frames"`
	// SliceCount is the number of slices of the scene, 1 to 255 and at most one per macroblock.
	// The on-screen clock of a picture with Height 360 or more is one more slice.
	SliceCount int `json:"slice_count,omitzero" yaml:"slice_count"`
}

// MinIntrusionGap is the least time between two intrusions on one camera. An intrusion that would
// start earlier is postponed, so that each one is a separate alert.
const MinIntrusionGap = 6 * time.Second

// IntrusionConfig schedules random intrusions.
type IntrusionConfig struct {
	// MeanInterval is the mean time between onsets on this camera. Zero disables them.
	MeanInterval time.Duration `json:"mean_interval,omitzero" yaml:"mean_interval"`
	// Duration is how long the figure is visible. The default is 3 s.
	Duration time.Duration `json:"duration,omitzero" yaml:"duration"`
}

// Behavior holds the permanent deviations of a camera model. The zero value is a conforming camera
// without authentication. Deviations that start at some instant are Faults.
type Behavior struct {
	// BufferDuration is how far a session may lag before frames are discarded. The default is 2 s.
	BufferDuration time.Duration `json:"buffer_duration,omitzero" yaml:"buffer_duration"`
	// SessionStart selects the first frame of a session.
	SessionStart SessionStart `json:"session_start,omitzero" yaml:"session_start"`

	// DropsBeforePacketizing makes discarded frames leave no hole in the RTP sequence numbers.
	DropsBeforePacketizing bool `json:"drops_before_packetizing,omitzero" yaml:"drops_before_packetizing"`
	// SingleSession answers SETUP and PLAY with 453 while another session plays the same stream.
	SingleSession bool `json:"single_session,omitzero" yaml:"single_session"`

	// WrapTimestamp makes the RTP timestamp wrap 2 s into each session.
	WrapTimestamp bool `json:"wrap_timestamp,omitzero" yaml:"wrap_timestamp"`
	// WrapSequence makes the RTP sequence number wrap about 2 s into each session.
	WrapSequence bool `json:"wrap_sequence,omitzero" yaml:"wrap_sequence"`
	// DriftPPM is the rate error of the camera's RTP and wall clocks, in parts per million.
	DriftPPM float64 `json:"drift_ppm,omitzero" yaml:"drift_ppm"`
	// ClockOffset is added to the wall clock in sender reports and Date headers.
	ClockOffset time.Duration `json:"clock_offset,omitzero" yaml:"clock_offset"`
	// ClockAt1970 starts the wall clock at the Unix epoch when the camera is added.
	ClockAt1970     bool `json:"clock_at_1970,omitzero" yaml:"clock_at_1970"`
	NoSenderReports bool `json:"no_sender_reports,omitzero" yaml:"no_sender_reports"`

	ParameterSets ParameterSetMode `json:"parameter_sets,omitzero" yaml:"parameter_sets"`
	// MalformedHeaders sends invalid Session, Transport, RTP-Info, Range and Date values, and
	// invalid optional SDP lines.
	MalformedHeaders bool `json:"malformed_headers,omitzero" yaml:"malformed_headers"`
	// AudioTrack and MetadataTrack list a G.711 and an ONVIF metadata track before the video track.
	AudioTrack    bool `json:"audio_track,omitzero" yaml:"audio_track"`
	MetadataTrack bool `json:"metadata_track,omitzero" yaml:"metadata_track"`
	// UnsolicitedTracks sends those tracks even to a client that did not set them up.
	UnsolicitedTracks bool `json:"unsolicited_tracks,omitzero" yaml:"unsolicited_tracks"`

	// PacketSize is the largest RTP packet, 100 to 65,535 bytes. The default is 1,400.
	PacketSize int `json:"packet_size,omitzero" yaml:"packet_size"`
	// PacketAtATime writes each RTP packet to the socket separately, instead of each frame.
	PacketAtATime bool `json:"packet_at_a_time,omitzero" yaml:"packet_at_a_time"`
	// AggregateNALUnits combines small NAL units in STAP-A packets.
	AggregateNALUnits bool          `json:"aggregate_nal_units,omitzero" yaml:"aggregate_nal_units"`
	MarkerBits        MarkerBitMode `json:"marker_bits,omitzero" yaml:"marker_bits"`

	// Authentication defaults to AuthenticationDigestMD5 when Username is set.
	Authentication Authentication `json:"authentication,omitzero" yaml:"authentication"`
	Username       string         `json:"username,omitzero" yaml:"username"`
	Password       string         `json:"password,omitzero" yaml:"password"`
	// DigestQOP requires qop=auth with an increasing nonce count.
	DigestQOP bool `json:"digest_qop,omitzero" yaml:"digest_qop"`
	// NonceLifetime is the age at which a Digest nonce is refused with stale=true. Zero is unlimited.
	NonceLifetime time.Duration `json:"nonce_lifetime,omitzero" yaml:"nonce_lifetime"`
	// ONVIFMedia1 offers only the Media service, and GetCapabilities in place of GetServices.
	ONVIFMedia1 bool `json:"onvif_media1,omitzero" yaml:"onvif_media1"`
	// ONVIFUsernameToken requires a WS-Security token from within 5 s of the camera's clock, in place of Authentication.
	ONVIFUsernameToken bool `json:"onvif_username_token,omitzero" yaml:"onvif_username_token"`
	// SDCard records the main stream, and replays it by ONVIF.
	SDCard bool `json:"sd_card,omitzero" yaml:"sd_card"`
	// PTZ adds the PTZ service. The position does not change the picture.
	PTZ bool `json:"ptz,omitzero" yaml:"ptz"`
	// TLS serves the camera over RTSPS only, with the self-signed certificate in Status.
	TLS bool `json:"tls,omitzero" yaml:"tls"`
	// RedirectCount is the number of same-host redirects before DESCRIBE succeeds.
	RedirectCount int `json:"redirect_count,omitzero" yaml:"redirect_count"`
	// RedirectURL redirects every DESCRIBE to this URL.
	RedirectURL string `json:"redirect_url,omitzero" yaml:"redirect_url"`

	// SessionTimeout closes a session that sends no keepalive for this long. The default is 60 s.
	SessionTimeout time.Duration `json:"session_timeout,omitzero" yaml:"session_timeout"`
	Keepalive      KeepaliveMode `json:"keepalive,omitzero" yaml:"keepalive"`
	// RejectOtherKeepalive answers the keepalive method that is not honored with 501 instead of 200.
	RejectOtherKeepalive bool `json:"reject_other_keepalive,omitzero" yaml:"reject_other_keepalive"`
}

// SessionStart selects the first frame that a session receives.
type SessionStart string

// Values of SessionStart.
const (
	StartAtNextFrame    SessionStart = "next_frame" // the default; usually in the middle of a GOP
	StartAtNextKeyframe SessionStart = "next_keyframe"
	StartAtLastKeyframe SessionStart = "last_keyframe" // the session opens with a backlog of up to one GOP
)

// ParameterSetMode selects where the SPS and PPS are sent.
type ParameterSetMode string

// Values of ParameterSetMode.
const (
	ParameterSetsBoth       ParameterSetMode = "both" // the default
	ParameterSetsSDPOnly    ParameterSetMode = "sdp_only"
	ParameterSetsStreamOnly ParameterSetMode = "stream_only"
	ParameterSetsWrongSDP   ParameterSetMode = "wrong_sdp" // the SDP describes another resolution
)

// MarkerBitMode selects which RTP packets have the marker bit.
type MarkerBitMode string

// Values of MarkerBitMode.
const (
	MarkerBitsCorrect      MarkerBitMode = "correct" // the default: the last packet of each frame
	MarkerBitsMissing      MarkerBitMode = "missing"
	MarkerBitsEveryNALUnit MarkerBitMode = "every_nal_unit"
	MarkerBitsEveryPacket  MarkerBitMode = "every_packet"
)

// Authentication is an RTSP authentication scheme.
type Authentication string

// Values of Authentication.
const (
	AuthenticationNone         Authentication = "none"
	AuthenticationBasic        Authentication = "basic"
	AuthenticationDigestMD5    Authentication = "digest_md5"
	AuthenticationDigestSHA256 Authentication = "digest_sha256"
)

// KeepaliveMode selects what restarts the session timeout.
type KeepaliveMode string

// Values of KeepaliveMode.
const (
	KeepaliveAny          KeepaliveMode = "any" // the default: any request or RTCP packet
	KeepaliveOptions      KeepaliveMode = "options"
	KeepaliveGetParameter KeepaliveMode = "get_parameter"
)

func (c CameraConfig) applyDefaults() CameraConfig {
	c.Main = c.Main.applyDefaults(4)
	c.Sub = c.Sub.applyDefaults(1)
	c.Intrusions.Duration = cmp.Or(c.Intrusions.Duration, 3*time.Second)
	c.Behavior = c.Behavior.applyDefaults()
	return c
}

func (s StreamConfig) applyDefaults(bitrateMbps float64) StreamConfig {
	s.BitrateMbps = cmp.Or(s.BitrateMbps, bitrateMbps)
	s.FPS = cmp.Or(s.FPS, 25)
	s.GOP = cmp.Or(s.GOP, time.Second)
	s.KeyframeRatio = cmp.Or(s.KeyframeRatio, 15)
	s.SliceCount = cmp.Or(s.SliceCount, 1)
	s.Height = cmp.Or(s.Height, s.chooseHeight())
	return s
}

func (b Behavior) applyDefaults() Behavior {
	b.BufferDuration = cmp.Or(b.BufferDuration, 2*time.Second)
	b.SessionStart = cmp.Or(b.SessionStart, StartAtNextFrame)
	b.ParameterSets = cmp.Or(b.ParameterSets, ParameterSetsBoth)
	b.PacketSize = cmp.Or(b.PacketSize, 1400)
	b.MarkerBits = cmp.Or(b.MarkerBits, MarkerBitsCorrect)
	if b.Username != "" {
		b.Authentication = cmp.Or(b.Authentication, AuthenticationDigestMD5)
	}
	b.Authentication = cmp.Or(b.Authentication, AuthenticationNone)
	b.SessionTimeout = cmp.Or(b.SessionTimeout, time.Minute)
	b.Keepalive = cmp.Or(b.Keepalive, KeepaliveAny)
	return b
}

// getGOPLength returns the keyframe interval in frames.
func (s StreamConfig) getGOPLength() uint64 {
	frameCount := uint64(max(1, s.GOP.Seconds()*float64(s.FPS)+0.5))
	if s.BFrames {
		return (frameCount+1)/3*3 + 1
	}
	return frameCount
}

// getDeltaFrameSize returns the mean size in bytes of a frame that is not a keyframe.
func (s StreamConfig) getDeltaFrameSize() float64 {
	gopLength := float64(s.getGOPLength())
	return s.BitrateMbps * 1e6 / 8 * gopLength / float64(s.FPS) / (gopLength - 1 + s.KeyframeRatio)
}

// chooseHeight returns the largest picture, up to 720 lines, whose keyframe fits its byte budget.
func (s StreamConfig) chooseHeight() int {
	switch keyframeSize := s.getDeltaFrameSize() * s.KeyframeRatio; {
	case keyframeSize >= 100_000 && s.BitrateMbps > 1:
		return 720
	case keyframeSize >= 36_000:
		return 360
	case keyframeSize >= 9_000:
		return 180
	default:
		return 90
	}
}
