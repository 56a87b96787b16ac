package mediaclock

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/faircam/faircam/internal/base/clock"
)

const (
	start    = clock.Time(1_800_000_000 * time.Second)
	interval = 40 * time.Millisecond
	gopSize  = 25
	// accuracy allows for the drift allowance of a minute without a timely frame.
	accuracy = 31 * time.Millisecond
)

// timeFunction gives a deviation for the frame captured at an elapsed time.
type timeFunction func(elapsed time.Duration) time.Duration

func (f timeFunction) evaluate(elapsed time.Duration) time.Duration {
	if f == nil {
		return 0
	}
	return f(elapsed)
}

func buildStep(at, size time.Duration) timeFunction {
	return func(elapsed time.Duration) time.Duration {
		if elapsed < at {
			return 0
		}
		return size
	}
}

func buildDrift(partsPerMillion time.Duration) timeFunction {
	return func(elapsed time.Duration) time.Duration { return elapsed * partsPerMillion / 1e6 }
}

func buildBacklog(from, until time.Duration) timeFunction {
	return func(elapsed time.Duration) time.Duration { return buildStep(from, max(until-elapsed, 0))(elapsed) }
}

func getBatchDelay(elapsed time.Duration) time.Duration {
	const batchInterval = 97 * time.Millisecond
	return buildStep(200*time.Millisecond, batchInterval-elapsed%batchInterval)(elapsed)
}

type simulation struct {
	duration                   time.Duration // default 1 minute
	delay, rtpError, wallError timeFunction
	discarded                  clock.Interval // of elapsed time
	tolerance                  time.Duration  // beyond accuracy
}

// run checks every capture time against the truth, and that exactly the discarded frames count as lost.
func (s simulation) run(t *testing.T, withReports bool) *Session {
	session := new(Mapper).StartSession(start.Add(s.delay.evaluate(0)))
	var buffered []Position
	for index := range int(max(s.duration, time.Minute) / interval) {
		elapsed := time.Duration(index) * interval
		if s.discarded.Contains(clock.Time(elapsed)) {
			continue
		}
		sample := buildSample(index)
		sample.Timestamp += uint32(convertToTicks(s.rtpError.evaluate(elapsed)))
		sample.Arrival = sample.Arrival.Add(s.delay.evaluate(elapsed))
		if withReports && index%125 == 0 {
			session.ObserveSenderReport(SenderReport{
				sample.Timestamp, start.Add(elapsed + s.wallError.evaluate(elapsed)), sample.Arrival,
			})
		}
		position, isNew := session.ObserveFrame(sample)
		require.True(t, isNew)
		require.Equal(t, s.discarded.Contains(clock.Time(elapsed-interval)), position.LossBefore, "at %v", elapsed)
		buffered = append(buffered, position)
		for session.ObserveIdle(sample.Arrival); session.IsAnchored() && len(buffered) > 0; buffered = buffered[1:] {
			actual, _ := session.AssignTime(buffered[0])
			truth := time.Duration(buffered[0].sample.Fingerprint) * interval
			require.LessOrEqual(t, (actual.Sub(start) - truth).Abs(), s.tolerance+accuracy, "at %v", truth)
			require.LessOrEqual(t, actual.Sub(start)-truth, session.GetTimeError(), "lower bound at %v", truth)
			if s.rtpError == nil || s.tolerance == 0 {
				require.GreaterOrEqual(t, actual.Sub(start), truth-time.Millisecond, "upper bound at %v", truth)
			}
		}
	}
	require.Empty(t, buffered)
	return session
}

// buildSample returns a timely frame of a stream whose timestamp wraps after 10 s.
func buildSample(index int) Sample {
	return Sample{
		Timestamp: uint32(math.MaxUint32 - 900_000 + int64(index)*3600), Fingerprint: uint32(index),
		Keyframe: index%gopSize == 0,
		Arrival:  start.Add(time.Duration(index)*interval + 200*time.Microsecond),
	}
}

