package gateway

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/evidence"
	"github.com/faircam/faircam/internal/base/clock"
)

func TestUnverifiedVideoIsListedAndExported(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("platform", "east")
	f.advanceClock(time.Minute)
	frames := newOpaqueFrames(start, 5*time.Second, 100)
	for index := range frames {
		frames[index].IsUnverified = frames[index].Time.Sub(start)/time.Second == 2
	}
	f.recordFrames("platform", frames, 5)
	buildIntervals := func(from, until time.Duration) []api.Interval {
		return []api.Interval{convertInterval(clock.Interval{Start: start.Add(from), End: start.Add(until)})}
	}

	timeline, err := f.client.GetTimeline(t.Context(), "platform", start.Std(), start.Add(5*time.Second).Std())
	require.NoError(t, err)
	require.Equal(t, buildIntervals(0, 5*time.Second), timeline.Recorded)
	require.Equal(t, buildIntervals(2*time.Second, 3*time.Second), timeline.Unverified)
	require.Empty(t, timeline.Gaps)
	require.Equal(t, 5, strings.Count(f.get("/cameras/platform/segments").body, `"unverified":true`))

	path := filepath.Join(t.TempDir(), "export.zip")
	archive := f.get(fmt.Sprintf("/cameras/platform/evidence.zip?start=%s&end=%s", start, start.Add(4*time.Second)))
	require.NoError(t, os.WriteFile(path, []byte(archive.body), 0o600))
	key, err := evidence.ParsePublicKey([]byte(f.get("/evidence-key.pem").body))
	require.NoError(t, err)
	manifest, err := evidence.VerifyArchive(path, key)
	require.NoError(t, err)
	require.Equal(t, buildIntervals(0, 4*time.Second), manifest.Recorded)
	require.Equal(t, timeline.Unverified, manifest.Unverified)
}
