package volume

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

const burstBytesPerSecond = 2450e6

// burstDevice writes at burstBytesPerSecond while its token bucket lasts. It discards the data of probes.
type burstDevice struct {
	vfs.FS
	bucket *rate.Limiter
}

type burstFile struct {
	vfs.File
	bucket  *rate.Limiter
	isProbe bool
}

func (d burstDevice) Open(path string, flags vfs.OpenFlags) (vfs.File, error) {
	file, err := d.FS.Open(path, flags)
	return burstFile{file, d.bucket, strings.HasSuffix(path, ".probe")}, err
}

func (d burstDevice) GetSpace(path string) (vfs.Space, error) {
	space, err := d.FS.GetSpace(path)
	space.Device = "device"
	return space, err
}

func (f burstFile) Preallocate(size int64) error {
	if f.isProbe {
		return nil
	}
	return f.File.Preallocate(size)
}

func (f burstFile) WriteBuffers(offset int64, buffers ...[]byte) error {
	size := 0
	for _, buffer := range buffers {
		size += len(buffer)
	}
	time.Sleep(max(f.bucket.ReserveN(time.Now(), size).Delay(), time.Duration(size)*time.Second/burstBytesPerSecond))
	if f.isProbe {
		return nil
	}
	return f.File.WriteBuffers(offset, buffers...)
}

func (d burstDevice) openStore(t *testing.T, directory string) *fixture {
	return openFixture(t, nil, Options{FS: vfs.NewFaulty(d), Directories: []string{directory}, QuotaBytes: 256 << 20})
}

func TestBurstAllowanceDoesNotInflateTheBandwidth(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		const sustainedRate = 430e6
		device := burstDevice{vfs.NewMemory(), rate.NewLimiter(sustainedRate, 13e9)}
		store := device.openStore(t, testDirectory)
		require.InEpsilon(t, maxUnprovenBandwidth, store.MeasureBandwidth(t.Context()), 0.01)
		require.InEpsilon(t, sustainedRate, store.MeasureSustainedBandwidth(t.Context(), time.Minute), 0.01)
		require.NoError(t, store.Close())

		time.Sleep(time.Minute) // refills the bucket
		store = device.openStore(t, testDirectory)
		require.InEpsilon(t, sustainedRate, store.MeasureBandwidth(t.Context()), 0.01, "after a restart")
		require.NoError(t, vfs.ReplaceFile(device, filepath.Join(testDirectory, bandwidthFileName), []byte("{")))
		require.InEpsilon(t, maxUnprovenBandwidth, store.MeasureBandwidth(t.Context()), 0.01, "with a corrupt file")
	})
}

func TestDirectoriesOnOneDeviceShareItsUnprovenBandwidth(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		device := burstDevice{vfs.NewMemory(), rate.NewLimiter(400e6, 13e9)}
		store := openFixture(t, nil, Options{
			FS: vfs.NewFaulty(device), Directories: []string{"/a", "/b"}, QuotaBytes: 256 << 20,
		})
		require.InEpsilon(t, maxUnprovenBandwidth, store.MeasureBandwidth(t.Context()), 0.01)
		require.Equal(t, "device", store.FindUnprovenDevice())
		require.InEpsilon(t, 400e6, store.MeasureSustainedBandwidth(t.Context(), time.Minute), 0.05)
		require.Empty(t, store.FindUnprovenDevice())
	})
}

func TestLongBurstAllowanceDoesNotInflateTheBandwidth(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		const sustainedRate = 430e6
		store := burstDevice{vfs.NewMemory(), rate.NewLimiter(sustainedRate, 1e12)}.openStore(t, testDirectory)
		measured := store.MeasureSustainedBandwidth(t.Context(), time.Minute)
		require.Positive(t, measured)
		knownbug.ExpectFailure(t, "hidden-disk-limits", func(t knownbug.T) { require.Less(t, measured, 1.1*sustainedRate) })
	})
}

// For any duration of the measurement, a device whose credit outlasts it gives the result of one that sustains its
// burst rate. So no measurement is right for both, which is why hidden-disk-limits needs --disk-bandwidth.
func TestMeasurementCannotTellBurstCreditFromSustainedRate(t *testing.T) {
	for _, duration := range []time.Duration{10 * time.Second, time.Minute} {
		var results [2][2]float64 // by device, for duration and for the time after its credit
		for index, refillRate := range []rate.Limit{burstBytesPerSecond, burstBytesPerSecond / 100} {
			clocktest.Run(t, func(t *testing.T) {
				creditBytes := int(1.1 * burstBytesPerSecond * duration.Seconds())
				store := burstDevice{vfs.NewMemory(), rate.NewLimiter(refillRate, creditBytes)}.openStore(t, testDirectory)
				for attempt := range results[index] {
					results[index][attempt] = store.MeasureSustainedBandwidth(t.Context(), duration)
				}
			})
		}
		require.Equal(t, results[0][0], results[1][0])
		require.Less(t, results[1][1], results[0][1]/10)
	}
}

func TestStoresOnOneDeviceMeasureTheirShare(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		device := burstDevice{vfs.NewMemory(), rate.NewLimiter(400e6, 13e9)}
		directories, results := []string{"/a", "/b", "/c", "/d"}, make(chan float64, 4)
		for _, directory := range directories {
			store := device.openStore(t, directory)
			go func() { results <- store.MeasureSustainedBandwidth(t.Context(), time.Minute) }()
			time.Sleep(500 * time.Millisecond)
		}
		for range directories {
			require.InEpsilon(t, 100e6, <-results, 0.2)
		}
	})
}

func TestSustainedMeasurementYieldsToRecordingAndCountsIt(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		const sustainedRate, segmentSize, segmentInterval, duration = 25e6, 1e6, 50 * time.Millisecond, 8 * time.Second
		store := burstDevice{vfs.NewMemory(), rate.NewLimiter(sustainedRate, 32<<20)}.openStore(t, testDirectory)
		measured, waits := make(chan float64, 1), make(chan time.Duration, duration/segmentInterval)
		go func() { measured <- store.MeasureSustainedBandwidth(t.Context(), duration) }()
		for index := range cap(waits) {
			start := time.Now()
			result := startAppend(store.Store, makeSegment("camera", uint64(index+1), segmentSize))
			go func() {
				if err := <-result; err != nil {
					t.Errorf("append %d failed: %v", index, err)
				}
				waits <- time.Since(start)
			}()
			time.Sleep(segmentInterval)
		}
		var longestWait time.Duration
		for range cap(waits) {
			longestWait = max(longestWait, <-waits)
		}
		require.Less(t, longestWait, time.Second)
		require.InEpsilon(t, sustainedRate, <-measured, 0.2)
	})
}
