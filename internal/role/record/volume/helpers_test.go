package volume

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

const (
	testEpoch     = 7
	testDirectory = "/disk0"
)

var (
	allTime = clock.Interval{End: clock.MaxTime}
	// origin is the time at which a synctest bubble starts.
	origin = clock.FromStd(time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC))
)

// getInterval returns the time that the segments first to last cover.
func getInterval(first, last uint64) clock.Interval {
	return clock.Interval{
		Start: origin.Add(time.Duration(first-1) * time.Second), End: origin.Add(time.Duration(last) * time.Second),
	}
}

func makeRun(first, last uint64) segment.Run {
	interval := getInterval(first, last)
	return segment.Run{Epoch: testEpoch, First: first, Last: last, Start: interval.Start, End: interval.End}
}

// makeSegment returns a one-second segment whose bytes and memory alignment follow from its arguments.
func makeSegment(camera string, sequence uint64, size int) segment.Segment {
	var seed [32]byte
	copy(seed[:], fmt.Sprint(sequence, camera))
	misalignment := int(sequence-1) * 1021 % vfs.BlockSize
	body := bufferpool.Get(size + misalignment)
	body.Bytes = body.Bytes[misalignment:]
	_, _ = rand.NewChaCha8(seed).Read(body.Bytes)
	interval := getInterval(sequence, sequence)
	header := segment.Header{
		TimeErrorMillis: uint32(sequence % 3 * 150), // both header versions
		Camera:          camera, Epoch: testEpoch, Sequence: sequence, Start: interval.Start, End: interval.End,
		Watermark: sequence - 1, Size: uint32(size), CRC32C: segment.ComputeChecksum(body.Bytes),
	}
	if sequence%3 == 1 {
		header.FirstKeyframe = header.Start.Add(time.Duration(sequence%2) * time.Millisecond)
	}
	return segment.Segment{Header: header, Body: body}
}

// fixture is a store on a crashable, fault-injecting file system.
type fixture struct {
	*Store
	t              *testing.T
	memory         *vfs.Memory
	faulty         *vfs.Faulty
	followedPolicy atomic.Pointer[Policy]
}

func openFixture(t *testing.T, memory *vfs.Memory, options Options) *fixture {
	t.Helper()
	faulty, isGiven := options.FS.(*vfs.Faulty)
	if !isGiven {
		faulty = vfs.NewFaulty(memory)
	}
	options.FS = faulty
	if options.Directories == nil {
		options.Directories = []string{testDirectory}
	}
	store, err := Open(options)
	require.NoError(t, err)
	t.Cleanup(func() {
		faulty.SetFaults(vfs.Faults{})
		_ = store.Close()
	})
	return &fixture{Store: store, t: t, memory: memory, faulty: faulty}
}

// runWithStore runs a test on a fake clock.
func runWithStore(t *testing.T, options Options, test func(t *testing.T, f *fixture)) {
	clocktest.Run(t, func(t *testing.T) { test(t, openFixture(t, vfs.NewMemory(), options)) })
}

// followPolicy does what control does: it applies policy now and each second, with the expiry time of its Retention.
func (f *fixture) followPolicy(policy Policy) {
	applyPolicy := func() {
		current := *f.followedPolicy.Load()
		current.ExpiryTime = clock.FromStd(time.Now()).Add(-current.Retention)
		current.CameraExpiries = maps.Clone(current.CameraExpiries)
		for camera, own := range current.CameraExpiries {
			own.Time = max(own.Time, clock.FromStd(time.Now()).Add(-cmp.Or(own.OwnRetention, current.Retention)))
			current.CameraExpiries[camera] = own
		}
		if current.Retention == 0 {
			current.ExpiryTime = 0
		}
		f.SetPolicy(current)
	}
	if f.followedPolicy.Swap(&policy) == nil {
		f.goroutines.Go(func() {
			for concurrency.Sleep(f.ctx, time.Second) {
				applyPolicy()
			}
		})
	}
	applyPolicy()
}

// reopenAfterCrash opens a second store on what a power loss would leave now.
func (f *fixture) reopenAfterCrash() *fixture { return f.openOn(f.memory.Crash(nil)) }

func (f *fixture) openOn(memory *vfs.Memory) *fixture {
	options := f.options
	options.FS, options.OpenDirectory = nil, nil
	return openFixture(f.t, memory, options)
}

