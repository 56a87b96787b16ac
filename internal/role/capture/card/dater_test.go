package card

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/role/capture/join"
)

const (
	frameInterval = 100 * time.Millisecond
	gopLength     = 10
	origin        = clock.Time(1e18)
	cameraOffset  = -3 * time.Hour
)

// buildFrame returns the frame with the given index on the card. Its content repeats after period frames.
func buildFrame(index, period int) media.Frame {
	return media.Frame{
		Time: origin.Add(cameraOffset + time.Duration(index)*frameInterval), Keyframe: index%gopLength == 0,
		Data: []byte{0, 0, 0, 2, 0x65, byte(index % period)}, Parameters: &media.Parameters{Codec: media.H264},
	}
}

func describeStored(index, period int) join.Frame {
	frame := buildFrame(index, period)
	frame.Time = frame.Time.Add(50*time.Millisecond - cameraOffset)
	return join.DescribeFrame(frame, 100*time.Millisecond)
}

// dateFrames replays 200 frames with the anchor at index 50. alter may change a frame, and returns false to omit it.
func dateFrames(period int, alter func(index int, frame *media.Frame) bool) (dated []media.Frame, err error) {
	now := origin.Add(time.Minute)
	dater := NewDater(describeStored(50, period), now, now.Add(cameraOffset+time.Second), func(frame media.Frame, _ time.Duration) error {
		dated = append(dated, frame)
		return nil
	})
	for index := 0; index < 200 && err == nil; index++ {
		if frame := buildFrame(index, period); alter(index, &frame) {
			err = dater.AddFrame(frame, false)
		}
	}
	if err == nil || errors.Is(err, ErrEnded) {
		err = dater.Finish()
	}
	return dated, err
}

func TestRepeatingKeyframesDateNothing(t *testing.T) {
	for _, period := range []int{gopLength, 2 * gopLength} {
		_, err := dateFrames(period, func(int, *media.Frame) bool { return true })
		require.ErrorIs(t, err, ErrAmbiguous)

		now := origin.Add(time.Minute)
		scanner := NewScanner(describeStored(50, period), now, now.Add(cameraOffset))
		for index := 0; err == nil || index == 0; index++ {
			err = scanner.AddFrame(buildFrame(index, period), false)
		}
		require.ErrorIs(t, err, ErrAmbiguous)
	}
}

func TestOtherVideoHasNoAnchor(t *testing.T) {
	dated, err := dateFrames(256, func(_ int, frame *media.Frame) bool {
		frame.Data[5]++
		return true
	})
	require.ErrorIs(t, err, ErrNoAnchor)
	require.Empty(t, dated)
}

func TestDatingEndsAtAStepOfTheCamerasClock(t *testing.T) {
	for _, step := range []time.Duration{-time.Hour, -2 * time.Second, -500 * time.Millisecond, 2 * time.Second, time.Hour} {
		dated, err := dateFrames(256, func(index int, frame *media.Frame) bool {
			if index >= 120 {
				frame.Time = frame.Time.Add(step)
			}
			return true
		})
		require.NoError(t, err)
		require.Len(t, dated, 120-50, step)
	}
}

func TestUnmarkedJumpMakesTheRestOfItsGOPUnverified(t *testing.T) {
	dated, err := dateFrames(256, func(index int, _ *media.Frame) bool { return index != 103 })
	require.NoError(t, err)
	require.Len(t, dated, 149)
	for _, frame := range dated {
		require.Equal(t, 103 < frame.Data[5] && frame.Data[5] < 110, frame.IsUnverified, frame.Data[5])
	}
}
