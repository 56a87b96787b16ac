package volume

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

var (
	crashCameras = []string{"a", "b", "held"}
	crashPolicy  = Policy{Retention: 12 * time.Second, Holds: makeHolds("held", 2, 5)}
	crashOptions = Options{Directories: []string{"/disk0", "/disk1"}, QuotaBytes: 2 << 20}
)

// crashImage is a disk after a power loss, with the segments that had been acknowledged before it.
type crashImage struct {
	description  string
	memory       *vfs.Memory
	acknowledged []segment.Header
}

// crashRecorder takes two crash images before every I/O operation: one that keeps nothing unsynced,
// and one that keeps a random part.
type crashRecorder struct {
	memory       *vfs.Memory
	mutex        sync.Mutex
	random       *rand.Rand
	acknowledged []segment.Header
	images       []crashImage
}

func newCrashRecorder(memory *vfs.Memory, seed uint64) *crashRecorder {
	return &crashRecorder{memory: memory, random: rand.New(rand.NewPCG(seed, 0))}
}

func (r *crashRecorder) takeImages(path string, operation vfs.Operation) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, random := range []*rand.Rand{nil, r.random} {
		description := fmt.Sprintf("image %d, before %s of %s", len(r.images), operation, path)
		r.images = append(r.images, crashImage{description, r.memory.Crash(random), slices.Clip(r.acknowledged)})
	}
	return nil
}

func openWithHook(t *testing.T, fileSystem vfs.FS, hook func(string, vfs.Operation) error) *fixture {
	options, faulty := crashOptions, vfs.NewFaulty(fileSystem)
	faulty.Hook, options.FS = hook, faulty
	return openFixture(t, nil, options)
}

// runWorkload records for long enough to rotate, index and expire volumes and to copy held video.
func (r *crashRecorder) runWorkload(f *fixture) {
	f.followPolicy(crashPolicy)
	for sequence := uint64(1); sequence <= 23; sequence++ {
		time.Sleep(time.Second)
		for index, camera := range crashCameras {
			size := []int{30, 5000, 50, 100, 9000, 20, 70}[(int(sequence)+3*index)%7]
			if int(sequence) == 15-6*index {
				size = zeroCopyThreshold + 1
			}
			item := makeSegment(camera, sequence, size)
			f.Append(item, func(err error) {
				r.mutex.Lock()
				defer r.mutex.Unlock()
				if err == nil {
					r.acknowledged = append(r.acknowledged, item.Header)
				}
			})
		}
	}
	_ = f.Close() // An injected error may fail the final indexing.
}

// listLosses returns the acknowledged segments that are neither readable nor explained by a deletion watermark.
func (image crashImage) listLosses(f *fixture) (losses []string) {
	for _, camera := range crashCameras {
		stored := f.verifySegments(camera)
		deleted, _ := f.GetLastDeletion(camera)
		for _, header := range image.acknowledged {
			hasExpired := header.End <= deleted.End && !slices.ContainsFunc(crashPolicy.Holds[camera],
				header.Interval().Overlaps)
			if header.Camera == camera && !hasExpired && !slices.Contains(stored, header.Sequence) {
				losses = append(losses, fmt.Sprintf("%s: sequence %d of camera %s", image.description, header.Sequence, camera))
			}
		}
	}
	return losses
}

func (image crashImage) recoverAndListLosses(t *testing.T) []string {
	f := openFixture(t, image.memory, crashOptions)
	defer f.Close()
	f.appendRange(1, 1, 100, "new")
	return image.listLosses(f)
}

func TestPowerLossAtEveryOperationLosesNothingAcknowledged(t *testing.T) {
	t.Parallel()
	clocktest.Run(t, func(t *testing.T) {
		recorder := newCrashRecorder(vfs.NewMemory(), 1)
		f := openWithHook(t, recorder.memory, recorder.takeImages)
		recorder.runWorkload(f)
		require.Len(t, recorder.acknowledged, 69)
		deleted, _ := f.GetLastDeletion("held")
		require.Greater(t, deleted.Last, uint64(5), "the workload expires video past the hold")
		nestedCount := 0
		for index, image := range recorder.images {
			if index%61 == 0 {
				nestedCount += crashDuringRecovery(t, image)
			}
			require.Empty(t, image.recoverAndListLosses(t))
		}
		t.Logf("%d crash images, and %d more during recovery", len(recorder.images), nestedCount)
	})
}

