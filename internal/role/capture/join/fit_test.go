package join

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
)

var seedCount = flag.Int("seeds", 5000, "number of seeds of each randomized test")

const (
	frameInterval = 40 * time.Millisecond
	origin        = clock.Time(time.Hour)
	// segmentLength is how many frames a node reads from the log at a time.
	segmentLength = 25
)

func getCaptureTime(index int) clock.Time { return origin.Add(time.Duration(index) * frameInterval) }

// testCamera gives each keyframe of a session a hash.
type testCamera struct {
	gopLength int
	// period is the number of frames after which the video repeats, or zero.
	period               int
	hasEncoderPerSession bool
}

// testSession is contiguous video, with the index of its first frame in the camera's sequence.
type testSession struct {
	Run
	id, firstIndex int
}

// openSession returns the frames from the keyframe at first to end. Their bounds have about the given width.
func (c testCamera) openSession(random *rand.Rand, id, first, end int, width time.Duration) testSession {
	session := testSession{id: id, firstIndex: first}
	lateness := time.Duration(random.Int64N(int64(width)))
	earliness, drift := width-lateness, time.Duration(random.Int64N(int64(10*time.Microsecond)))
	drainIndex := first + random.IntN(2*(end-first))
	for index := first; index < end; index++ {
		if index >= drainIndex { // A congested start has drained, and the times catch up at half spacing.
			lateness = max(lateness-frameInterval/2, 0)
		}
		lateness += drift
		frame := Frame{Earliest: getCaptureTime(index).Add(-earliness), Latest: getCaptureTime(index).Add(lateness)}
		switch {
		case (index-first)%c.gopLength != 0:
		case c.hasEncoderPerSession:
			frame.KeyframeHash = uint64(id)<<32 | uint64(index+1)
		case c.period != 0:
			frame.KeyframeHash = uint64(index%c.period + 1)
		default:
			frame.KeyframeHash = uint64(index + 1)
		}
		session.Frames, session.End = append(session.Frames, frame), frame.Latest.Add(frameInterval)
	}
	session.Limit = len(session.Frames)
	return session
}

// storedFrame is a frame of the log with its ground truth. It covers the interval [start, end).
type storedFrame struct {
	Frame
	session, index int
	next           Frame // the following frame of its session, if any
	start, end     clock.Time
}

type testLog []storedFrame

func (l testLog) isContiguousAt(position int) bool {
	return position > 0 && position < len(l) && l[position-1].end == l[position].start
}

// readGap returns the gap before position, with as many neighboring frames as run asks for.
func (l testLog) readGap(position int, run Run) Gap {
	gap := Gap{Interval: clock.Interval{End: clock.MaxTime}}
	if position > 0 {
		gap.Start = l[position-1].end
		if position%2 == 0 { // Its writer has reported the next frame.
			gap.Next = l[position-1].next
		}
	}
	for next := position - 1; next >= 0 && (next == position-1 || l.isContiguousAt(next+1)); next-- {
		if len(gap.Left) > 0 && len(gap.Left)%segmentLength == 0 && !run.NeedsEarlierFrames(gap.Left) {
			break
		}
		gap.Left = slices.Insert(gap.Left, 0, l[next].Frame)
	}
	if position < len(l) {
		gap.End = l[position].start
	}
	for next := position; next < len(l) && (next == position || l.isContiguousAt(next)); next++ {
		if len(gap.Right) > 0 && len(gap.Right)%segmentLength == 0 && !run.NeedsLaterFrames(gap.Right) {
			break
		}
		gap.Right = append(gap.Right, l[next].Frame)
	}
	return gap
}

// insertSession offers session to every gap of the log, its end included.
func (l testLog) insertSession(session testSession) testLog {
	for position := len(l); position >= 0; position-- {
		if l.isContiguousAt(position) {
			continue
		}
		run, gap := session.Run, l.readGap(position, session.Run)
		if position > 0 && l[position-1].session == session.id {
			run.OwnStart = KnownIndex{l[position-1].index + 1 - session.firstIndex, true}
		}
		if position < len(l) && l[position].session == session.id {
			run.OwnEnd = KnownIndex{l[position].index - session.firstIndex, true}
		}
		if placement := Fit(gap, run); !placement.IsEmpty() {
			l = slices.Insert(l, position, storeFrames(session, gap, placement)...)
		}
	}
	return l
}

