package detector

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

func TestFindOverlappingZones(t *testing.T) {
	box := [4]float64{0.4, 0.4, 0.2, 0.2}
	zones := []cluster.Zone{
		{{0, 0}, {1, 0}, {1, 1}, {0, 1}},             // contains the box
		{{0.45, 0.45}, {0.55, 0.45}, {0.5, 0.55}},    // inside the box
		{{0, 0.49}, {1, 0.49}, {1, 0.51}, {0, 0.51}}, // crosses the box
		{{0, 0}, {0.7, 0}, {0, 0.7}},                 // only its bounding box overlaps
		{},
	}
	require.Equal(t, []int{0, 1, 2}, FindOverlappingZones(zones, box))
	require.Equal(t, []int{0}, FindOverlappingZones(nil, box))
}

func FuzzParseRequest(f *testing.F) {
	f.Add([]byte{0, 0, 0, 3, 0xa1, 1, 7, 'x'})
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0})
	f.Fuzz(func(t *testing.T, payload []byte) {
		if _, data, err := ParseRequest(payload); err == nil {
			require.True(t, bytes.HasSuffix(payload, data))
		}
	})
}
