package gateway

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/faircam/faircam/internal/activity"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/detector"
)

// evictIndex removes the index files of the benchmark's nodes from the page cache.
func evictIndex(b *testing.B, directory string) {
	paths, _ := filepath.Glob(filepath.Join(directory, "*/activity/*"))
	require.NotEmpty(b, paths)
	for _, path := range paths {
		file, err := os.Open(path)
		require.NoError(b, err)
		require.NoError(b, errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
	}
}

// BenchmarkSearch searches an index in which four people are somewhere else every second, day and night. That is 8 MB for a
// camera-day, and up to 20,000 results. Each search starts with a cold page cache, and reads all of its pages.
// The temporary directory needs 30 GB of free space, of which it uses 1.5 GB.
func BenchmarkSearch(b *testing.B) {
	const stationSize, day, thumbnailSize = 80, 24 * time.Hour, 4000
	f := newFixture(b)
	batch, directory := newCameraBatch(stationSize), filepath.Dir(b.TempDir())
	_, err := f.client.PutCameras(b.Context(), batch)
	require.NoError(b, err)
	start, indexer, watched := roundUpToSecond(f.getTime()), f.startIndexer(), activity.MakeZoneGrid(nil)
	f.advanceClock(15 * day)
	var group errgroup.Group
	for index := range stationSize + 13 {
		camera, dayStart := batch[index%stationSize].ID, start
		if index >= stationSize {
			camera, dayStart = batch[0].ID, start.Add(time.Duration(index-stationSize+1)*day)
		}
		group.Go(func() error {
			indexer.indexSeconds(camera, dayStart, int(day/time.Second), func(builder *activity.Builder, captureTime clock.Time, second int) {
				var boxes [4]detector.Box
				for index := range boxes {
					boxes[index] = detector.Box{0.95 * rand.Float64(), 0.8 * rand.Float64(), 0.05, 0.2}
				}
				builder.AddChanges(captureTime, activity.MakeGrid(boxes[:]...))
				if builder.AddPeople(captureTime, activity.MakeGrid(boxes[:]...), watched); index == 0 && second < 7200 {
					builder.AddThumbnail(captureTime, func() []byte { return make([]byte, thumbnailSize) })
				}
			})
			return nil
		})
		if index%4 == 3 {
			_ = group.Wait()
		}
	}
	_ = group.Wait()

	for _, test := range []struct {
		name                  string
		cameraCount, dayCount int
		parameters            string
	}{
		{"day", 1, 1, "region=0.4,0.4,0.5,0.5"},
		{"day-person", 1, 1, "region=0.4,0.4,0.5,0.5&class=person"},
		{"14-days", 1, 14, "region=0.4,0.4,0.5,0.5"},
		{"14-days-joined", 1, 14, "region=0.4,0.4,0.5,0.5&join_seconds=5"},
		{"station-day", stationSize, 1, "region=0.4,0.4,0.5,0.5&join_seconds=5"},
	} {
		b.Run(test.name, func(b *testing.B) {
			query, _ := url.ParseQuery(test.parameters + "&" + apiclient.BuildRangeQuery(start.Std(), start.Add(time.Duration(test.dayCount)*day).Std()).Encode())
			var durations []time.Duration
			itemCounts := make([]int, test.cameraCount)
			for b.Loop() {
				b.StopTimer()
				evictIndex(b, directory)
				b.StartTimer()
				var group errgroup.Group
				group.SetLimit(8) // as in `faircam search`
				began := time.Now()
				for index, camera := range batch[:test.cameraCount] {
					group.Go(func() error {
						found, err := f.client.SearchActivity(b.Context(), camera.ID, query)
						if itemCounts[index] = len(found.Items); err == nil && (len(found.Items) == 0 || len(found.Unindexed) > 0) {
							err = fmt.Errorf("%s has %d matches and %d unindexed intervals", camera.ID, len(found.Items), len(found.Unindexed))
						}
						return err
					})
				}
				require.NoError(b, group.Wait())
				durations = append(durations, time.Since(began))
			}
			b.ReportMetric(float64(slices.Max(durations).Milliseconds()), "worst-ms")
			b.ReportMetric(float64(itemCounts[0]), "matches/camera")
		})
	}
	b.Run("thumbnail", func(b *testing.B) {
		f.benchmarkGet(b, apiclient.BuildPath("cameras", batch[0].ID, "thumbnail.jpg")+"?time="+start.Add(time.Hour).String())
	})
}
