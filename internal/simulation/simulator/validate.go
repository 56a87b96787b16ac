package simulator

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

const maxClockOffset = 100 * 365 * 24 * time.Hour

var cameraIDPattern = regexp.MustCompile(`^[A-Za-z0-9._-]{1,128}$`)

// Validate returns an error that names the first invalid field.
func (c CameraConfig) Validate() error {
	if !cameraIDPattern.MatchString(c.ID) {
		return fmt.Errorf("camera id is %q: use 1 to 128 letters, digits, dots, hyphens and underscores", c.ID)
	}
	c = c.applyDefaults()
	err := cmp.Or(
		c.Main.validate("main."),
		c.Sub.validate("sub."),
		checkRange("intrusions.mean_interval", c.Intrusions.MeanInterval, 0, 365*24*time.Hour),
		checkRange("intrusions.duration", c.Intrusions.Duration, time.Millisecond, maxFaultDuration),
		c.Behavior.validate(),
	)
	if err != nil {
		return fmt.Errorf("camera %s: %w", c.ID, err)
	}
	return nil
}

func (s StreamConfig) validate(prefix string) error {
	err := cmp.Or(
		checkRange(prefix+"bitrate_mbps", s.BitrateMbps, 0.01, 200),
		checkRange(prefix+"bitrate_variation", s.BitrateVariation, 0, 0.9),
		checkRange(prefix+"fps", s.FPS, 1, 120),
		checkRange(prefix+"gop", s.GOP, time.Millisecond, 2*time.Minute),
		checkRange(prefix+"keyframe_ratio", s.KeyframeRatio, 1, 100),
		checkChoice(prefix+"height", s.Height, 90, 180, 360, 720, 1080),
		checkRange(prefix+"slice_count", s.SliceCount, 1, 255),
	)
	if keyframeSize := s.getDeltaFrameSize() * s.KeyframeRatio; err == nil && keyframeSize > maxFrameSize {
		return fmt.Errorf(
			"%sbitrate_mbps is %v, which makes keyframes of %.0f bytes: lower it or keyframe_ratio to stay within %d bytes",
			prefix, s.BitrateMbps, keyframeSize, maxFrameSize)
	}
	return err
}

func (b Behavior) validate() error {
	if b.Username == "" && (b.Authentication != AuthenticationNone || b.Password != "") {
		return errors.New("behavior.username is empty: set it, or remove behavior.authentication and behavior.password")
	}
	if strings.ContainsAny(b.RedirectURL, "\r\n") {
		return fmt.Errorf("behavior.redirect_url is %q: remove the line break", b.RedirectURL)
	}
	return cmp.Or(
		checkRange("behavior.buffer_duration", b.BufferDuration, 100*time.Millisecond, 10*time.Minute),
		checkChoice("behavior.session_start", b.SessionStart, StartAtNextFrame, StartAtNextKeyframe, StartAtLastKeyframe),
		checkRange("behavior.drift_ppm", b.DriftPPM, -100_000, 100_000),
		checkRange("behavior.clock_offset", b.ClockOffset, -maxClockOffset, maxClockOffset),
		checkChoice("behavior.parameter_sets", b.ParameterSets,
			ParameterSetsBoth, ParameterSetsSDPOnly, ParameterSetsStreamOnly, ParameterSetsWrongSDP),
		checkRange("behavior.packet_size", b.PacketSize, 100, 65535),
		checkChoice("behavior.marker_bits", b.MarkerBits,
			MarkerBitsCorrect, MarkerBitsMissing, MarkerBitsEveryNALUnit, MarkerBitsEveryPacket),
		checkChoice("behavior.authentication", b.Authentication,
			AuthenticationNone, AuthenticationBasic, AuthenticationDigestMD5, AuthenticationDigestSHA256),
		checkRange("behavior.nonce_lifetime", b.NonceLifetime, 0, 24*time.Hour),
		checkRange("behavior.redirect_count", b.RedirectCount, 0, 1_000_000),
		checkRange("behavior.session_timeout", b.SessionTimeout, time.Second, 24*time.Hour),
		checkChoice("behavior.keepalive", b.Keepalive, KeepaliveAny, KeepaliveOptions, KeepaliveGetParameter),
	)
}

// Validate returns an error that names the first invalid field.
func (f Fault) Validate() error {
	f = f.applyDefaults()
	minDuration := time.Millisecond
	if f.Kind == FaultBitrate || f.Kind == FaultResolution || f.Kind == FaultClockStep {
		minDuration = 0
	}
	maxFactor := 100.0
	if f.Kind == FaultTrickle || f.Kind == FaultMalformed || f.Kind == FaultPacketLoss {
		maxFactor = 1
	}
	offsetError := checkRange("fault offset", f.Offset, -maxClockOffset, maxClockOffset)
	if f.Kind == FaultResend {
		offsetError = checkRange("fault offset", f.Offset, time.Millisecond, 10*time.Minute)
	}
	return cmp.Or(
		checkChoice("fault kind", f.Kind, ListFaultKinds()...),
		checkChoice("fault stream", f.Stream, "", MainStream, Substream),
		checkRange("fault duration", f.Duration, minDuration, maxFaultDuration),
		checkRange("fault spread", f.Spread, 0, maxFaultDuration),
		checkRange("fault factor", f.Factor, 0.0001, maxFactor),
		checkRange("fault period", f.Period, 100*time.Millisecond, maxFaultDuration),
		checkChoice("fault clock", f.Clock, ClockBoth, ClockRTP, ClockWall),
		offsetError,
	)
}

func checkRange[T cmp.Ordered](field string, value, minimum, maximum T) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("%s is %v: use a value from %v to %v", field, value, minimum, maximum)
}

func checkChoice[T comparable](field string, value T, choices ...T) error {
	if slices.Contains(choices, value) {
		return nil
	}
	return fmt.Errorf("%s is %#v: use one of %v", field, value, choices)
}
