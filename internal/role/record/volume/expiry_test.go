package volume

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

const expirySegmentSize = 20_000

// requireHistory checks that camera has the last retention seconds up to sequence last, and only a keyframe's more.
func (f *fixture) requireHistory(camera string, retention, last uint64) {
	f.t.Helper()
	sequences := f.verifySegments(camera)
	f.requireStored(camera, last-retention+1, last)
	require.GreaterOrEqual(f.t, sequences[0], last-retention-retention/volumesPerRetention-6, "camera %s", camera)
}

func TestEachCameraKeepsItsOwnRetentionWithoutCopying(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		f.followPolicy(Policy{Retention: 80 * time.Second, CameraExpiries: map[string]CameraExpiry{
			"short": {OwnRetention: 20 * time.Second}, "long": {OwnRetention: 200 * time.Second},
		}})
		f.recordRange(1, 300, expirySegmentSize, "short", "default", "long")
		status := f.GetStatus()[0]
		require.Zero(t, status.ReadBytes)
		var storedBytes int64
		for _, bucket := range f.ListUsage(32) {
			storedBytes += bucket.Bytes
		}
		require.InEpsilon(t, 300*vfs.RoundUp(expirySegmentSize), storedBytes, 0.12)
		f.requireHistory("short", 20, 300)
		f.requireHistory("default", 80, 300)
		f.requireHistory("long", 200, 300)
	})
}

func TestCameraExpiresWhileTheClusterHasNoRetention(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		f.followPolicy(Policy{})
		f.recordRange(1, 5, expirySegmentSize, "short", "default")
		f.followPolicy(Policy{CameraExpiries: map[string]CameraExpiry{"short": {OwnRetention: 20 * time.Second}}})
		f.recordRange(6, 100, expirySegmentSize, "short", "default")
		f.requireHistory("short", 20, 100)
		f.requireRuns("default", makeRun(1, 100))
		require.NotZero(t, f.GetStatus()[0].ExpiredBytes)
	})
}

// recordBeforeLengthening records ten cameras for 100 s with a retention of 80 s, and then gives the first one 400 s.
func (f *fixture) recordBeforeLengthening(size int) (cameras []string) {
	for index := range 10 {
		cameras = append(cameras, fmt.Sprint("camera", index))
	}
	f.followPolicy(Policy{Retention: 80 * time.Second})
	f.recordRange(1, 100, size, cameras...)
	f.followPolicy(Policy{Retention: 80 * time.Second, CameraExpiries: map[string]CameraExpiry{
		cameras[0]: {OwnRetention: 400 * time.Second, Time: getInterval(20, 20).End},
	}})
	return cameras
}

func TestLengtheningKeepsStoredVideoAndNotTheSpaceOfOtherCameras(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		cameras := f.recordBeforeLengthening(expirySegmentSize)
		time.Sleep(150 * time.Second)
		for _, store := range []*fixture{f, f.reopenAfterCrash()} {
			store.verifySegments(cameras[0])
			store.requireStored(cameras[0], 21, 100)
		}
		require.Empty(t, f.listAllRuns(cameras[1]))
		require.Less(t, f.GetStatus()[0].UsedBytes, int64(150*expirySegmentSize), "the volumes had 800 unexpired segments")
		time.Sleep(400 * time.Second)
		require.Empty(t, f.listFiles(volumeSuffix))
	})
}

func TestPowerLossAtEveryOperationOfACompactionKeepsTheLengthenedVideo(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		recorder, isRecording := newCrashRecorder(vfs.NewMemory(), 1), atomic.Bool{}
		faulty := vfs.NewFaulty(recorder.memory)
		faulty.Hook = func(path string, operation vfs.Operation) error {
			if !isRecording.Load() {
				return nil
			}
			return recorder.takeImages(path, operation)
		}
		f := openFixture(t, recorder.memory, Options{FS: faulty})
		camera := f.recordBeforeLengthening(2000)[0]
		isRecording.Store(true)
		time.Sleep(16 * time.Second)
		isRecording.Store(false)
		require.NoError(t, f.Close())
		require.NotZero(t, f.GetStatus()[0].ReadBytes, "a volume was compacted")
		for _, image := range recorder.images {
			store := f.openOn(image.memory)
			store.requireStored(camera, 21, 100)
			require.NoError(t, store.Close())
		}
	})
}

func TestShorteningHidesOnlyThatCamerasStoredVideo(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		f.followPolicy(Policy{Retention: 400 * time.Second})
		f.recordRange(1, 100, expirySegmentSize, "a", "b", "c")
		f.followPolicy(Policy{Retention: 400 * time.Second, CameraExpiries: map[string]CameraExpiry{
			"a": {OwnRetention: 20 * time.Second},
		}})
		f.recordRange(101, 160, expirySegmentSize, "a", "b", "c")
		require.Zero(t, f.GetStatus()[0].ReadBytes, "two thirds of each volume are unexpired")
		f.requireHistory("a", 20, 160)
		f.requireRuns("b", makeRun(1, 160))
	})
}

func TestFullDiskEvictsTheVideoThatExpiresFirst(t *testing.T) {
	runWithStore(t, Options{QuotaBytes: 8 << 20}, func(t *testing.T, f *fixture) {
		f.followPolicy(Policy{Retention: time.Hour, CameraExpiries: map[string]CameraExpiry{"long": {OwnRetention: 2 * time.Hour}}})
		f.recordRange(1, 220, expirySegmentSize, "default", "long")
		require.NotZero(t, f.GetEviction("default"))
		require.Equal(t, clock.Time(0), f.GetEviction("long").End)
	})
}
