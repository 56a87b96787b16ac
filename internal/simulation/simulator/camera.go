package simulator

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/simulation/content"
	"github.com/faircam/faircam/internal/simulation/marker"
)

const (
	// maxScheduledCount limits the faults of a stream, and the retained intrusions of a camera.
	maxScheduledCount = 4096
	// pastIntrusionCount intrusions are retained for frames that are sent late.
	pastIntrusionCount = 256
)

// The purposes for which a camera draws seeded random numbers.
const (
	randomPhase = iota + 1
	randomGOPPhase
	randomBitrate
	randomIntrusion
	randomSpread
	randomDefect
	randomCongestion
)

// camera is one simulated camera. A new configuration replaces the whole value.
type camera struct {
	simulator *Simulator
	config    CameraConfig
	hash      uint64
	seed      uint64
	generator *content.Generator
	addedAt   clock.Time
	streams   [2]*videoStream
	head      *ptzHead
	ctx       context.Context // ends when the camera is removed
	cancel    context.CancelFunc

	connectionCount atomic.Uint64 // ever accepted
	sessionCount    atomic.Int64  // playing now

	mutex                sync.Mutex
	intrusions           []intrusion
	intrusionCount       int
	randomIntrusionCount uint64
	nextRandomIntrusion  clock.Time
}

func newCamera(simulator *Simulator, config CameraConfig, seed uint64, generator *content.Generator) *camera {
	c := &camera{
		simulator: simulator, config: config, hash: marker.HashCameraID(config.ID),
		seed: seed, generator: generator, addedAt: simulator.Now(), nextRandomIntrusion: clock.MaxTime, head: &ptzHead{},
	}
	c.ctx, c.cancel = context.WithCancel(simulator.ctx)
	c.streams = [2]*videoStream{newVideoStream(c, MainStream, 0, config.Main), newVideoStream(c, Substream, 1, config.Sub)}
	if interval := config.Intrusions.MeanInterval; interval > 0 {
		c.nextRandomIntrusion = c.addedAt.Add(time.Duration(c.getRandom(randomIntrusion, 0) * float64(interval)))
	}
	return c
}

// getRandom returns a number in [0, 1) that depends only on the seed, the camera and its arguments.
func (c *camera) getRandom(purpose, index uint64) float64 {
	key := rand.NewPCG(c.seed, c.hash).Uint64()
	return float64(rand.NewPCG(key, key+index<<3+purpose).Uint64()>>11) / (1 << 53)
}

// applyDrift converts a true duration to the duration that the camera's oscillator measures.
func (c *camera) applyDrift(elapsed time.Duration) time.Duration {
	return elapsed + time.Duration(float64(elapsed)*c.config.Behavior.DriftPPM/1e6)
}

// getWallTime returns the reading of the camera's own clock at state.now.
func (c *camera) getWallTime(state *timeline) time.Time {
	origin, originReading := c.addedAt, c.addedAt.Std()
	if bootTime := state.getLastBoot(); bootTime != 0 || c.config.Behavior.ClockAt1970 {
		origin, originReading = max(origin, bootTime), time.Unix(0, 0).UTC()
	}
	return originReading.Add(c.applyDrift(state.now.Sub(origin))).
		Add(c.config.Behavior.ClockOffset).Add(state.sumClockSteps(ClockWall, state.now))
}

func (c *camera) checkFaultLimit() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if max(len(c.streams[0].faults), len(c.streams[1].faults), len(c.intrusions)) >= maxScheduledCount {
		return fmt.Errorf("camera %s has reached the limit of %d faults: put it again to clear them", c.config.ID,
			maxScheduledCount)
	}
	return nil
}

// scheduleFault adds fault, which has its defaults and its Start set, and logs it.
func (c *camera) scheduleFault(fault Fault) Entry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// Frames captured up to now may have been sent, so the fault starts after now.
	start := max(fault.Start, c.simulator.Now()+1)
	drawIndex := len(c.streams[0].faults) + len(c.streams[1].faults)
	extension := time.Duration(c.getRandom(randomSpread, uint64(drawIndex)) * float64(fault.Spread))
	if fault.Kind == FaultIntrusion {
		return c.scheduleIntrusionLocked(start, fault.Duration+extension)
	}
	commonEnd := max(fault.Start.Add(fault.Duration), start+1)
	scheduled := &scheduledFault{Fault: fault, end: commonEnd.Add(extension)}
	scheduled.Start = start
	switch {
	case fault.Duration == 0:
		scheduled.end = clock.MaxTime
	case fault.Kind == FaultReboot:
		scheduled.gopRestart = scheduled.end
	case fault.Kind == FaultVanish:
		scheduled.gopRestart = commonEnd
	}
	for _, stream := range c.streams {
		if fault.Stream != "" && fault.Stream != stream.name {
			continue
		}
		stream.faults = append(stream.faults, scheduled)
		if scheduled.gopRestart != 0 {
			stream.gopRestarts = append(slices.Clone(stream.gopRestarts), scheduled.gopRestart)
			slices.Sort(stream.gopRestarts)
		}
	}
	entry := Entry{
		Type: EntryFault, Camera: c.config.ID, Stream: fault.Stream, Fault: fault.Kind, Start: start, End: scheduled.end,
	}
	c.simulator.log.appendEntry(entry)
	return entry
}

// scheduleIntrusionLocked adds an intrusion at the first substream frame from earliest onward that
// keeps MinIntrusionGap to every other intrusion, and logs it.
func (c *camera) scheduleIntrusionLocked(earliest clock.Time, duration time.Duration) Entry {
	schedule := c.streams[1].Schedule
	alignInterval := func(start clock.Time) clock.Interval {
		start = schedule.GetCaptureTime(schedule.GetNextSequence(start))
		return clock.Interval{Start: start, End: schedule.GetCaptureTime(schedule.GetNextSequence(start.Add(duration)))}
	}
	for len(c.intrusions) > pastIntrusionCount && c.intrusions[pastIntrusionCount].End < c.simulator.Now() {
		c.intrusions = c.intrusions[1:]
	}
	interval, insertionIndex := alignInterval(earliest), 0
	for _, other := range c.intrusions {
		if interval.End.Add(MinIntrusionGap) <= other.Start {
			break
		}
		interval = alignInterval(max(interval.Start, other.End.Add(MinIntrusionGap)))
		insertionIndex++
	}
	c.intrusions = slices.Insert(slices.Clone(c.intrusions), insertionIndex,
		intrusion{interval, 1 + c.intrusionCount%content.FigureCount})
	c.intrusionCount++
	entry := Entry{
		Type: EntryIntrusion, Camera: c.config.ID, Start: interval.Start, End: interval.End,
		FirstSequence: schedule.GetNextSequence(interval.Start), EndSequence: schedule.GetNextSequence(interval.End),
	}
	c.simulator.log.appendEntry(entry)
	return entry
}

// scheduleRandomIntrusion adds the next random intrusion if it is due within lookahead. Intervals
// are uniform from half to one and a half times the mean.
func (c *camera) scheduleRandomIntrusion(now clock.Time, lookahead time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.nextRandomIntrusion > now.Add(lookahead) {
		return
	}
	entry := c.scheduleIntrusionLocked(max(c.nextRandomIntrusion, c.simulator.Now()+1), c.config.Intrusions.Duration)
	c.randomIntrusionCount++
	interval := (0.5 + c.getRandom(randomIntrusion, c.randomIntrusionCount)) * float64(c.config.Intrusions.MeanInterval)
	c.nextRandomIntrusion = max(entry.Start.Add(time.Duration(interval)), entry.End.Add(MinIntrusionGap))
}
