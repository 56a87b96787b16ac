package capture

import (
	"log/slog"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/videolog/segment"
)

func openTestSpool(t *testing.T, directory string, quota int64) (*spool, map[string]*backlog) {
	cipher, _ := segment.NewCipher(make([]byte, segment.KeySize))
	opened := newSpool(vfs.OS{}, directory, quota, cipher, slog.New(slog.DiscardHandler))
	recovered, err := opened.recoverBacklogs()
	require.NoError(t, err)
	go opened.run(t.Context())
	return opened, recovered
}

func fillBacklog(spool *spool) *backlog {
	filled := newBacklog("camera", spool)
	filled.memoryLimit.Store(8000)
	for _, s := range recordSession(0, 500, 0) {
		filled.markEncoded(filled.push(s), true)
		synctest.Wait()
	}
	return filled
}

func takeAll(source *backlog) (segments []segment.Segment) {
	for next, found := source.take(); found; next, found = source.take() {
		segments = append(segments, next)
	}
	return segments
}

func TestSpoolReturnsCreditUntilItIsFull(t *testing.T) {
	for quota, expectedCredit := range map[int64]bool{1 << 20: true, 2 * vfs.BlockSize: false} {
		clocktest.Run(t, func(t *testing.T) {
			spool, _ := openTestSpool(t, t.TempDir(), quota)
			filled := fillBacklog(spool)
			require.Equal(t, expectedCredit, filled.hasCredit())
			require.LessOrEqual(t, spool.usedBytes.Load(), quota)

			indexes, _ := readLog(t, takeAll(filled))
			require.Equal(t, listRange(0, 500), indexes)
			require.NoError(t, filled.waitForCredit(t.Context()))
			require.Zero(t, spool.usedBytes.Load())
		})
	}
}

func TestSpoolSurvivesARestartAndDetectsATornFile(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		directory := t.TempDir()
		spool, _ := openTestSpool(t, directory, 1<<20)
		filled := fillBacklog(spool)
		filled.moveAllToSpool()
		torn := filled.entries[len(filled.entries)-1]
		require.NoError(t, os.Truncate(torn.path, 80))

		_, recovered := openTestSpool(t, directory, 1<<20)
		segments := takeAll(recovered["camera"])
		require.Nil(t, segments[len(segments)-1].Body)
		indexes, _ := readLog(t, segments[:len(segments)-1])
		require.Equal(t, listRange(0, int(torn.Start.Sub(testOrigin)/defaultFrameInterval)), indexes)
	})
}

func TestContractAllowsBurstsButNotASustainedExcess(t *testing.T) {
	countExcess := func(megabytesPerSecond float64, seconds int) (excessCount int) {
		contract := rateContract{bytesPerSecond: 0.5e6}
		for second := range seconds {
			start := testOrigin.Add(time.Duration(second) * time.Second)
			if !contract.chargeSegment(segment.Header{
				Start: start, End: start.Add(time.Second), Size: uint32(megabytesPerSecond * 1e6),
			}) {
				excessCount++
			}
		}
		return excessCount
	}
	require.Zero(t, countExcess(0.75, 600))
	require.Zero(t, countExcess(2, 4))
	require.InDelta(t, 80, countExcess(5, 100), 2)
}

func TestSplitHandsOverEverythingAndKeepsTheNewestVideo(t *testing.T) {
	original := newBacklog("camera", nil)
	original.putBack(recordSession(0, 75, 0)...)
	for _, part := range []*backlog{original.split(), original} {
		indexes, _ := readLog(t, takeAll(part))
		require.Equal(t, listRange(0, 75), indexes)
		require.Zero(t, part.memoryBytes.Load())
	}
}
