// Package rtsp pulls H.264 and H.265 video from cameras over RTSP or RTSPS with interleaved TCP, or over UDP
// from a camera that refuses TCP.
//
// Bytes pass from the connection through the depacketizer and assembler, which build access units, to
// the pipeline, which validates and times them. All of it runs on the goroutine that calls Session.Run.
// No error contains a credential, or the path or query of a URL.
package rtsp

import (
	"context"
	"errors"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/base"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/capture/mediaclock"
)

// maxSuspension is how long a silent session is kept. It covers a wait for the keyframe of a 60 s GOP.
const maxSuspension = 65 * time.Second

var errResumed = errors.New("the suspended session has video again")

// Options describes one stream of a camera.
type Options struct {
	URL                string // rtsp or rtsps, without credentials
	Username, Password string // as typed, not escaped
	// TLSFingerprint is the hexadecimal SHA-256 of the camera's certificate. If it is empty, the
	// certificate must be valid for the host under the system roots.
	TLSFingerprint string
	// Clock gives capture times. The default is the machine's clock.
	Clock *clock.Clock
	// IsRecording defers a step of Clock to the next keyframe, which gets cluster.CauseDiscontinuity as its lossBefore,
	// so that the gap lacks no frame. It also delivers the leading frames of every open GOP, since a join can put their
	// references before them. mp4mux.StartFilter removes them after a gap.
	IsRecording bool
	// GetRefreshMode is called for each frame. The default is cluster.RefreshByKeyframes.
	GetRefreshMode func() cluster.RefreshMode
	// CanMarkFrames, unless nil, reports whether the handler can keep media.Frame.IsUnverified. If it cannot, an
	// unexplained jump in time counts as a loss.
	CanMarkFrames func() bool
	// OnCorruption, unless nil, is called when frames begin to be discarded because of a corrupt one. A session may start
	// within a frame, so that does not count.
	OnCorruption func()
	// OnDiscard, unless nil, is called for each frame that is damaged or lacks its references, and so is not delivered.
	OnDiscard func()
	// CameraClock, unless nil, is shared with the camera's other stream.
	CameraClock *mediaclock.CameraClock
	// BatchReads reads the socket about ten times a second instead of at every packet. It saves most of
	// the CPU time and delays frames by up to 100 ms plus one frame interval, so use it for recording and
	// not for analysis. See journal/rtsp-receive-loop.md.
	BatchReads bool
	// A non-zero SamplingInterval says that only the first frame of each slot is urgent. Slots start where
	// capture time plus GetSamplingPhase is a multiple of the interval. The socket is then read when that
	// frame is due, which delays it by at most 2 ms plus one tick and saves the wakeups for the others.
	SamplingInterval time.Duration
	GetSamplingPhase func() time.Duration
	// GetUrgentTime, unless nil, returns the capture time of the next frame that must not wait longer than BatchReads
	// says. Earlier frames can wait 100 ms longer. It is called on the goroutine of Session.Run.
	GetUrgentTime func() clock.Time
	// IsWatched, unless nil, reports whether every frame is urgent, because somebody watches the stream live.
	IsWatched func() bool

	// Budget, unless nil, is shared with the other clients of the same device.
	Budget Budget

	// DialSocket replaces dialTCP in tests on a virtual clock.
	DialSocket func(ctx context.Context, address string) (Socket, error)
}

// Client connects to one stream repeatedly. Its methods and those of
// its sessions must not be called concurrently.
//
// When the watchdog ends a Run, the client keeps that connection suspended while the caller redials. If
// it has video before a new connection delivers a frame, Run continues it with the very next frame, so a
// backlog is recorded with its true capture times.
type Client struct {
	options            Options
	mapper             mediaclock.Mapper
	dialer             dialer
	suspended          *receiver
	suspendedAt        time.Time
	hasFrames          bool
	lastCause          cluster.GapCause
	forcesGetParameter bool
	tracker            progressTracker
	active             *pipeline // of the latest session
}

// Session is a stream that is set up and ready to play.
type Session struct {
	client     *Client
	negotiated *negotiation // nil when the session continues the suspended one
}

// NewClient returns a client that is not connected. The caller must close it.
func NewClient(options Options) *Client {
	if options.Clock == nil {
		options.Clock = clock.New()
	}
	return &Client{
		options: options, mapper: mediaclock.Mapper{CameraClock: options.CameraClock}, dialer: dialer{hosts: newHostDialer()},
	}
}

