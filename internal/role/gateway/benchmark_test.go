package gateway

import (
	"crypto/rand"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media"
)

// populate admits cameraCount cameras, and gives camera "a" the given number of minutes, each with
// 58 s of video, one gap and 20 alerts. It returns that camera's admission time.
func (f *fixture) populate(cameraCount, minuteCount int) clock.Time {
	start, batch := f.putCamera("a", "site-0"), newCameraBatch(cameraCount)
	_, err := f.client.PutCameras(f.t.Context(), batch)
	require.NoError(f.t, err)
	for _, camera := range batch {
		f.reportStatus(cluster.CameraStatus{
			Camera: camera.ID, State: cluster.CameraRecording, Since: start, AcknowledgedUntil: start,
		})
	}
	f.advanceClock(time.Duration(minuteCount) * time.Minute)
	var frames []media.Frame
	var events []cluster.Event
	for minute := range minuteCount {
		minuteStart := start.Add(time.Duration(minute) * time.Minute)
		frames = append(frames, newOpaqueFrames(minuteStart, 58*time.Second, 10)...)
		events = append(events, cluster.Event{
			Type: cluster.EventGap, ID: rand.Text(), Camera: "a", Time: minuteStart.Add(58 * time.Second),
			Gap: &cluster.Gap{Cause: cluster.CauseCameraStalled},
		})
		for second := range 20 {
			events = append(events, newAlert("a", minuteStart.Add(time.Duration(second)*time.Second)))
		}
	}
	f.recordFrames("a", frames, 25)
	var group errgroup.Group
	group.SetLimit(256)
	for _, event := range events {
		group.Go(func() error { return f.publisher.Store(f.t.Context(), event) })
	}
	require.NoError(f.t, group.Wait())
	return start
}

func (f *fixture) benchmarkGet(b *testing.B, path string) {
	b.ReportAllocs()
	for b.Loop() {
		b.SetBytes(f.downloadBody(b, path))
	}
}

func (f *fixture) downloadBody(b *testing.B, path string) (size int64) {
	response, err := f.client.Open(b.Context(), path, nil)
	require.NoError(b, err)
	size, err = io.Copy(io.Discard, response.Body)
	require.NoError(b, err)
	require.NoError(b, response.Body.Close())
	return size
}

func BenchmarkRoutes(b *testing.B) {
	for _, size := range []struct{ cameraCount, minuteCount int }{{16, 2}, {6000, 355}} {
		b.Run(fmt.Sprintf("cameras=%d,minutes=%d", size.cameraCount, size.minuteCount), func(b *testing.B) {
			f := newFixture(b)
			middle := f.populate(size.cameraCount, size.minuteCount).Add(time.Duration(size.minuteCount/2) * time.Minute)
			for _, path := range []string{
				"cameras?limit=10000", "cameras/a", "status", "coverage", "holds", "audit", "alerts?order=desc&limit=100",
				"alerts?limit=10000",
				"alerts?limit=100&site=site-0", "alerts?limit=100&priority=normal", "cameras/a/segments", "cameras/a/gaps",
				"cameras/a/timeline",
				"cameras/a/video.m3u8", "cameras/a/live.m3u8",
			} {
				b.Run(path, func(b *testing.B) { f.benchmarkGet(b, "/"+path) })
			}
			b.Run("video.mp4,10s", func(b *testing.B) {
				f.benchmarkGet(b, fmt.Sprintf("/cameras/a/video.mp4?start=%s&end=%s", middle, middle.Add(10*time.Second)))
			})
			b.Run("put_cameras", func(b *testing.B) {
				batch := newCameraBatch(size.cameraCount)
				for b.Loop() {
					for index := range batch {
						batch[index].Name = rand.Text()
					}
					results, err := f.client.PutCameras(b.Context(), batch)
					require.NoError(b, err)
					require.False(b, slices.ContainsFunc(results, func(result api.CameraResult) bool {
						return result.Outcome != api.OutcomeUpdated
					}))
				}
			})
		})
	}
}

// BenchmarkVideo reads 4 Mbit/s video: one segment from a record node, and 20 s from the cache.
func BenchmarkVideo(b *testing.B) {
	f := newFixture(b, func(config *Config) { config.VideoStreamMbps = 0 })
	start := f.putCamera("a", "")
	f.advanceClock(time.Minute)
	f.recordFrames("a", newOpaqueFrames(start, 20*time.Second, 20_000), 25)
	for name, path := range map[string]string{
		"segment": "segments/1-1", "video.mp4": fmt.Sprintf("video.mp4?end=%s", start.Add(20*time.Second)),
	} {
		b.Run(name, func(b *testing.B) { f.benchmarkGet(b, "/cameras/a/"+path) })
	}
}

// BenchmarkAlertBurst times 1,200 simultaneous alerts until each of 200 consumers has the last one.
func BenchmarkAlertBurst(b *testing.B) {
	const alertCount, consumerCount = 1200, 200
	f := newFixture(b)
	f.putCamera("a", "")
	var connected, received sync.WaitGroup
	for range consumerCount {
		connected.Add(1)
		go func() {
			options := apiclient.EventOptions{
				Types: []string{api.EventAlert}, OnConnect: connected.Done, IdleTimeout: testTimeout,
			}
			_ = f.client.StreamEvents(b.Context(), options, func(apiclient.Event) error {
				received.Done()
				return nil
			})
		}()
	}
	connected.Wait()
	for b.Loop() {
		received.Add(alertCount * consumerCount)
		for range alertCount {
			f.publisher.Publish(newAlert("a", f.getTime()))
		}
		received.Wait()
	}
}
