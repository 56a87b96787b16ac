// Package ptz steers one camera at its owner. It admits one operator at a time, stops a movement whose client has
// vanished, and returns the camera to the preset to which its zones belong.
//
// The state is volatile, so steering needs no control leader. A new owner sends the camera to that preset (journal/ptz.md).
package ptz

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/captureapi"
	"github.com/faircam/faircam/internal/role/capture/onvif"
)

const (
	// An operator's last command keeps the others out for turnDuration, and the camera away for returnDelay.
	turnDuration = 10 * time.Second
	returnDelay  = time.Minute
	// standbyDelay lets a standby's poll stop its analysis before the picture moves.
	standbyDelay = 500 * time.Millisecond
	// A camera has arrived when it says so after minTravelDuration, and otherwise after maxTravelDuration.
	minTravelDuration, maxTravelDuration = time.Second, 10 * time.Second
	commandTimeout                       = 5 * time.Second
	// The delay after a failed return or a rejected login doubles in this range.
	minRetryDelay, maxRetryDelay = 5 * time.Second, 10 * time.Minute
)

// Device is the part of *onvif.Sensor that steers.
type Device interface {
	Move(ctx context.Context, velocity captureapi.Velocity, timeout time.Duration) error
	Stop(ctx context.Context) error
	IsAtRest(ctx context.Context) bool
	ListPresets(ctx context.Context) ([]string, error)
	GoToPreset(ctx context.Context, name string) error
	SavePreset(ctx context.Context, name string) error
}

// Controller is safe for concurrent use.
type Controller struct {
	openDevice func(context.Context, *cluster.CameraSpec) (Device, error)
	ctx        context.Context
	cancel     context.CancelFunc
	tasks      sync.WaitGroup

	// deviceSlot orders the calls to the device, and guards the fields below it.
	deviceSlot chan struct{}
	device     Device
	deviceKey  deviceKey
	// A console repeats its reads, so after a rejected login the device is not called before loginTime.
	loginTime  time.Time
	loginDelay time.Duration

	mutex sync.Mutex
	state
}

// deviceKey is the part of a spec whose change needs the device to be read again.
type deviceKey struct {
	captureapi.DeviceRequest
	mainURL string
}

type state struct {
	operator string
	turnEnd  time.Time
	// These are zero unless the step is pending. travelStart is when the camera was sent to its preset.
	stopTime, returnTime, travelStart, nextPoll time.Time
	isAway                                      bool
	// ownedPreset is the camera's preset while this node owns it, and otherwise empty.
	ownedPreset string
	retryDelay  time.Duration
	returnError error
}

// NewController returns a controller that the caller must close.
func NewController(openDevice func(context.Context, *cluster.CameraSpec) (Device, error)) *Controller {
	ctx, cancel := context.WithCancel(context.Background())
	return &Controller{openDevice: openDevice, ctx: ctx, cancel: cancel, deviceSlot: make(chan struct{}, 1)}
}

// Close ends the calls that Advance has started. A device ends a movement by itself, after the timeout of its command.
func (c *Controller) Close() {
	c.mutex.Lock()
	c.cancel()
	c.mutex.Unlock()
	c.tasks.Wait()
}

// GetStatus returns whether the camera may not show its preset, and why the latest return has failed.
func (c *Controller) GetStatus() (isAway bool, returnError error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isAway, c.returnError
}

// FollowOwner takes what the camera's owner has reported to this node.
func (c *Controller) FollowOwner(isAway bool) {
	c.update(func() {
		if c.ownedPreset == "" {
			c.isAway = isAway
		}
	})
}

func (c *Controller) update(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
}

// Run executes a command at the camera's owner.
func (c *Controller) Run(ctx context.Context, camera *cluster.Camera, request captureapi.PTZRequest) (reply captureapi.PTZReply) {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	if reply.Conflict = c.takeTurn(&camera.Spec, request); reply.Conflict == "" {
		if err := c.useDevice(ctx, &camera.Spec, func(device Device) (err error) {
			if request.Action == captureapi.PTZRead {
				reply.Presets, err = device.ListPresets(ctx)
				return err
			}
			return c.runCommand(ctx, device, camera, request)
		}); err != nil {
			reply.DeviceError = err.Error()
		}
	}
	c.update(func() {
		if reply.IsAway = c.isAway; time.Now().Before(c.turnEnd) {
			reply.Operator = c.operator
		}
		if !c.returnTime.IsZero() {
			reply.ReturnDelay = max(time.Until(c.returnTime), 0)
		}
	})
	return reply
}

