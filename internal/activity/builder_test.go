package activity

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
)

// midnight starts a file of each kind.
const midnight = clock.Time(20_000 * day)

var (
	dataKey             = make([]byte, 32)
	leftHalf, rightHalf = MakeGrid(detector.Box{0, 0, 0.5, 1}), MakeGrid(detector.Box{0.5, 0, 0.5, 1})
	wholePicture        = MakeZoneGrid(nil)
)

func getTime(seconds float64) clock.Time {
	return midnight.Add(time.Duration(seconds * float64(time.Second)))
}

func makeInterval(start, end float64) clock.Interval {
	return clock.Interval{Start: getTime(start), End: getTime(end)}
}

// searchChunks searches the files of two days around midnight.
func searchChunks(chunks []Chunk, region Grid, needsPerson bool) (result Result) {
	files := map[Key][]byte{}
	for _, chunk := range chunks {
		files[chunk.Key] = append(files[chunk.Key], chunk.Data...)
	}
	query := Query{Interval: clock.Interval{End: clock.MaxTime}, Region: region, NeedsPerson: needsPerson}
	for _, key := range slices.SortedFunc(maps.Keys(files), func(a, b Key) int { return int(a.Start - b.Start) }) {
		found := NewDayResult(key.Start)
		NewCipher(dataKey, "camera").SearchFile(files[key], &query, found)
		result.Matches = appendIntervals(result.Matches, key.Start, found.Matches)
		result.Decided = appendIntervals(result.Decided, key.Start, found.Decided)
	}
	return result
}

func takeAllChunks(builder *Builder) []Chunk {
	builder.Close()
	chunks, _ := builder.TakeChunks()
	return chunks
}

func TestGridHasTheCellsThatABoxTouches(t *testing.T) {
	require.Equal(t, Grid{0: 1}, MakeGrid(detector.Box{0, 0, 1e-9, 1e-9}))
	require.Equal(t, Grid{17: 1 << 31}, MakeGrid(detector.Box{1, 1, 0.5, 0.5}))
	require.Equal(t, Grid{6: 0b110, 7: 0b110}, MakeGrid(detector.Box{1.0 / 32, 1.0 / 3, 2.0 / 32, 1.1 / 18}))
	require.Equal(t, wholePicture, MakeGrid(detector.Box{0, 0, 1, 1}))
	require.Equal(t, leftHalf, MakeZoneGrid([]cluster.Zone{{{0, 0}, {0.5, 0}, {0.5, 1}, {0, 1}}}))
}

// Whatever samples, flushes and losses occur, a second is quiet only if pictures span it and none of them shows a change.
func TestSecondIsQuietOnlyIfItWasExaminedAndDidNotChange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		builder, losesBlocks := NewBuilder(dataKey, "camera"), rapid.Bool().Draw(t, "losesBlocks")
		var chunks []Chunk
		var examined, changed []clock.Interval
		previous, hasSampleSinceFlush := getTime(-20), false
		for index := range rapid.IntRange(1, 60).Draw(t, "sampleCount") {
			gap := rapid.SampledFrom([]time.Duration{200, 990, 1000, 1010, 2500, 2501, 7000}).Draw(t, "gap") * time.Millisecond
			since, now := previous, previous.Add(gap)
			if isInterrupted := rapid.IntRange(0, 9).Draw(t, "interruption") == 0; isInterrupted || index == 0 || gap > maxSampleGap {
				if since = now; isInterrupted {
					builder.Interrupt()
				}
			}
			changes := rapid.SampledFrom([]Grid{{}, {}, leftHalf, rightHalf}).Draw(t, "changes")
			builder.AddChanges(now, changes)
			if examined = append(examined, clock.Interval{Start: since, End: now}); changes == leftHalf {
				changed = append(changed, clock.Interval{Start: since, End: now + 1})
			}
			previous, hasSampleSinceFlush = now, true
			for range rapid.SampledFrom([]int{0, 0, 0, 1, 2}).Draw(t, "flushCount") {
				if !hasSampleSinceFlush && !losesBlocks { // An idle flush ends the run.
					break
				}
				taken, _ := builder.TakeChunks()
				chunks, hasSampleSinceFlush = append(chunks, taken...), false
			}
		}
		chunks = slices.DeleteFunc(append(chunks, takeAllChunks(builder)...), func(Chunk) bool {
			return losesBlocks && rapid.Bool().Draw(t, "isLost")
		})
		result, examined := searchChunks(chunks, leftHalf, false), clock.MergeIntervals(examined)
		for start := getTime(-21); start < previous.Add(2*time.Second); start = start.Add(time.Second) {
			second := clock.Interval{Start: start, End: start.Add(time.Second)}
			matches, isDecided := slices.ContainsFunc(result.Matches, second.Overlaps), slices.ContainsFunc(result.Decided, second.Overlaps)
			hasChanged, isExamined := slices.ContainsFunc(changed, second.Overlaps), len(clock.SubtractIntervals(second, examined)) == 0
			if matches && !hasChanged || isDecided && !matches && (hasChanged || !isExamined) ||
				!losesBlocks && (matches != hasChanged || isDecided != (hasChanged || isExamined)) {
				t.Fatalf("at %s: matches %t, decided %t, changed %t, examined %t", start, matches, isDecided, hasChanged, isExamined)
			}
		}
	})
}

