package volume

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

func TestHoldKeepsItsKeyframeAtAReorderDepthOfSix(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		f.appendRange(1, 30, 1000, "a") // Sequences 7 and 10 have keyframes.
		f = f.reopenWithHook(nil)
		hold := getInterval(10, 20)
		hold.Start = hold.Start.Add(5900 * time.Millisecond) // At 1 frame/s, the keyframe of sequence 10 is shown 6 s late.
		f.SetPolicy(Policy{
			Retention: time.Hour, ExpiryTime: getInterval(1, 300).End, Holds: map[string][]clock.Interval{"a": {hold}},
		})
		time.Sleep(2 * maintenanceInterval)
		f.requireStored("a", 10, 20)
		sequences := f.verifySegments("a")
		knownbug.ExpectFailure(t, "hold-with-deep-reordering", func(t knownbug.T) { require.Contains(t, sequences, uint64(7)) })
	})
}