// takeTurn returns why the command is refused, or "".
func (c *Controller) takeTurn(spec *cluster.CameraSpec, request captureapi.PTZRequest) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.adoptPreset(spec.PTZPreset)
	switch isMove := request.Action == captureapi.PTZMove || request.Action == captureapi.PTZPreset; {
	case request.Action == captureapi.PTZRead:
		return ""
	case c.operator != request.Operator && time.Now().Before(c.turnEnd):
		return fmt.Sprintf("%s is steering the camera: wait until %s after their last command", c.operator, turnDuration)
	case isMove && spec.PTZPreset == "" && spec.SubURL != "" && spec.Detector != cluster.DetectorNone:
		return "the camera's zones would then cover other ground: an admin must save its position as a preset, and set " +
			"ptz_preset to that name"
	}
	c.operator, c.turnEnd = request.Operator, time.Now().Add(turnDuration)
	return ""
}

// runCommand sets the deadlines before it calls the device, which may obey a command whose reply is lost.
func (c *Controller) runCommand(ctx context.Context, device Device, camera *cluster.Camera, request captureapi.PTZRequest) error {
	switch request.Action {
	case captureapi.PTZMove:
		c.leavePreset(ctx, camera)
		c.update(func() { c.stopTime = time.Now().Add(request.Duration) })
		return device.Move(ctx, request.Velocity, request.Duration)
	case captureapi.PTZPreset:
		c.leavePreset(ctx, camera)
		if err := device.GoToPreset(ctx, request.Preset); err != nil {
			return err
		}
		c.update(func() {
			if c.stopTime = (time.Time{}); request.Preset == c.ownedPreset {
				c.returnTime, c.travelStart = time.Time{}, time.Now()
			}
		})
		return nil
	case captureapi.PTZSavePreset:
		return device.SavePreset(ctx, request.Preset)
	case captureapi.PTZRelease:
		c.update(func() {
			if c.turnEnd = (time.Time{}); !c.returnTime.IsZero() {
				c.returnTime = time.Now()
			}
		})
	}
	return c.stopMovement(ctx, device)
}

// stopMovement would also end a return to the preset, which is then repeated.
func (c *Controller) stopMovement(ctx context.Context, device Device) error {
	err := device.Stop(ctx)
	c.update(func() {
		if c.stopTime = (time.Time{}); !c.travelStart.IsZero() {
			c.returnTime, c.travelStart = time.Now(), time.Time{}
		}
	})
	return err
}

func (c *Controller) leavePreset(ctx context.Context, camera *cluster.Camera) {
	var hasLeft bool
	c.update(func() {
		if c.ownedPreset != "" {
			hasLeft, c.isAway, c.returnTime, c.travelStart = !c.isAway, true, time.Now().Add(returnDelay), time.Time{}
		}
	})
	if hasLeft && camera.Standby != "" {
		concurrency.Sleep(ctx, standbyDelay)
	}
}

func (c *Controller) useDevice(ctx context.Context, spec *cluster.CameraSpec, use func(Device) error) error {
	select {
	case c.deviceSlot <- struct{}{}:
		defer func() { <-c.deviceSlot }()
		return c.callDevice(ctx, spec, use)
	case <-ctx.Done():
		return fmt.Errorf("the device has not answered the previous command: %w", ctx.Err())
	}
}

// callDevice requires deviceSlot. After an error it reads the device again, which may have restarted with another clock.
func (c *Controller) callDevice(ctx context.Context, spec *cluster.CameraSpec, use func(Device) error) (err error) {
	if key := (deviceKey{captureapi.NewDeviceRequest(spec), spec.MainURL}); c.deviceKey != key {
		c.deviceKey, c.device, c.loginTime, c.loginDelay = key, nil, time.Time{}, 0
	} else if time.Now().Before(c.loginTime) {
		return onvif.ErrLoginRejected
	}
	if c.device == nil {
		c.device, err = c.openDevice(ctx, spec)
	}
	if err == nil {
		err = use(c.device)
	}
	if err != nil {
		c.device = nil
	}
	if errors.Is(err, onvif.ErrLoginRejected) {
		c.loginDelay = doubleRetryDelay(c.loginDelay)
		c.loginTime = time.Now().Add(c.loginDelay)
	}
	return err
}

func doubleRetryDelay(delay time.Duration) time.Duration {
	return min(max(2*delay, minRetryDelay), maxRetryDelay)
}
