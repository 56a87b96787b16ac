package mediaclock

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

// Converter turns the monotonic times of one session's frames into cluster times. The zero value is ready.
type Converter struct {
	offset    time.Duration
	stepCount int
	lastTime  clock.Time
}

// ConvertTime takes increasing times. It applies the clock's new steps only if mayStep is true, and reports whether
// it did. Otherwise its results increase too.
func (c *Converter) ConvertTime(monotonic clock.Time, reading clock.Reading, mayStep bool) (clock.Time, bool) {
	isFirst := c.lastTime == 0
	hasStepped := !isFirst && mayStep && len(reading.Steps) != c.stepCount
	if isFirst || hasStepped {
		c.offset, c.stepCount = reading.Offset, len(reading.Steps)
	} else {
		for _, step := range reading.Steps[c.stepCount:] {
			reading.Offset -= step.GetSize()
		}
		c.offset = max(reading.Offset, c.offset-monotonic.Sub(c.lastTime)/2)
	}
	c.lastTime = monotonic
	return monotonic.Add(c.offset), hasStepped
}

// GetStepCount returns how many of the clock's steps the last result of ConvertTime includes.
func (c *Converter) GetStepCount() int { return c.stepCount }
