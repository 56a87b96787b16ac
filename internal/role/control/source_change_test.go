package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

func TestChangeOfSiteSealsOnlyAnEpochOfAFormerSource(t *testing.T) {
	for name, test := range map[string]struct {
		changes            []cluster.CameraSpec
		expectedEpochCount int
	}{
		"site":           {[]cluster.CameraSpec{{Site: "west"}}, 1},
		"URL":            {[]cluster.CameraSpec{{MainURL: "new"}}, 1},
		"both":           {[]cluster.CameraSpec{{MainURL: "new", Site: "west"}}, 2},
		"URL, then site": {[]cluster.CameraSpec{{MainURL: "new"}, {MainURL: "new", Site: "west"}}, 2},
		"site, then URL": {[]cluster.CameraSpec{{Site: "west"}, {MainURL: "new", Site: "west"}}, 1},
	} {
		runHarness(t, 1, 2, 1, func(t *testing.T, h *harness) {
			for _, spec := range test.changes {
				spec.BitrateMbps = 4
				h.putCamera("0", spec)
				h.advanceTime(time.Second)
			}
			camera := h.store.cameras["0"]
			require.Len(t, camera.Epochs, test.expectedEpochCount, name)
			require.NotEqual(t, clock.MaxTime,
				camera.FindFormerSourceEnd(getSiteChangeTime(camera), func(string) bool { return true }), name)
		})
	}
}