// Dial runs the handshake up to SETUP, for at most DialTimeout. After the camera rejects the credentials,
// Dial repeats that error without connecting for a time that doubles from 2 s to 1 minute.
func (c *Client) Dial(ctx context.Context) (*Session, error) {
	if c.pollSuspended() != nil {
		return &Session{client: c}, nil
	}
	negotiated, err := c.dialer.dial(ctx, c.options)
	if err != nil {
		if errors.Is(err, errSessionLimit) && c.suspended != nil { // The stalled session uses up the camera's limit.
			c.closeSuspended()
			err = newError(cluster.CauseCameraStalled, "%w, and %w", errSilent, err)
		}
		c.lastCause = GetCause(err)
		return nil, err
	}
	return &Session{client: c, negotiated: negotiated}, nil
}

// Close releases the connections that the client keeps between sessions.
func (c *Client) Close() {
	c.dialer.slowAttempt.abort()
	c.closeSuspended()
}

// Run plays the stream until ctx ends, handler fails, the connection fails or the watchdog finds no video.
// It always returns an error, and releases the session.
//
// The first frame is a keyframe, with the cause of the client's latest error as lossBefore if the client
// has delivered frames before, unless Run continues a suspended connection. A new session can repeat frames of an
// earlier one, with earlier times.
func (s *Session) Run(ctx context.Context, handler FrameHandler) error {
	client, negotiated := s.client, s.negotiated
	s.negotiated = nil
	err := errResumed
	if negotiated != nil {
		err = client.runReceiver(ctx, client.createReceiver(negotiated), handler)
	}
	if errors.Is(err, errResumed) {
		resumed := client.suspended
		if resumed == nil {
			return errors.New("rtsp: Run called on a released session")
		}
		client.suspended = nil
		client.dialer.slowAttempt.abort()
		err = client.runReceiver(ctx, resumed, handler)
	}
	client.lastCause = GetCause(err)
	return err
}

// IsResumed reports whether the session continues a suspended connection, and so needs no setup.
func (s *Session) IsResumed() bool { return s.negotiated == nil }

// Close releases a session that will not be run. After Run it does nothing.
func (s *Session) Close() {
	if s.negotiated != nil {
		s.negotiated.tearDown()
		s.negotiated = nil
	}
}

func (c *Client) createReceiver(negotiated *negotiation) *receiver {
	created := newReceiver(negotiated, c.options, &c.mapper)
	created.forcesGetParameter, created.tracker = c.forcesGetParameter, &c.tracker
	created.pipeline.parameters.refresh.hadKeyframes = c.active != nil &&
		c.active.parameters.refresh.hasPeriodicKeyframes()
	if c.hasFrames {
		created.pipeline.lossBefore = c.lastCause
	}
	return created
}

func (c *Client) runReceiver(ctx context.Context, active *receiver, handler FrameHandler) (err error) {
	c.active = &active.pipeline
	defer c.tracker.markDisconnected()
	if active.method == "" {
		err = active.startRequest(base.Play, time.Now())
	}
	if err == nil {
		err = active.receiveFrames(ctx, handler, func() error {
			if active.pipeline.deliveredCount > 0 {
				c.closeSuspended()
			}
			return c.pollSuspended()
		})
	}
	// A session that ends delivers its buffered frames, which the suspended session's video precedes.
	if active.pipeline.deliveredCount > 0 {
		c.hasFrames = true
		c.closeSuspended()
	}
	c.forcesGetParameter = active.needsGetParameter(time.Now())
	c.dialer.setsUpAllTracks = active.hasOtherTracks != active.mayNeedOtherTracks(err)
	if errors.Is(err, errSilent) && c.suspended == nil {
		c.suspended, c.suspendedAt = active, time.Now()
		return err
	}
	active.release()
	return err
}

// mayNeedOtherTracks reports whether a session that has ended with err could have failed because of its choice of tracks.
func (r *receiver) mayNeedOtherTracks(err error) bool {
	return r.packetCount == 0 && len(r.track.otherControls) > 0 && !errors.Is(err, errResumed) && !errors.Is(err, errSessionLimit)
}

// pollSuspended returns errResumed if the suspended connection has video, and nil otherwise.
func (c *Client) pollSuspended() error {
	if c.suspended == nil {
		return nil
	}
	found, err := c.suspended.pollVideo()
	if found {
		return errResumed
	}
	if err != nil || time.Since(c.suspendedAt) > maxSuspension {
		c.closeSuspended()
	}
	return nil
}

func (c *Client) closeSuspended() {
	if c.suspended != nil {
		c.suspended.release()
		c.suspended = nil
	}
}
