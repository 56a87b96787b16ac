package video

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/knownbug"
	"github.com/faircam/faircam/internal/videolog"
)

const (
	segmentCount = 12
	segmentSize  = 100 << 10
	second       = clock.Time(time.Second)
)

var allTime = clock.Interval{End: clock.MaxTime}

// fakeReader has segments of one frame, of which every fourth is a keyframe.
type fakeReader struct {
	Reader
	readCount atomic.Int64
	errors    map[uint64]error
}

func (*fakeReader) ListSegments(_ context.Context, camera string, _ clock.Interval, _ int) (list videolog.SegmentList,
	_ error) {
	for index := range clock.Time(segmentCount) {
		header := segment.Header{
			Camera: camera, Sequence: uint64(index + 1), Start: (index + 1) * second, End: (index + 2) * second,
			Size: segmentSize,
		}
		list.Segments = append(list.Segments, videolog.SegmentInfo{Header: header})
	}
	return list, nil
}

func (r *fakeReader) ReadListedSegment(_ context.Context, info videolog.SegmentInfo) (segment.Segment, error) {
	r.readCount.Add(1)
	time.Sleep(time.Second)
	if err := r.errors[info.Sequence]; err != nil {
		return segment.Segment{}, err
	}
	var builder segment.Builder
	builder.AddFrame(media.Frame{
		Time: info.Start, Keyframe: info.Sequence%4 == 1, Data: make([]byte, segmentSize), Parameters: &media.Parameters{},
	})
	return builder.Finish(info.Camera, info.Interval()), nil
}

func readSequences(ctx context.Context, library *Library) (sequences []int, err error) {
	err = library.ReadChunks(ctx, "a", allTime, func(chunk Chunk) error {
		sequences = append(sequences, int(chunk.Frames[0].Time/second))
		return nil
	})
	return sequences, err
}

func TestPlayersShareReadsAndReadAhead(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		reader, startTime := &fakeReader{}, time.Now()
		library := NewLibrary(reader, 10<<20, nil)
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		_, err := readSequences(ctx, library)
		require.ErrorIs(t, err, context.DeadlineExceeded, "the player that started the first reads disconnects")

		var players sync.WaitGroup
		for range 500 {
			players.Go(func() {
				sequences, err := readSequences(t.Context(), library)
				assert.NoError(t, err)
				assert.Len(t, sequences, segmentCount)
			})
		}
		players.Wait()
		require.EqualValues(t, segmentCount, reader.readCount.Load())
		require.Equal(t, segmentCount/(readAheadCount+1)*time.Second, time.Since(startTime))
	})
}

func TestStalledPlayersHoldBoundedMemory(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		const playerCount, entryCost = 50, segmentSize + entryOverhead
		library, disconnected := NewLibrary(&fakeReader{}, 10*entryCost, nil), make(chan struct{})
		for index := range playerCount {
			go func() {
				_ = library.ReadChunks(t.Context(), string(rune('A'+index)), allTime, func(Chunk) error {
					<-disconnected
					return io.ErrClosedPipe
				})
			}()
			time.Sleep(time.Minute)
		}
		synctest.Wait()
		require.LessOrEqual(t, library.cache.inUseSize, int64(playerCount+5)*entryCost)
		knownbug.ExpectFailure(t, "playback-memory", func(t knownbug.T) {
			require.LessOrEqual(t, library.cache.inUseSize, library.cache.capacity)
		})
		sequences, err := readSequences(t.Context(), library)
		require.NoError(t, err)
		require.Len(t, sequences, segmentCount)

		close(disconnected)
		synctest.Wait()
		require.Zero(t, library.cache.inUseSize)
		require.Len(t, library.cache.entries, 10)
	})
}

func TestExpiredSegmentIsAGapAndUnavailableOneAnUncachedError(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		reader := &fakeReader{errors: map[uint64]error{2: videolog.ErrExpired, 7: videolog.ErrUnavailable}}
		library := NewLibrary(reader, 10<<20, nil)
		sequences, err := readSequences(t.Context(), library)
		require.ErrorIs(t, err, videolog.ErrUnavailable)
		require.Equal(t, []int{1, 5, 6}, sequences)

		time.Sleep(time.Minute)
		synctest.Wait()
		reader.errors = nil
		sequences, err = readSequences(t.Context(), library)
		require.NoError(t, err)
		require.Len(t, sequences, segmentCount)
	})
}

func TestReadAheadStopsWhileManyReadsWait(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		const exportCount = 50
		reader := &fakeReader{}
		library := NewLibrary(reader, 1<<30, nil)
		var exports sync.WaitGroup
		defer exports.Wait()
		for index := range exportCount {
			exports.Go(func() {
				assert.NoError(t, library.ReadChunks(t.Context(), string(rune('A'+index)), allTime,
					func(Chunk) error { return nil }))
			})
			synctest.Wait()
		}
		require.Less(t, reader.readCount.Load(), int64(exportCount+maxReadAheadLoads))
	})
}
