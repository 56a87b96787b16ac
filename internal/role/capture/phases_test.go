package capture

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPhasesSpreadTheBitrateOverTheSegmentDuration(t *testing.T) {
	for _, duration := range []time.Duration{100 * time.Millisecond, time.Second, 1500*time.Millisecond + 1} {
		var allocator phaseAllocator
		bitrates := make([]float64, 8)
		for index := range 400 {
			bitrate := []float64{2, 2, 4, 4, 8}[index%5]
			phase, _ := allocator.allocatePhase(newSegmenter(fmt.Sprint("camera-", index), duration, nil).phase, duration,
				bitrate)
			bitrates[phase%duration*8/duration] += bitrate
		}
		require.InEpsilon(t, 200, slices.Max(bitrates), 0.06, "duration %v", duration)
	}
}

func TestReleasedPhaseIsAllocatedAgain(t *testing.T) {
	var allocator phaseAllocator
	const preferred = 4200 * time.Millisecond
	first, release := allocator.allocatePhase(preferred, time.Second, 4)
	second, _ := allocator.allocatePhase(preferred, time.Second, 4)
	release()
	third, _ := allocator.allocatePhase(preferred, time.Second, 4)
	require.Equal(t, []time.Duration{preferred, preferred + time.Second/phaseSlotCount, preferred},
		[]time.Duration{first, second, third})
}
