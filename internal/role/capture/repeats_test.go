package capture

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
)

func TestStreamContinuesAfterRepeatedFrames(t *testing.T) {
	// The first session has delivered frames 0 to 7. Every fifth frame is a keyframe.
	for name, test := range map[string]struct {
		offset           time.Duration
		resent, expected []byte
	}{
		"cached GOP":        {0, []byte{5, 6, 7, 8, 9, 10}, []byte{8, 9, 10}},
		"two cached GOPs":   {0, []byte{0, 1, 2, 3, 4, 5, 6, 7, 8}, []byte{8}},
		"later times":       {130 * time.Millisecond, []byte{5, 6, 7, 8, 9, 10}, []byte{8, 9, 10}},
		"earlier times":     {-30 * time.Millisecond, []byte{5, 6, 7, 8, 9, 10}, []byte{8, 9, 10}},
		"only the keyframe": {0, []byte{5, 8, 9, 10}, []byte{10}},
	} {
		var filter repeatFilter
		listAccepted := func(indexes []byte, offset time.Duration) (accepted []byte) {
			for _, index := range indexes {
				captureTime := clock.Time(time.Hour + time.Duration(index)*100*time.Millisecond + offset)
				frame := media.Frame{Time: captureTime, Keyframe: index%5 == 0, Data: []byte{index}}
				if filter.acceptFrame(frame, clock.Time(2*time.Hour)) {
					accepted = append(accepted, index)
				}
			}
			return accepted
		}
		require.Len(t, listAccepted([]byte{0, 1, 2, 3, 4, 5, 6, 7}, 0), 8)
		require.Equal(t, test.expected, listAccepted(test.resent, test.offset), name)
	}
}
