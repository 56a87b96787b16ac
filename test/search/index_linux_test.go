package search

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/activity"
	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/pki"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/testutil/launchertest"
)

// Each camera of the station has the index of the first day, and the first longHistoryCount have dayCount days.
const (
	stationName, stationSize   = "station", 80
	dayCount, longHistoryCount = 14, 3
	day                        = 24 * time.Hour
)

func getCameraID(index int) string { return fmt.Sprint("camera-", index) }

func makeCamera(index int, mainURL, subURL string) api.CameraInput {
	camera := api.CameraInput{ID: getCameraID(index), CameraSpec: api.CameraSpec{
		MainURL: mainURL, SubURL: subURL, BitrateMbps: 2 * bitrateMbps, Detector: "synthetic", Site: fmt.Sprint("site-", index/stationSize),
	}}
	if index < stationSize {
		camera.Site = stationName
	}
	return camera
}

func putCameras(t *testing.T, running *launcher.Cluster, cameras []api.CameraInput) {
	results, err := running.API.PutCameras(t.Context(), cameras)
	require.NoError(t, err)
	for _, result := range results {
		require.Nil(t, result.Problem)
	}
}

// prepareHistory admits the station while the cluster's clocks are over dayCount days behind, because a gateway searches no
// time before a camera's admission. It then stops the cluster, stores the station's index, and returns its first midnight.
func prepareHistory(t *testing.T, options launcher.Options) time.Time {
	for _, spec := range options.Nodes {
		directory := filepath.Join(options.DataDir, spec.Name)
		require.NoError(t, os.MkdirAll(directory, 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, node.ClockSkewFileName), []byte((-(dayCount+2)*day).String()), 0o600))
	}
	options.Executable = launchertest.GetExecutable(t)
	past, err := launcher.Start(t.Context(), options)
	require.NoError(t, err)
	defer past.Stop()
	var cameras []api.CameraInput
	for index := range stationSize {
		cameras = append(cameras, makeCamera(index, "rtsp://127.0.0.1:1/main", "rtsp://127.0.0.1:1/sub"))
	}
	putCameras(t, past, cameras)
	for _, next := range past.Nodes {
		require.NoError(t, os.WriteFile(filepath.Join(next.DataDir, node.ClockSkewFileName), []byte("0s"), 0o600))
	}

	start, records := time.Now().UTC().Truncate(day).Add(-dayCount*day), past.ListNodes(cluster.RoleRecord)
	credentials, err := pki.LoadCredentials(filepath.Join(options.DataDir, "credentials", records[0].Name+".json"))
	require.NoError(t, err)
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	for index := range stationSize {
		for dayIndex := 0; dayIndex == 0 || index < longHistoryCount && dayIndex < dayCount; dayIndex++ {
			group.Go(func() error {
				dayStart := start.Add(time.Duration(dayIndex) * day)
				data := buildDay(credentials.DataKey, getCameraID(index), clock.FromStd(dayStart))
				for _, recordIndex := range rand.Perm(len(records))[:2] {
					directory := filepath.Join(records[recordIndex].DataDir, "volumes", "activity")
					path := filepath.Join(directory, fmt.Sprintf("%s.%d.seconds", getCameraID(index), dayStart.Unix()))
					if err := os.MkdirAll(directory, 0o700); err != nil {
						return err
					}
					if err := vfs.ReplaceFile(vfs.OS{}, path, data); err != nil {
						return err
					}
				}
				return nil
			})
		}
	}
	require.NoError(t, group.Wait())
	return start
}

// buildDay returns the file of a day in which four people are somewhere else every second. It has 8 MB.
func buildDay(dataKey []byte, camera string, start clock.Time) (data []byte) {
	builder, watched, secondCount := activity.NewBuilder(dataKey, camera), activity.MakeZoneGrid(nil), int(day/time.Second)
	for second := -1; second <= secondCount; second++ {
		var boxes [4]detector.Box
		for index := range boxes {
			boxes[index] = detector.Box{0.95 * rand.Float64(), 0.8 * rand.Float64(), 0.05, 0.2}
		}
		captureTime, grid := start.Add(time.Duration(second)*time.Second+time.Second/2), activity.MakeGrid(boxes[:]...)
		builder.AddChanges(captureTime, grid)
		builder.AddPeople(captureTime, grid, watched)
		if second%int(activity.FlushInterval/time.Second) == 0 {
			chunks, _ := builder.TakeChunks()
			for _, chunk := range chunks {
				if chunk.Key.Start == start {
					data = append(data, chunk.Data...)
				}
			}
		}
	}
	return data
}
