package ptz

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/captureapi"
	"github.com/faircam/faircam/internal/role/capture/onvif"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

const travelDuration = 3 * time.Second

// testCamera is a device that ignores the timeout of a movement, with the controller of one node.
type testCamera struct {
	*Controller
	camera  cluster.Camera
	isOwner bool

	deviceMutex sync.Mutex
	calls       []string
	arrival     time.Time
	failure     error
}

func runWithCamera(t *testing.T, test func(*testing.T, *testCamera)) {
	clocktest.Run(t, func(t *testing.T) {
		c := &testCamera{isOwner: true, camera: cluster.Camera{Spec: cluster.CameraSpec{SubURL: "sub", PTZPreset: "Platform"}}}
		c.Controller = NewController(func(context.Context, *cluster.CameraSpec) (Device, error) { return c, nil })
		defer c.Close()
		test(t, c)
	})
}

func (c *testCamera) recordCall(call string) error {
	c.deviceMutex.Lock()
	defer c.deviceMutex.Unlock()
	c.calls, c.arrival = append(c.calls, call), time.Now().Add(travelDuration)
	return c.failure
}

func (c *testCamera) Move(_ context.Context, velocity captureapi.Velocity, _ time.Duration) error {
	return c.recordCall(fmt.Sprint("move ", velocity.Pan))
}
func (c *testCamera) Stop(context.Context) error                      { return c.recordCall("stop") }
func (c *testCamera) GoToPreset(_ context.Context, name string) error { return c.recordCall(name) }
func (c *testCamera) SavePreset(_ context.Context, name string) error {
	return c.recordCall("save " + name)
}
func (c *testCamera) ListPresets(context.Context) ([]string, error) { return []string{"Platform"}, nil }

func (c *testCamera) IsAtRest(context.Context) bool {
	c.deviceMutex.Lock()
	defer c.deviceMutex.Unlock()
	return time.Now().After(c.arrival)
}

// advanceBy returns the device's calls since the previous call.
func (c *testCamera) advanceBy(duration time.Duration) (calls []string) {
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		c.Advance(new(c.camera.Spec), c.isOwner)
	}
	c.deviceMutex.Lock()
	defer c.deviceMutex.Unlock()
	calls, c.calls = c.calls, nil
	return calls
}

func (c *testCamera) setFailure(err error) {
	c.deviceMutex.Lock()
	defer c.deviceMutex.Unlock()
	c.failure = err
}

func (c *testCamera) runAction(operator string, action captureapi.PTZAction) captureapi.PTZReply {
	return c.Run(context.Background(), &c.camera, captureapi.PTZRequest{
		Operator: operator, Action: action, Velocity: captureapi.Velocity{Pan: 1}, Duration: time.Second, Preset: "Stairs",
	})
}

func (c *testCamera) isUnwatched() bool {
	isAway, _ := c.GetStatus()
	return isAway
}

func TestAbandonedCameraStopsAndReturnsToItsPreset(t *testing.T) {
	runWithCamera(t, func(t *testing.T, c *testCamera) {
		require.Equal(t, []string{"Platform"}, c.advanceBy(100*time.Millisecond), "a new owner does not know the position")
		require.False(t, c.isUnwatched(), "a failover must not interrupt analysis")
		require.Equal(t, captureapi.PTZReply{Operator: "ada", IsAway: true, ReturnDelay: returnDelay}, c.runAction("ada", captureapi.PTZMove))
		c.advanceBy(800 * time.Millisecond)
		c.runAction("ada", captureapi.PTZMove)
		require.Equal(t, []string{"move 1"}, c.advanceBy(900*time.Millisecond))
		require.Equal(t, []string{"stop"}, c.advanceBy(300*time.Millisecond))
		require.Empty(t, c.advanceBy(returnDelay-2*time.Second))
		require.Equal(t, []string{"Platform"}, c.advanceBy(travelDuration))
		require.True(t, c.isUnwatched(), "it has not arrived")
		c.advanceBy(2 * time.Second)
		require.False(t, c.isUnwatched())
		require.Empty(t, c.advanceBy(5*time.Minute))
	})
}