func TestPersonSearchIsUndecidedWhereNoModelHasLooked(t *testing.T) {
	builder := NewBuilder(dataKey, "camera")
	for index := range 151 {
		seconds, changes, people := float64(index)/5, Grid{}, Grid{}
		if seconds > 3 && seconds < 5 {
			changes, people = leftHalf, leftHalf
		} else if seconds > 7 && seconds < 9 { // a train in the zone, and something outside it
			changes = wholePicture
		}
		if builder.AddChanges(getTime(seconds), changes); seconds <= 12 || seconds >= 20 {
			builder.AddPeople(getTime(seconds), people, leftHalf)
		}
	}
	chunks := takeAllChunks(builder)
	require.Equal(t, Result{
		Matches: []clock.Interval{makeInterval(3, 5)}, Decided: []clock.Interval{makeInterval(0, 12), makeInterval(20, 30)},
	}, searchChunks(chunks, leftHalf, true))
	require.Equal(t, Result{Decided: []clock.Interval{makeInterval(0, 7), makeInterval(9, 12), makeInterval(20, 30)}},
		searchChunks(chunks, rightHalf, true))
}

func TestDamageCostsOnlyItsOwnBlock(t *testing.T) {
	builder := NewBuilder(dataKey, "camera")
	var blocks [][]byte
	for second := range 31 {
		if builder.AddChanges(getTime(float64(second)), Grid{}); second%10 == 0 && second > 0 {
			taken, _ := builder.TakeChunks()
			blocks = append(blocks, taken[0].Data)
		}
	}
	for offset := range blocks[1] {
		flipped := bytes.Clone(blocks[1])
		flipped[offset] ^= 0x40
		for _, damaged := range [][]byte{flipped, blocks[1][:offset]} {
			file := Chunk{MakeKey("camera", KindSeconds, midnight), slices.Concat(blocks[0], damaged, blocks[2], blocks[1][:offset])}
			// A torn block is whole again by chance if the next one starts with its missing bytes.
			if !bytes.HasPrefix(file.Data[len(blocks[0]):], blocks[1]) {
				require.Equal(t, []clock.Interval{makeInterval(0, 10), makeInterval(20, 30)}, searchChunks([]Chunk{file}, leftHalf, false).Decided)
			}
		}
	}
}

func TestThumbnailIsEncryptedForItsCamera(t *testing.T) {
	builder, file := NewBuilder(dataKey, "camera"), []byte(nil)
	for second := range 20 {
		builder.AddThumbnail(getTime(float64(second)), func() []byte { return append([]byte("picture "), byte(second)) })
	}
	for _, chunk := range takeAllChunks(builder) {
		file = append(file, chunk.Data...)
	}
	require.NotContains(t, string(file), "picture")
	query := ThumbnailQuery{Interval: makeInterval(3, 13), Time: getTime(8)}
	var own, other Thumbnail
	NewCipher(dataKey, "camera").FindThumbnail(file, query, &own)
	NewCipher(dataKey, "other").FindThumbnail(file, query, &other)
	require.Equal(t, Thumbnail{getTime(10), []byte("picture \x0a")}, own)
	require.Zero(t, other)
}