func crashDuringRecovery(t *testing.T, image crashImage) (imageCount int) {
	recorder := newCrashRecorder(image.memory.Crash(nil), 2)
	recorder.acknowledged = image.acknowledged
	f := openWithHook(t, recorder.memory, recorder.takeImages)
	f.followPolicy(crashPolicy)
	synctest.Wait()
	require.NoError(t, f.Close())
	for _, nested := range recorder.images {
		require.Empty(t, nested.recoverAndListLosses(t))
	}
	return len(recorder.images)
}

func TestErrorAtEveryOperationLosesNothingAcknowledged(t *testing.T) {
	t.Parallel()
	for failingIndex, operationCount := 1, 1; failingIndex <= operationCount; failingIndex++ {
		clocktest.Run(t, func(t *testing.T) {
			recorder := newCrashRecorder(vfs.NewMemory(), uint64(failingIndex))
			operationCount = 0
			recorder.runWorkload(openWithHook(t, recorder.memory, func(string, vfs.Operation) error {
				recorder.mutex.Lock()
				defer recorder.mutex.Unlock()
				operationCount++
				if operationCount == failingIndex {
					return []error{syscall.EIO, syscall.ENOSPC}[recorder.random.IntN(2)]
				}
				return nil
			}))
			require.GreaterOrEqual(t, len(recorder.acknowledged), 57, "one error fails at most one batch")
			require.NoError(t, recorder.takeImages(fmt.Sprint("error ", failingIndex), "exit"))
			for _, image := range recorder.images {
				require.Empty(t, image.recoverAndListLosses(t))
			}
		})
	}
}

func TestRecoverySyncsWhatAKilledProcessLeftUnsynced(t *testing.T) {
	runWithStore(t, Options{QuotaBytes: 4 << 20}, func(_ *testing.T, f *fixture) {
		f.appendRange(1, 1, 1000, "a")
		f.faulty.SetFaults(vfs.Faults{SyncDelay: time.Hour})
		startAppend(f.Store, makeSegment("a", 2, 1000))
		time.Sleep(time.Second)
		faulty := vfs.NewFaulty(f.memory)
		faulty.SetFaults(vfs.Faults{Full: true}) // The index file cannot be written.
		restarted := openFixture(f.t, f.memory, Options{QuotaBytes: 4 << 20, FS: faulty})
		restarted.requireRuns("a", makeRun(1, 2))
		restarted.reopenAfterCrash().requireRuns("a", makeRun(1, 2))
	})
}

// lyingFS skips one kind of sync.
type lyingFS struct {
	vfs.FS
	skipsDirectorySync bool
}

type lyingFile struct{ vfs.File }

func (lyingFile) Sync() error { return nil }

func (l lyingFS) Open(path string, flags vfs.OpenFlags) (vfs.File, error) {
	file, err := l.FS.Open(path, flags)
	if l.skipsDirectorySync {
		return file, err
	}
	return lyingFile{file}, err
}

func (l lyingFS) SyncDirectory(path string) error {
	if l.skipsDirectorySync {
		return nil
	}
	return l.FS.SyncDirectory(path)
}

func TestCrashCheckDetectsAMissingSync(t *testing.T) {
	for _, skipsDirectorySync := range []bool{false, true} {
		clocktest.Run(t, func(t *testing.T) {
			recorder := newCrashRecorder(vfs.NewMemory(), 1)
			recorder.runWorkload(openWithHook(t, lyingFS{recorder.memory, skipsDirectorySync}, nil))
			require.NoError(t, recorder.takeImages("", "exit"))
			require.NotEmpty(t, recorder.images[0].recoverAndListLosses(t))
		})
	}
}