func TestOneOperatorSteersAtATime(t *testing.T) {
	runWithCamera(t, func(t *testing.T, c *testCamera) {
		c.runAction("ada", captureapi.PTZPreset)
		c.advanceBy(turnDuration - time.Second)
		for _, action := range []captureapi.PTZAction{
			captureapi.PTZMove, captureapi.PTZStop, captureapi.PTZPreset, captureapi.PTZSavePreset, captureapi.PTZRelease,
		} {
			require.Contains(t, c.runAction("bob", action).Conflict, "ada is steering")
		}
		require.Equal(t, "ada", c.runAction("bob", captureapi.PTZRead).Operator)
		require.Empty(t, c.advanceBy(time.Second))
		require.Equal(t, "bob", c.runAction("bob", captureapi.PTZPreset).Operator)
		require.Empty(t, c.runAction("bob", captureapi.PTZRelease).Operator)
		require.Equal(t, []string{"Stairs", "stop", "Platform"}, c.advanceBy(time.Second))
		require.Empty(t, c.runAction("ada", captureapi.PTZStop).Conflict)
		require.Equal(t, []string{"stop", "Platform"}, c.advanceBy(time.Second), "the stop has interrupted the return")
	})
}

func TestCameraWithZonesAndNoPresetDoesNotMove(t *testing.T) {
	runWithCamera(t, func(t *testing.T, c *testCamera) {
		c.camera.Spec.PTZPreset = ""
		require.Contains(t, c.runAction("ada", captureapi.PTZMove).Conflict, "ptz_preset")
		c.runAction("ada", captureapi.PTZSavePreset)
		c.camera.Spec.Detector = cluster.DetectorNone
		require.False(t, c.runAction("ada", captureapi.PTZMove).IsAway)
		require.Equal(t, []string{"save Stairs", "move 1", "stop"}, c.advanceBy(2*returnDelay))
	})
}

func TestCameraStaysUnwatchedUntilAReturnSucceeds(t *testing.T) {
	runWithCamera(t, func(t *testing.T, c *testCamera) {
		c.setFailure(errors.New("no reply"))
		require.Equal(t, "no reply", c.runAction("ada", captureapi.PTZPreset).DeviceError)
		require.Len(t, c.advanceBy(returnDelay+time.Minute), 1+4)
		isAway, err := c.GetStatus()
		require.True(t, isAway)
		require.Error(t, err)
		c.setFailure(nil)
		c.advanceBy(time.Minute)
		isAway, err = c.GetStatus()
		require.False(t, isAway)
		require.NoError(t, err)
	})
}

func TestRepeatedCommandsWithAWrongPasswordFailFewLogins(t *testing.T) {
	runWithCamera(t, func(t *testing.T, c *testCamera) {
		c.setFailure(onvif.ErrLoginRejected)
		var loginCount int
		for range 60 {
			require.NotEmpty(t, c.runAction("ada", captureapi.PTZMove).DeviceError)
			loginCount += len(c.advanceBy(time.Second))
		}
		require.Equal(t, 4, loginCount)
		c.setFailure(nil)
		c.camera.Spec.Password = "corrected"
		require.Empty(t, c.runAction("ada", captureapi.PTZMove).DeviceError)
	})
}

func TestSuccessorReturnsACameraThatWasAway(t *testing.T) {
	runWithCamera(t, func(t *testing.T, c *testCamera) {
		c.isOwner = false
		c.FollowOwner(true)
		require.Empty(t, c.advanceBy(2*returnDelay))
		c.isOwner = true
		require.Empty(t, c.advanceBy(turnDuration))
		c.FollowOwner(false)
		require.True(t, c.isUnwatched())
		require.Equal(t, []string{"Platform"}, c.advanceBy(travelDuration+time.Second))
		require.False(t, c.isUnwatched())
	})
}
