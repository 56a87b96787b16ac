package live

import (
	"testing"
	"time"
	"unicode"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
)

func TestNewOwnerContinuesAfterTheLastRelayedFrame(t *testing.T) {
	// A capital letter is a keyframe. The first owner has sent Abc.
	for second, expected := range map[string]string{"AbcdeFg": "AbcdeFg", "AbdeFg": "AbcFg", "AFg": "AbcFg"} {
		for _, offset := range []time.Duration{-time.Second, 0, time.Second} {
			var splice splicer
			var times []clock.Time
			passed := ""
			for index, frames := range []string{"Abc", second} {
				splice.startConnection()
				for _, letter := range frames {
					frame := media.Frame{Keyframe: unicode.IsUpper(letter), Data: []byte{byte(letter)}}
					frame.Time = clock.Time(time.Duration(unicode.ToLower(letter))*time.Second/2 + time.Duration(index)*offset)
					if isAccepted, _ := splice.acceptFrame(&frame); isAccepted {
						passed, times = passed+string(letter), append(times, frame.Time)
					}
				}
			}
			require.Equal(t, expected, passed)
			require.IsIncreasing(t, times)
			if passed[3] == 'd' {
				require.Equal(t, times[2]-times[1], times[3]-times[2])
			}
		}
	}
}

func TestNewOwnerContinuesAnOpenGOPWithOrWithoutItsLeadingFrames(t *testing.T) {
	// A capital letter is a keyframe, and b is a leading frame. A hyphen is a gap.
	for second, expected := range map[string]string{"AbcdE": "-AbcdE", "AcdE": "-AbcdE", "Ef": "-Abc-Ef"} {
		var splice splicer
		passed := ""
		for _, frames := range []string{"Abc", second} {
			splice.startConnection()
			for _, letter := range frames {
				frame := media.Frame{Keyframe: unicode.IsUpper(letter), Data: []byte{byte(letter)}}
				frame.Time = clock.Time(time.Duration(unicode.ToLower(letter)) * time.Second / 2)
				if letter != 'b' {
					frame.PresentationOffset = time.Second
				}
				isAccepted, followsGap := splice.acceptFrame(&frame)
				if followsGap {
					passed += "-"
				}
				if isAccepted {
					passed += string(letter)
				}
			}
		}
		require.Equal(t, expected, passed)
	}
}