func buildInterval(startSeconds, endSeconds clock.Time) clock.Interval {
	return clock.Interval{Start: startSeconds * 1e9, End: endSeconds * 1e9}
}

func TestCaptureTimes(t *testing.T) {
	const at = 20 * time.Second
	for name, test := range map[string]simulation{
		"batched_reads": {duration: 20 * time.Minute, delay: getBatchDelay},
		"fast_clock": {
			duration: 20 * time.Minute, rtpError: buildDrift(100), wallError: buildDrift(100), delay: getBatchDelay,
		},
		"slow_clock":   {duration: 20 * time.Minute, rtpError: buildDrift(-100), wallError: buildDrift(-100)},
		"1970":         {wallError: buildStep(0, -time.Duration(start))},
		"wall_step":    {wallError: buildStep(at, -time.Hour)},
		"step_forward": {rtpError: buildStep(at, time.Hour), wallError: buildStep(at, time.Hour), delay: getBatchDelay},
		"step_backward": {
			rtpError: buildStep(at, -time.Hour), wallError: buildStep(at, -time.Hour), delay: getBatchDelay,
		},
		"small_step":         {rtpError: buildStep(at, 300*time.Millisecond), delay: getBatchDelay},
		"small_step_in_gop":  {rtpError: buildStep(at+interval, 300*time.Millisecond), delay: getBatchDelay},
		"small_step_back":    {rtpError: buildStep(at, -300*time.Millisecond), delay: getBatchDelay},
		"discard":            {discarded: buildInterval(20, 23), delay: getBatchDelay},
		"discard_one_frame":  {discarded: clock.Interval{Start: clock.Time(at - interval), End: clock.Time(at)}},
		"backlog":            {delay: buildBacklog(at, at+15*time.Second)},
		"backlog_discarding": {delay: buildBacklog(at, at+15*time.Second), discarded: buildInterval(22, 33)},
		"opening_backlog":    {delay: buildBacklog(0, 15*time.Second)},
		"delay_for_25_s":     {duration: 65 * time.Second, delay: buildStep(40*time.Second, 15*time.Second)},
		"wrong_clock_rate":   {duration: 2 * time.Minute, rtpError: buildDrift(-20_000), tolerance: 1200 * time.Millisecond},
	} {
		t.Run(name+"/reports", func(t *testing.T) { test.run(t, true) })
		t.Run(name+"/no_reports", func(t *testing.T) { test.run(t, false) })
	}
}

func TestDelayedReportsKeepStreamOld(t *testing.T) {
	simulation{
		duration: 4 * time.Minute, delay: buildStep(20*time.Second, 15*time.Second), tolerance: minTimeError,
	}.run(t, true)
}

func TestGrowingCongestionDoesNotMoveCaptureTimes(t *testing.T) {
	for _, delay := range []time.Duration{300, 450, 600} {
		first, second := buildStep(18*time.Second, delay*time.Millisecond), buildStep(23*time.Second, 220*time.Millisecond)
		simulation{delay: func(elapsed time.Duration) time.Duration {
			return first(elapsed) + second(elapsed)
		}, tolerance: 10 * time.Millisecond}.run(t, true)
	}
}

func TestCongestedReconnectKeepsCameraClockOffset(t *testing.T) {
	mapper := Mapper{CameraClock: &CameraClock{}}
	for index, delay := range []time.Duration{0, 2 * time.Second, 900 * time.Millisecond} {
		sample := buildSample(250 * index)
		truth := sample.Arrival
		session := mapper.StartSession(truth)
		sample.Arrival = truth.Add(delay)
		session.ObserveSenderReport(SenderReport{sample.Timestamp, truth.Add(-time.Hour), sample.Arrival})
		position, _ := session.ObserveFrame(sample)
		session.ForceAnchor()
		actual, _ := session.AssignTime(position)
		require.InDelta(t, 0, actual.Sub(truth), float64(accuracy))
	}
}

