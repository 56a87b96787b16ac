package ptz

import (
	"context"
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

const arrivalPollInterval = 500 * time.Millisecond

// Advance starts the step that is due, and does not block. Call it about ten times a second.
func (c *Controller) Advance(spec *cluster.CameraSpec, isOwner bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isOwner {
		c.adoptPreset(spec.PTZPreset)
	} else {
		c.state = state{isAway: c.isAway && spec.PTZPreset != "", stopTime: c.stopTime}
	}
	step := c.chooseStep(time.Now())
	if step == nil || c.ctx.Err() != nil {
		return
	}
	select {
	case c.deviceSlot <- struct{}{}:
	default:
		return
	}
	c.tasks.Go(func() {
		defer func() { <-c.deviceSlot }()
		ctx, cancel := context.WithTimeout(c.ctx, commandTimeout)
		defer cancel()
		step(ctx, spec)
	})
}

// adoptPreset requires the mutex. The position is unknown after a change of the owner or the preset, so the camera is sent
// there. An operator who has steered it at the previous owner gets the time to continue.
func (c *Controller) adoptPreset(preset string) {
	if preset == c.ownedPreset {
		return
	}
	c.ownedPreset, c.returnTime, c.travelStart, c.retryDelay, c.returnError = preset, time.Now(), time.Time{}, 0, nil
	if preset == "" {
		c.isAway, c.returnTime = false, time.Time{}
	} else if c.isAway {
		c.returnTime = c.returnTime.Add(turnDuration)
	}
}

// chooseStep requires the mutex. The step requires deviceSlot.
func (c *Controller) chooseStep(now time.Time) func(context.Context, *cluster.CameraSpec) {
	switch isDue := func(deadline time.Time) bool { return !deadline.IsZero() && !now.Before(deadline) }; {
	case isDue(c.stopTime):
		return c.stopAbandonedMovement
	case isDue(c.returnTime):
		return c.returnToPreset
	case !c.travelStart.IsZero() && now.Sub(c.travelStart) >= minTravelDuration && !now.Before(c.nextPoll):
		return c.checkArrival
	}
	return nil
}

// stopAbandonedMovement serves a device that ignores a movement's timeout, or counts it in whole seconds. It tries once.
func (c *Controller) stopAbandonedMovement(ctx context.Context, spec *cluster.CameraSpec) {
	c.update(func() { c.stopTime = time.Time{} })
	_ = c.callDevice(ctx, spec, func(device Device) error { return c.stopMovement(ctx, device) })
}

func (c *Controller) returnToPreset(ctx context.Context, spec *cluster.CameraSpec) {
	err := c.callDevice(ctx, spec, func(device Device) error { return device.GoToPreset(ctx, spec.PTZPreset) })
	c.update(func() {
		switch {
		case c.ownedPreset != spec.PTZPreset:
		case err != nil:
			c.retryDelay = doubleRetryDelay(c.retryDelay)
			c.returnTime, c.returnError = time.Now().Add(c.retryDelay), err
		default:
			c.returnTime, c.travelStart, c.retryDelay, c.returnError = time.Time{}, time.Now(), 0, nil
		}
	})
}

func (c *Controller) checkArrival(ctx context.Context, spec *cluster.CameraSpec) {
	var isAtRest bool
	_ = c.callDevice(ctx, spec, func(device Device) error {
		isAtRest = device.IsAtRest(ctx)
		return nil
	})
	c.update(func() {
		c.nextPoll = time.Now().Add(arrivalPollInterval)
		if !c.travelStart.IsZero() && (isAtRest || time.Since(c.travelStart) >= maxTravelDuration) {
			c.isAway, c.travelStart, c.returnError = false, time.Time{}, nil
		}
	})
}
