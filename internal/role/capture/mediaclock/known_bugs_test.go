package mediaclock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

// The camera goes from 25 to 5 fps, and its first slow frame is the keyframe that follows a complete GOP.
func TestFrameRateDropAtAKeyframeIsNoLoss(t *testing.T) {
	const sessionStart = clock.Time(1e18)
	var mapper Mapper
	session := mapper.StartSession(sessionStart)
	observeFrame := func(index, milliseconds uint32) Position {
		position, isNew := session.ObserveFrame(Sample{
			Timestamp: 90 * milliseconds, Arrival: sessionStart.Add(time.Duration(milliseconds) * time.Millisecond),
			Fingerprint: index, Keyframe: index%50 == 0,
		})
		require.True(t, isNew)
		return position
	}
	for index := range uint32(100) {
		require.False(t, observeFrame(index, 40*index).LossBefore)
	}
	keyframe := observeFrame(100, 40*99+200)
	knownbug.ExpectFailure(t, "rate-drop-at-keyframe", func(t knownbug.T) { require.False(t, keyframe.LossBefore) })
}