func TestSlowAnswerToPlayInheritsTheLowerBoundOfAnotherSession(t *testing.T) {
	const playDelay, firstIndex = 6 * time.Second, 500
	// runSession returns the last frame's time error. A queue as long as clockStep hides it from the first report.
	runSession := func(session *Session, firstIndex int, clockStep time.Duration) time.Duration {
		for index := firstIndex; index < firstIndex+300; index++ {
			sample := buildSample(index)
			truth := sample.Arrival
			sample.Arrival = max(truth, buildSample(firstIndex).Arrival.Add(clockStep))
			if index%125 == 0 {
				session.ObserveSenderReport(SenderReport{sample.Timestamp, truth.Add(clockStep), sample.Arrival})
			}
			position, _ := session.ObserveFrame(sample)
			session.ForceAnchor()
			actual, _ := session.AssignTime(position)
			require.LessOrEqual(t, actual.Sub(truth), session.GetTimeError(), "frame %d, step %v", index, clockStep)
		}
		return session.GetTimeError()
	}
	for _, clockStep := range []time.Duration{0, 3 * time.Second} {
		var mapper Mapper
		runSession(mapper.StartSession(start), 0, 0)
		slow := mapper.StartSession(buildSample(firstIndex).Arrival.Add(-playDelay))
		if timeError := runSession(slow, firstIndex, clockStep); clockStep == 0 {
			require.Less(t, timeError, 2*minTimeError)
		} else {
			require.Greater(t, timeError, playDelay, "step %v", clockStep)
		}
	}
}

func TestResentFramesAreRejected(t *testing.T) {
	session := new(Mapper).StartSession(start)
	for index := 100; index < 300; index++ {
		position, isNew := session.ObserveFrame(buildSample(index))
		require.True(t, isNew)
		require.False(t, position.LossBefore)
		require.Equal(t, time.Duration(index-100)*interval, position.decode)
		session.ForceAnchor()
		// The first resent frames are older than the session.
		var buffered []Position
		for resentIndex := 50; resentIndex <= index && index%70 == 0; resentIndex++ {
			resent := buildSample(resentIndex)
			resent.Arrival = position.sample.Arrival
			if position, isNew := session.ObserveFrame(resent); isNew {
				require.False(t, session.IsAnchored())
				buffered = append(buffered, position)
			}
		}
		for _, position := range buffered {
			_, isNew := session.AssignTime(position)
			require.False(t, isNew)
		}
	}
}

func TestDriftDoesNotWidenTheTimeError(t *testing.T) {
	for _, partsPerMillion := range []time.Duration{-100, 100} {
		drift := buildDrift(partsPerMillion)
		session := simulation{duration: time.Hour, rtpError: drift, wallError: drift, delay: getBatchDelay}.run(t, true)
		require.Less(t, session.GetTimeError(), minTimeError+10*time.Millisecond)
		require.Zero(t, session.GetHealth())
	}
}

func TestWrongClockRateIsFollowedAndReported(t *testing.T) {
	for _, rate := range []float64{0.5, 0.8, 0.95, 1.2, 10.5} {
		for _, withReports := range []bool{false, true} {
			t.Run(fmt.Sprint(rate, "/", withReports), func(t *testing.T) {
				session := simulation{
					duration: 5 * time.Minute, tolerance: 2*time.Second - accuracy, delay: getBatchDelay,
					rtpError: func(elapsed time.Duration) time.Duration { return time.Duration(float64(elapsed) * (rate - 1)) },
				}.run(t, withReports)
				require.InEpsilon(t, rate, session.GetHealth().ClockRate, 0.02)
			})
		}
	}
}

func TestPausedClockIsCorrectedByTheNextReport(t *testing.T) {
	session := new(Mapper).StartSession(start)
	var actual clock.Time
	for index := range 500 {
		sample := buildSample(index)
		sample.Arrival = sample.Arrival.Add(buildStep(100*interval, 4*time.Second)(time.Duration(index) * interval))
		if index%125 == 0 {
			session.ObserveSenderReport(SenderReport{sample.Timestamp, sample.Arrival, sample.Arrival})
		}
		position, _ := session.ObserveFrame(sample)
		session.ForceAnchor()
		actual, _ = session.AssignTime(position)
		if index > 125 {
			require.InDelta(t, 0, sample.Arrival.Sub(actual), float64(accuracy))
		}
	}
}

