package rtsp

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/base"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/bitstream"
)

const (
	// ProbeTimeout is the longest that Probe blocks.
	ProbeTimeout = 10 * time.Second
	// A probe measures from a keyframe to the first keyframe after minProbeDuration, or for maxProbeDuration.
	minProbeDuration = 900 * time.Millisecond
	maxProbeDuration = 3 * time.Second
	// probePlayDuration is the wait for the refusal of a device that counts its sessions at PLAY.
	probePlayDuration = 500 * time.Millisecond
	// probeCloseDuration is the wait for a device that accepts PLAY and then closes the connection.
	probeCloseDuration = 30 * time.Millisecond
)

// StreamInfo is what Probe measured.
type StreamInfo struct {
	Codec           media.Codec
	Width, Height   int
	FramesPerSecond float64
	BitrateMbps     float64
	Keyframe        media.Frame // the first one, which owns its Data
}

// Probe connects once and measures a short part of the stream.
func Probe(ctx context.Context, options Options) (StreamInfo, error) {
	ctx, cancel := context.WithTimeout(ctx, ProbeTimeout)
	defer cancel()
	isCorrupt := false
	options.OnCorruption = func() { isCorrupt = true }
	client := NewClient(options)
	defer client.Close()
	session, err := client.dialOnce(ctx)
	if err != nil {
		return StreamInfo{}, err
	}
	var info StreamInfo
	var frameCount, byteCount int
	measureFrame := func(frame media.Frame, _ cluster.GapCause) error {
		if frameCount == 0 {
			format := bitstream.ParseFormat(frame.Parameters.Codec, frame.Parameters.SPS)
			info = StreamInfo{Codec: frame.Parameters.Codec, Width: format.Width, Height: format.Height, Keyframe: frame}
			info.Keyframe.Data, info.Keyframe.Buffer = bytes.Clone(frame.Data), nil
		} else {
			elapsed := frame.Time.Sub(info.Keyframe.Time)
			info.FramesPerSecond = float64(frameCount) / elapsed.Seconds()
			info.BitrateMbps = float64(byteCount) * 8e-6 / elapsed.Seconds()
			if frame.Keyframe && elapsed >= minProbeDuration || elapsed >= maxProbeDuration {
				return context.Canceled
			}
		}
		frameCount, byteCount = frameCount+1, byteCount+len(frame.Data)
		return nil
	}
	if err = session.Run(ctx, measureFrame); client.dialer.setsUpAllTracks && ctx.Err() == nil {
		if second, dialErr := client.dialOnce(ctx); dialErr == nil {
			err = second.Run(ctx, measureFrame)
		}
	}
	switch {
	case frameCount > 0:
		return info, nil
	case errors.Is(err, context.DeadlineExceeded) && isCorrupt:
		return info, newError(cluster.CauseCorruptStream, "camera sent no intact keyframe, but frames that are malformed, "+
			"incomplete or above %d MiB: lower its quality, or check its packet loss", media.MaxFrameSize>>20)
	case errors.Is(err, context.DeadlineExceeded):
		return info, newError(cluster.CauseCameraStalled,
			"camera accepted the session but sent no keyframe in time: shorten its keyframe interval, or declare "+
				"intra_refresh if it has no keyframes")
	default:
		return info, err
	}
}

// dialOnce runs one handshake for as long as ctx allows.
func (c *Client) dialOnce(ctx context.Context) (*Session, error) {
	attempt := newHandshake(c.options, c.dialer.hosts)
	attempt.setsUpAllTracks = c.dialer.setsUpAllTracks
	negotiated, err := negotiateStream(ctx, attempt)
	return &Session{client: c, negotiated: negotiated}, err
}

// ProbeSession returns the error with which the device refuses another session of the stream. It releases a session that
// it gets at most probeCloseDuration after the response to PLAY, since another stream may be dialing for that session.
func ProbeSession(ctx context.Context, options Options) error {
	ctx, cancel := context.WithTimeout(ctx, ProbeTimeout)
	defer cancel()
	client := NewClient(options)
	defer client.Close()
	session, err := client.dialOnce(ctx)
	if err != nil {
		return err
	}
	return client.createReceiver(session.negotiated).probePlay(ctx)
}

// probePlay returns the device's refusal of PLAY, and releases the session.
func (r *receiver) probePlay(ctx context.Context) error {
	defer r.release()
	ctx, cancel := context.WithTimeout(ctx, probePlayDuration)
	defer cancel()
	if err := r.startRequest(base.Play, time.Now()); err != nil {
		return err
	}
	r.pipeline.handler = func(media.Frame, cluster.GapCause) error { return nil }
	var err error
	for err == nil && r.unanswered {
		err = cmp.Or(r.receiveOnce(), ctx.Err())
	}
	if err == nil {
		_ = r.socket.SetReadDeadline(time.Now().Add(probeCloseDuration))
		_, err = r.readSocket(blockingReadSize)
	}
	return err
}
