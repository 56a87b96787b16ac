package gateway

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api/evidence"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media/segment"
)

func TestManifestMarksVideoFromTheCardWithItsTimeError(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("platform", "east")
	f.advanceClock(time.Minute)
	cardErrors := map[time.Duration]time.Duration{1: 130, 2: 120, 4: 110, 5: 140} // in ms, by second
	f.recordEditedFrames("platform", newOpaqueFrames(start, 6*time.Second, 100), 5, func(header *segment.Header) {
		if timeError, isFromCard := cardErrors[header.Start.Sub(start)/time.Second]; isFromCard {
			header.IsFromCard = true
			header.SetTimeError(timeError * time.Millisecond)
		}
	})

	path := filepath.Join(t.TempDir(), "export.zip")
	archive := f.get(fmt.Sprintf("/cameras/platform/evidence.zip?start=%s&end=%s", start, start.Add(4500*time.Millisecond)))
	require.NoError(t, os.WriteFile(path, []byte(archive.body), 0o600))
	key, err := evidence.ParsePublicKey([]byte(f.get("/evidence-key.pem").body))
	require.NoError(t, err)
	manifest, err := evidence.VerifyArchive(path, key)
	require.NoError(t, err)
	require.Equal(t, []evidence.CardVideo{
		{Interval: convertInterval(clock.Interval{Start: start.Add(time.Second), End: start.Add(3 * time.Second)}), TimeErrorMillis: 130},
		{Interval: convertInterval(clock.Interval{Start: start.Add(4 * time.Second), End: start.Add(4500 * time.Millisecond)}), TimeErrorMillis: 110},
	}, manifest.FromSDCard)
}