func TestDelayedStreamGetsTheTimesOfTheOtherStream(t *testing.T) {
	const delay = 3 * time.Second
	var cameraClock CameraClock
	sessions := map[time.Duration]*Session{}
	for _, streamDelay := range []time.Duration{0, delay} {
		sessions[streamDelay] = (&Mapper{CameraClock: &cameraClock}).StartSession(start)
	}
	for index := range 3000 {
		for streamDelay, session := range sessions {
			sample := buildSample(index)
			truth := sample.Arrival.Add(-streamDelay)
			if index%125 == 0 {
				session.ObserveSenderReport(SenderReport{sample.Timestamp, truth.Add(time.Hour), sample.Arrival})
			}
			position, _ := session.ObserveFrame(sample)
			session.ForceAnchor()
			if actual, _ := session.AssignTime(position); index > 300 {
				require.InDelta(t, 0, actual.Sub(truth), float64(accuracy), "frame %d delayed by %v", index, streamDelay)
				require.InDelta(t, interval, session.GetNextArrival().Sub(sample.Arrival), float64(accuracy))
			}
		}
	}
}

func TestLongIntervalIsALossOnlyBeforeAKeyframe(t *testing.T) {
	for _, resumeIndex := range []int{3 * gopSize, 3*gopSize + 7} {
		session := new(Mapper).StartSession(start)
		for index := range 5 * gopSize {
			if resumeIndex-gopSize < index && index < resumeIndex {
				continue
			}
			position, _ := session.ObserveFrame(buildSample(index))
			session.ForceAnchor()
			require.Equal(t, index == resumeIndex && index%gopSize == 0, position.LossBefore, "frame %d", index)
		}
	}
}

func TestLateKeyframesWithoutTheirGOPsAreLosses(t *testing.T) {
	for name, test := range map[string]struct {
		interFrameCount int
		delay           time.Duration
	}{"after inter frames": {3, 0}, "from the start": {0, 1500 * time.Millisecond}, "low frame rate": {0, 0}} {
		session, first := new(Mapper).StartSession(start), buildSample(0)
		session.ObserveSenderReport(SenderReport{first.Timestamp, start, first.Arrival.Add(test.delay)})
		for index := range 6 * gopSize {
			if sample := buildSample(index); sample.Keyframe || index <= test.interFrameCount {
				sample.Arrival = sample.Arrival.Add(test.delay)
				position, _ := session.ObserveFrame(sample)
				require.Equal(t, index >= gopSize && name != "low frame rate", position.LossBefore, "%s: frame %d", name, index)
			}
		}
	}
}

func TestBFramesGetEvenDecodeTimes(t *testing.T) {
	session := new(Mapper).StartSession(start)
	for decodeIndex, index := range []int{0, 4, 2, 1, 3, 8, 6, 5, 7, 9, 10, 12, 11} {
		sample := buildSample(index)
		sample.ReorderDepth = 2
		position, _ := session.ObserveFrame(sample)
		require.False(t, position.LossBefore)
		require.Equal(t, time.Duration(index)*interval, position.presentation)
		require.Equal(t, time.Duration(decodeIndex-2)*interval, position.decode)
	}
}

func TestStepAmongBFramesKeepsPresentationTimes(t *testing.T) {
	indexes := []int{0}
	for index := 0; index < 120; index += 4 {
		indexes = append(indexes, index+4, index+2, index+1, index+3)
	}
	for stepIndex := 80; stepIndex < 88; stepIndex++ {
		session := new(Mapper).StartSession(start)
		for decodeIndex, index := range indexes {
			sample := buildSample(index)
			sample.ReorderDepth, sample.Keyframe, sample.Arrival = 2, index == 0, buildSample(decodeIndex+3).Arrival
			if decodeIndex >= stepIndex {
				sample.Timestamp += uint32(stepIndex/84*2-1) * 900_000
			}
			position, _ := session.ObserveFrame(sample)
			session.ForceAnchor()
			require.Equal(t, time.Duration(index)*interval, position.presentation, "step at %d", stepIndex)
		}
	}
}

