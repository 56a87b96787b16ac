package ffmpeg

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
)

// Continuity tracks whether a stream's next frame has its references. Pictures without them have decoding
// errors that look like motion. The RTSP session continues at a keyframe after any loss, so a long interval between
// frames is only a lower frame rate. The zero value waits for a keyframe.
type Continuity struct {
	isDecodable  bool
	previousTime clock.Time
	interval     time.Duration
}

// AddFrame reports whether frame can be decoded.
func (c *Continuity) AddFrame(frame media.Frame) bool {
	interval := frame.Time.Sub(c.previousTime)
	c.isDecodable = frame.Keyframe || c.isDecodable
	c.previousTime, c.interval = frame.Time, min(max(interval, 0), time.Minute)
	return c.isDecodable
}

// GetInterval returns the time between the last two frames.
func (c *Continuity) GetInterval() time.Duration { return c.interval }

// Interrupt waits for the next keyframe, after the caller has dropped a frame.
func (c *Continuity) Interrupt() { c.isDecodable = false }
