package rtsp

import (
	"errors"
	"io"
	"sync"
	"syscall"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/base"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/capture/mediaclock"
)

// Progress is the state of a client as of its latest read.
type Progress struct {
	// IsConnected is true from the response to PLAY until the session ends or is suspended.
	IsConnected bool
	ClockHealth mediaclock.Health
	Defects     Defects // of the latest session
	// AssumesIntraRefresh is true while a stream with cluster.RefreshUndeclared is recorded without a keyframe.
	AssumesIntraRefresh bool

	// isDiscarding is true from a loss until the next keyframe.
	isDiscarding bool
	// nextArrival is when the next frame is due. It is zero before the client's first frame.
	nextArrival clock.Time
	// The session leaves its socket unread for sleepDuration from readAt.
	readAt        clock.Time
	sleepDuration time.Duration
}

// GetReceiveDelay returns for how long the next frame is overdue, apart from the session's own batching of reads.
// now is a clock.Reading.Monotonic. It returns false before the client's first frame.
func (p Progress) GetReceiveDelay(now clock.Time) (time.Duration, bool) {
	return max(now.Sub(p.nextArrival)-min(now.Sub(p.readAt), p.sleepDuration), 0), p.HasFrames()
}

// HasDiscardedUntil reports whether the session has received frames up to t, a clock.Reading.Monotonic, and discards them
// because of a loss. Nothing from before t can then follow.
func (p Progress) HasDiscardedUntil(t clock.Time) bool { return p.isDiscarding && p.nextArrival > t }

// HasFrames reports whether any frame has arrived, decodable or not.
func (p Progress) HasFrames() bool { return p.nextArrival != 0 }

// progressTracker passes a client's Progress to other goroutines.
type progressTracker struct {
	mutex    sync.Mutex
	progress Progress
}

// GetProgress may be called concurrently with the client's other methods.
func (c *Client) GetProgress() Progress {
	c.tracker.mutex.Lock()
	defer c.tracker.mutex.Unlock()
	return c.tracker.progress
}

func (t *progressTracker) markDisconnected() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.progress.IsConnected = false
}

func (r *receiver) publishProgress(sleepDuration time.Duration) {
	timing := r.pipeline.timing
	r.defects.IgnoredUnitCount, r.defects.CorruptFrameCount = r.depacketizer.ignoredCount, r.pipeline.corruptCount
	nextArrival := timing.GetNextArrival()
	if nextArrival != 0 && r.depacketizer.marked { // A complete frame waits for the first packet of the next one.
		nextArrival = nextArrival.Add(timing.GetFrameInterval())
	}
	r.tracker.mutex.Lock()
	defer r.tracker.mutex.Unlock()
	r.tracker.progress = Progress{
		IsConnected: r.method != base.Play || !r.unanswered, ClockHealth: timing.GetHealth(), Defects: r.defects,
		nextArrival: max(nextArrival, r.tracker.progress.nextArrival), readAt: r.arrival, sleepDuration: sleepDuration,
		isDiscarding:        !r.pipeline.decodable && len(r.pipeline.buffered) == 0,
		AssumesIntraRefresh: r.pipeline.assumesIntraRefresh,
	}
}

// GetSessionClock returns the clock of the session whose frame a FrameHandler is handling. It differs between
// sessions, whose frames can overlap.
func (c *Client) GetSessionClock() *mediaclock.Session { return c.active.timing }

// GetClockStepCount returns how many steps of Options.Clock the time of that frame includes.
func (c *Client) GetClockStepCount() int { return c.active.converter.GetStepCount() }

// SetCredentials replaces the credentials of later sessions. New ones restart the backoff after rejected logins.
func (c *Client) SetCredentials(username, password string) {
	if username != c.options.Username || password != c.options.Password {
		c.options.Username, c.options.Password = username, password
		c.dialer.retryAt, c.dialer.delays = time.Time{}, nil
	}
}

// IsSessionLimit reports whether the camera's answer in err says that it may have too many sessions.
func IsSessionLimit(err error) bool { return errors.Is(err, errSessionLimit) }

// IsRefusal reports whether err means that the camera answered with an error or closed the connection, as one does
// that allows a single session.
func IsRefusal(err error) bool {
	return MayBeSessionLimit(err) || GetCause(err) == cluster.CauseUnsupportedStream || errors.Is(err, syscall.ECONNREFUSED)
}

// MayBeSessionLimit reports whether the camera has answered that it is at its limit, or closed an established connection.
func MayBeSessionLimit(err error) bool {
	return IsSessionLimit(err) || errors.Is(err, errClosedByCamera) || errors.Is(err, io.EOF) ||
		errors.Is(err, syscall.ECONNRESET)
}