func TestTimesIncreaseAndStayInThePastForAnyInput(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		mapper := Mapper{CameraClock: &CameraClock{}}
		session, sample, previous := mapper.StartSession(start), Sample{Arrival: start}, clock.Time(0)
		t.Repeat(map[string]func(*rapid.T){
			"reconnect": func(*rapid.T) { session, previous = mapper.StartSession(sample.Arrival), 0 },
			"report": func(t *rapid.T) {
				session.ObserveSenderReport(SenderReport{
					rapid.Uint32().Draw(t, "timestamp"), clock.Time(rapid.Int64Min(0).Draw(t, "time")), sample.Arrival,
				})
			},
			"frame": func(t *rapid.T) {
				sample.Timestamp += uint32(rapid.Int32().Draw(t, "advance"))
				sample.Arrival += clock.Time(rapid.Int64Range(1e6, 5e9).Draw(t, "wait"))
				sample.Keyframe, sample.ReorderDepth = rapid.Bool().Draw(t, "keyframe"), rapid.IntRange(0, 3).Draw(t, "depth")
				sample.Fingerprint++
				position, isNew := session.ObserveFrame(sample)
				session.ForceAnchor()
				if !isNew {
					return
				}
				if captureTime, isNew := session.AssignTime(position); isNew {
					require.Greater(t, captureTime, previous)
					require.Less(t, captureTime, sample.Arrival.Add(10*time.Millisecond))
					require.GreaterOrEqual(t, session.GetTimeError(), minTimeError)
					previous = captureTime
				}
			},
		})
	})
}

func TestReportWithMaximumCameraTimeDoesNotOverflow(t *testing.T) {
	session, sample := new(Mapper).StartSession(start), buildSample(0)
	sample.ReorderDepth = 1
	session.ObserveSenderReport(SenderReport{Timestamp: sample.Timestamp - 1, CameraTime: math.MaxInt64, Arrival: start})
	position, _ := session.ObserveFrame(sample)
	session.ForceAnchor()
	actual, _ := session.AssignTime(position)
	require.Less(t, actual.Sub(start).Abs(), 2*interval)
}

func TestReorderedFrameIsNotDatedAfterItsArrival(t *testing.T) {
	session, sample := new(Mapper).StartSession(start), Sample{Arrival: start}
	for index, advance := range []int32{0, 12600, -1350} {
		sample.Timestamp, sample.Arrival = sample.Timestamp+uint32(advance), sample.Arrival.Add(time.Millisecond)
		sample.Fingerprint, sample.ReorderDepth = sample.Fingerprint+1, index/2*2
		position, _ := session.ObserveFrame(sample)
		session.ForceAnchor()
		actual, _ := session.AssignTime(position)
		require.LessOrEqual(t, actual, sample.Arrival, "frame %d", index)
		session.ObserveSenderReport(SenderReport{Arrival: sample.Arrival})
	}
}

func TestStepToTheMaximumCameraTimeKeepsTheTimeErrorPositive(t *testing.T) {
	session, sample := new(Mapper).StartSession(start), Sample{Arrival: start}
	for index, advance := range []int32{0, -181, 0} {
		sample.Timestamp, sample.Arrival = sample.Timestamp+uint32(advance), sample.Arrival.Add(time.Millisecond)
		sample.Fingerprint, sample.Keyframe = sample.Fingerprint+1, index == 1
		position, _ := session.ObserveFrame(sample)
		session.ForceAnchor()
		session.AssignTime(position)
		require.GreaterOrEqual(t, session.GetTimeError(), minTimeError)
		if sample.Keyframe {
			session.ObserveSenderReport(SenderReport{Arrival: sample.Arrival})
			session.ObserveSenderReport(SenderReport{CameraTime: math.MaxInt64, Arrival: sample.Arrival})
		}
	}
}