func startAppend(store *Store, item segment.Segment) <-chan error {
	result := make(chan error, 1)
	store.Append(item, func(err error) { result <- err })
	return result
}

// appendRange appends each sequence of each camera, waiting for every sequence.
func (f *fixture) appendRange(first, last uint64, size int, cameras ...string) {
	f.t.Helper()
	for sequence := first; sequence <= last; sequence++ {
		// A preemption between two appends would split their batch and move the ends of volumes, so nothing slow is there.
		var items []segment.Segment
		for _, camera := range cameras {
			items = append(items, makeSegment(camera, sequence, size))
		}
		var results []<-chan error
		for _, item := range items {
			results = append(results, startAppend(f.Store, item))
		}
		for index, result := range results {
			err := <-result
			if errors.Is(err, ErrDiskFull) {
				err = f.appendWithRetries(cameras[index], sequence, size)
			}
			require.NoError(f.t, err, "sequence %d", sequence)
		}
	}
}

// appendWithRetries repeats a refused append for 2 s, as a writer does whose other members refuse it too.
func (f *fixture) appendWithRetries(camera string, sequence uint64, size int) error {
	for deadline := time.Now().Add(2 * time.Second); ; time.Sleep(200 * time.Millisecond) {
		err := <-startAppend(f.Store, makeSegment(camera, sequence, size))
		if !errors.Is(err, ErrDiskFull) || time.Now().After(deadline) {
			return err
		}
	}
}

// recordRange is appendRange in real time: each segment is appended when it ends.
func (f *fixture) recordRange(first, last uint64, size int, cameras ...string) {
	f.t.Helper()
	for sequence := first; sequence <= last; sequence++ {
		time.Sleep(time.Until(getInterval(sequence, sequence).End.Std()))
		f.appendRange(sequence, sequence, size, cameras...)
	}
	synctest.Wait()
}

func (f *fixture) listAllRuns(camera string) []segment.Run {
	runs, err := f.ListRuns(f.t.Context(), camera, testEpoch, allTime, math.MaxInt)
	require.NoError(f.t, err)
	return runs
}

// verifySegments checks that every listed segment reads back as it was made, and returns the sequences.
func (f *fixture) verifySegments(camera string) (sequences []uint64) {
	f.t.Helper()
	headers, err := f.ListHeaders(f.t.Context(), camera, testEpoch, 0, allTime, math.MaxInt)
	require.NoError(f.t, err)
	var runs []segment.Run
	for _, header := range headers {
		expected := makeSegment(camera, header.Sequence, int(header.Size))
		actual, err := f.Read(f.t.Context(), camera, testEpoch, header.Sequence)
		require.NoError(f.t, err)
		if header != expected.Header || header != actual.Header || !bytes.Equal(expected.Body.Bytes, actual.Body.Bytes) {
			f.t.Fatalf("segment differs: appended %+v, listed %+v, read %+v", expected.Header, header, actual.Header)
		}
		actual.Body.Release()
		expected.Body.Release()
		sequences, runs = append(sequences, header.Sequence), append(runs, header.Run())
	}
	require.IsIncreasing(f.t, sequences)
	require.Equal(f.t, segment.MergeRuns(runs), f.listAllRuns(camera))
	return sequences
}

func (f *fixture) requireRuns(camera string, expected ...segment.Run) {
	f.t.Helper()
	f.verifySegments(camera)
	require.Equal(f.t, expected, f.listAllRuns(camera))
}

func (f *fixture) listFiles(suffix string) (paths []string) {
	names, err := f.memory.ListDirectory(testDirectory)
	require.NoError(f.t, err)
	for _, name := range names {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, filepath.Join(testDirectory, name))
		}
	}
	return paths
}

func (f *fixture) sumFileSizes() (total int64) {
	for _, path := range f.listFiles("") {
		file, err := f.memory.Open(path, 0)
		require.NoError(f.t, err)
		size, err := file.Size()
		require.NoError(f.t, err)
		total += size
	}
	return total
}

// corruptSegment flips a bit in a segment's stored body.
func (f *fixture) corruptSegment(camera string, sequence uint64) {
	f.mutex.Lock()
	e := f.findExtent(streamKey{camera, testEpoch}, sequence)
	f.mutex.Unlock()
	loaded, err := f.loadExtent(f.t.Context(), e, classPlayback)
	require.NoError(f.t, err)
	require.NoError(f.t, flipBit(f.memory, e.volume.getPath(volumeSuffix), loaded.entries[sequence-e.first].offset))
}