func storeFrames(session testSession, gap Gap, placement Placement) (stored []storedFrame) {
	times := NewTimeMap(session.Run, gap.Interval, placement)
	if !times.HasRoom(frameInterval / 2) {
		return nil
	}
	for offset, frame := range session.Frames[placement.From:placement.To] {
		frame.Latest = times.MapTime(frame.Latest)
		if offset > 0 {
			stored[offset-1].end = frame.Latest
		}
		stored = append(stored, storedFrame{
			Frame: frame, session: session.id, index: session.firstIndex + placement.From + offset, start: frame.Latest,
		})
	}
	if placement.To < len(session.Frames) {
		stored[len(stored)-1].next = session.Frames[placement.To]
	}
	stored[0].start, stored[len(stored)-1].end = times.Target.Start, times.Target.End
	return stored
}

// findViolation returns the first property that the log lacks, with the frame's position, or "".
func (l testLog) findViolation(camera testCamera) (string, int) {
	for position, frame := range l {
		captureTime := getCaptureTime(frame.index)
		switch {
		case captureTime < frame.Earliest || captureTime > frame.Latest:
			return "time outside its bounds", position
		case frame.Latest < frame.start || frame.Latest >= frame.end:
			return "frame outside its interval", position
		case !l.isContiguousAt(position) && !frame.isKeyframe():
			return "no keyframe after a gap", position
		case position == 0:
		case frame.start < l[position-1].end:
			return "overlap", position
		case l.isContiguousAt(position) && frame.index != l[position-1].index+1:
			return "silent hole or repeat", position
		case frame.index <= l[position-1].index && (!camera.hasEncoderPerSession || frame.session == l[position-1].session):
			return "duplicate or misordered frame", position
		}
	}
	return "", 0
}

func drawItem[T any](random *rand.Rand, items ...T) T { return items[random.IntN(len(items))] }

// Sessions with any bounds are stored in any order, each in two parts, as takeovers and imports would.
func TestNoOrderOfSessionsLeavesASilentHoleOrADuplicate(t *testing.T) {
	for seed := range *seedCount + *seedCount/2 {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		camera := testCamera{gopLength: drawItem(random, 25, 25, 50, 100), hasEncoderPerSession: seed%5 == 0}
		camera.period = camera.gopLength * drawItem(random, 0, 0, 1, 2+random.IntN(6))
		var parts []testSession
		for id := range 6 {
			first := random.IntN(700)
			if !camera.hasEncoderPerSession {
				first -= first % camera.gopLength
			}
			width := drawItem(random, 100*time.Millisecond, 100*time.Millisecond, 2*time.Second, 10*time.Second)
			if seed >= *seedCount { // The bounds are narrow enough to show adjacent frames.
				width = drawItem(random, 5*time.Millisecond, 15*time.Millisecond, 30*time.Millisecond, 2*time.Second)
			}
			session := camera.openSession(random, id+1, first, first+1+random.IntN(400), width)
			early := session
			early.Limit = 1 + random.IntN(session.Limit)
			early.Limit = max(early.Limit-drawItem(random, 0, early.Limit%camera.gopLength), 1)
			parts = append(parts, early, session)
		}
		random.Shuffle(len(parts), func(a, b int) { parts[a], parts[b] = parts[b], parts[a] })
		var log testLog
		for _, part := range parts {
			log = log.insertSession(part)
			if violation, position := log.findViolation(camera); violation != "" {
				t.Fatalf("seed %d, %+v: %s: %+v", seed, camera, violation, log[max(position-1, 0):position+1])
			}
		}
	}
}

func TestSessionsThatShareAKeyframeAreJoinedWithoutAGap(t *testing.T) {
	for seed := range *seedCount / 5 {
		random := rand.New(rand.NewPCG(uint64(seed), 1))
		camera := testCamera{gopLength: drawItem(random, 25, 50, 100)}
		width := drawItem(random, 100*time.Millisecond, 2*time.Second)
		first := camera.openSession(random, 1, 0, 301+random.IntN(100), width)
		middle := camera.openSession(random, 2, 300, 601+random.IntN(100), width)
		last := camera.openSession(random, 3, 600, 900, width)
		for _, order := range [][]testSession{{first, middle, last}, {first, last, middle}, {last, middle, first}} {
			var log testLog
			for _, session := range order {
				log = log.insertSession(session)
			}
			require.Equal(t, 900, len(log), "seed %d", seed)
			for position := 1; position < len(log); position++ {
				if !log.isContiguousAt(position) {
					t.Fatalf("seed %d: gap before frame %d", seed, position)
				}
			}
		}
	}
}

func TestUnreadableTailNeedsAKeyframeThatIsCertainlyLater(t *testing.T) {
	session := testCamera{gopLength: 25}.openSession(rand.New(rand.NewPCG(1, 1)), 1, 0, 100, 100*time.Millisecond)
	gap := Gap{Interval: clock.Interval{Start: session.Frames[25].Earliest, End: clock.MaxTime}}
	require.Equal(t, Placement{From: 25, To: 100}, Fit(gap, session.Run))
	gap.Start++
	require.Equal(t, Placement{From: 50, To: 100}, Fit(gap, session.Run))
}

func TestParameterSetsDoNotChangeAKeyframesHash(t *testing.T) {
	getHash := func(nalUnits ...string) uint64 {
		frame := media.Frame{Keyframe: true, Parameters: &media.Parameters{Codec: media.H264}}
		for _, nalUnit := range nalUnits {
			frame.Data = media.AppendNALUnit(frame.Data, []byte(nalUnit))
		}
		return DescribeFrame(frame, 0).KeyframeHash
	}
	require.Equal(t, getHash("\x65picture"), getHash("\x09\x10", "\x67sps", "\x68pps", "\x65picture"))
	require.NotEqual(t, getHash("\x65picture"), getHash("\x65pictura"))
	require.NotZero(t, getHash())
}

// A session that begins at an open GOP's keyframe does not know of its leading pictures, and so decodes it later.
func TestKeyframeWithAnotherDecodeTimeIsNotStoredTwice(t *testing.T) {
	describeFrames := func(firstIndex int, offsets ...int) (frames []Frame) {
		for index, offset := range offsets {
			latest := getCaptureTime(firstIndex + index)
			frames = append(frames, Frame{
				Earliest: latest.Add(-100 * time.Millisecond), Latest: latest, PresentationOffset: time.Duration(offset) * frameInterval,
			})
		}
		return frames
	}
	left, received := describeFrames(0, 2, 0, 1, 5, 2), describeFrames(6, 2, 0)
	left[3].KeyframeHash, received[0].KeyframeHash = 1, 1
	gap := Gap{Interval: clock.Interval{Start: getCaptureTime(5), End: getCaptureTime(27)}, Left: left}
	require.True(t, Fit(gap, Run{Frames: received, End: getCaptureTime(8), Limit: len(received)}).IsEmpty())
}

func TestRunThatContinuesAStillSceneFillsTheGapUpToAnUnprovedEnd(t *testing.T) {
	session := testCamera{gopLength: 25, period: 25}.openSession(rand.New(rand.NewPCG(1, 0)), 1, 0, 200, 3*time.Second)
	run := session.Run
	run.First, run.OwnStart = 50, KnownIndex{50, true}
	gap := Gap{Interval: clock.Interval{Start: run.Frames[50].Latest, End: run.End.Add(time.Minute)}, Left: run.Frames[:50]}
	require.Equal(t, Placement{From: 50, To: 200, IsStartProved: true}, Fit(gap, run))
}
