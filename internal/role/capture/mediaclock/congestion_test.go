package mediaclock

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
)

// linkPhase gives a connection rateFactor times the stream's bitrate until end.
type linkPhase struct {
	end        time.Duration
	rateFactor float64
}

// congestedLink is unrestricted after its last phase. Times are relative to the PLAY request.
type congestedLink []linkPhase

// generateLink draws 20 s of phases as the simulator's congest fault does.
func generateLink(random *rand.Rand) (link congestedLink) {
	for end := time.Duration(0); end < 20*time.Second; {
		end += time.Duration(math.Pow(40, random.Float64()) * float64(200*time.Millisecond))
		phase := linkPhase{end: end}
		if draw := random.Float64(); draw >= 0.7 {
			phase.rateFactor = 1000
		} else if draw >= 0.3 {
			phase.rateFactor = 0.1 + 1.4*random.Float64()
		}
		link = append(link, phase)
	}
	return link
}

// computeArrival returns the end of a transfer that takes transferTime at the stream's bitrate.
func (l congestedLink) computeArrival(now, transferTime time.Duration) time.Duration {
	remaining := float64(transferTime)
	for _, phase := range l {
		capacity := float64(max(phase.end-now, 0)) * phase.rateFactor
		if capacity > remaining {
			return now + time.Duration(remaining/phase.rateFactor)
		}
		now, remaining = max(now, phase.end), remaining-capacity
	}
	return now
}

// congestedSession is a session without sender reports, of a camera that buffers 2 s.
type congestedSession struct {
	link congestedLink
	// firstIndex is the first frame's index in its GOP. firstCapture is its capture time, and playDelay is
	// when the camera handles the PLAY request.
	firstIndex              int
	firstCapture, playDelay time.Duration
	// datePhase is the fraction of a second on the camera's clock at its response to SETUP.
	datePhase time.Duration
	omitsDate bool
	// keepsGOPPhase puts the first keyframe a whole number of GOPs after the previous session's.
	keepsGOPPhase bool
}

type sessionResult struct {
	// maxError and lastError are absolute errors of the assigned capture times.
	maxError, lastError time.Duration
	holdDuration        time.Duration
}

// observeResponse estimates the transit delay from two Date headers, as an RTSP receiver does.
func (c congestedSession) observeResponse(session *Session, start clock.Time) {
	const setupDuration = 60 * time.Millisecond
	arrival := c.link.computeArrival(c.playDelay, 0)
	transitDelay := max(setupDuration+arrival-(c.datePhase+setupDuration+c.playDelay).Truncate(time.Second), 0)
	if c.omitsDate {
		transitDelay = setupDuration + arrival
	}
	session.ObservePlayResponse(start.Add(arrival), transitDelay)
}

// run makes the calls of an RTSP receiver for 40 s of video.
func (c congestedSession) run(mapper *Mapper, start clock.Time) (result sessionResult) {
	const bufferDuration, silenceTimeout, idleInterval, keyframeRatio = 2 * time.Second, 2 * time.Second,
		125 * time.Millisecond, 15
	session := mapper.StartSession(start)
	c.observeResponse(session, start)
	getCaptureTime := func(index int) time.Duration { return c.firstCapture + time.Duration(index-c.firstIndex)*interval }
	var held []Position
	for index, now := c.firstIndex, c.playDelay; index < 40*gopSize; index++ {
		nextIndex := index
		for getCaptureTime(index) < now-bufferDuration || index != nextIndex && index%gopSize != 0 {
			index++
		}
		sample, transferTime := buildSample(index), time.Second/(gopSize-1+keyframeRatio)
		if sample.Keyframe {
			transferTime *= keyframeRatio
		}
		arrival := c.link.computeArrival(max(now, getCaptureTime(index)), 0)
		sample.Arrival, sample.FramesMissing = start.Add(arrival), index != nextIndex && nextIndex != c.firstIndex
		end := c.link.computeArrival(arrival, transferTime)
		assignTimes := func(now time.Duration) {
			for session.ObserveIdle(start.Add(now)); session.IsAnchored() && len(held) > 0; held = held[1:] {
				if result.holdDuration == 0 {
					result.holdDuration = start.Add(now).Sub(held[0].sample.Arrival)
				}
				if heldIndex := int(held[0].sample.Fingerprint); c.firstIndex == 0 || heldIndex >= gopSize {
					actual, _ := session.AssignTime(held[0])
					result.lastError = (actual.Sub(start) - getCaptureTime(heldIndex)).Abs()
					result.maxError = max(result.maxError, result.lastError)
				}
			}
		}
		for silence := idleInterval; now+silence < end && len(held) > 0; silence += idleInterval {
			if silence >= silenceTimeout {
				session.ForceAnchor()
			}
			assignTimes(now + silence)
		}
		position, _ := session.ObserveFrame(sample)
		held, now = append(held, position), end
		assignTimes(now)
	}
	return result
}

// sessionStarts return a session whose PLAY request is sent gopPhase after a keyframe.
var sessionStarts = map[string]func(gopPhase time.Duration) congestedSession{
	"next_frame": func(gopPhase time.Duration) congestedSession {
		return congestedSession{firstIndex: int(gopPhase/interval+1) % gopSize, firstCapture: interval - gopPhase%interval}
	},
	"next_frame_slow_play": func(gopPhase time.Duration) congestedSession {
		return congestedSession{
			firstIndex: int(gopPhase/interval+1) % gopSize, firstCapture: time.Second, playDelay: time.Second,
		}
	},
	"next_keyframe": func(gopPhase time.Duration) congestedSession {
		return congestedSession{firstCapture: time.Second - gopPhase}
	},
	"last_keyframe": func(gopPhase time.Duration) congestedSession { return congestedSession{firstCapture: -gopPhase} },
}

// delayStart returns a camera that starts with its next frame after startDelay, and answers after playDelay.
func delayStart(playDelay, startDelay time.Duration, omitsDate bool) func(time.Duration) congestedSession {
	return func(gopPhase time.Duration) congestedSession {
		session := sessionStarts["next_frame"](gopPhase)
		session.playDelay, session.firstCapture, session.omitsDate = playDelay, session.firstCapture+startDelay, omitsDate
		return session
	}
}

// startVariants are the cameras for which the PLAY response or the previous session matters.
var startVariants = map[string]func(time.Duration) congestedSession{
	"play_delay_600ms":        delayStart(600*time.Millisecond, 600*time.Millisecond, false),
	"play_delay_2500ms":       delayStart(2500*time.Millisecond, 2500*time.Millisecond, false),
	"video_delay_1s":          delayStart(0, time.Second, false),
	"next_frame_without_date": delayStart(0, 0, true),
	"slow_play_without_date":  delayStart(time.Second, time.Second, true),
	"last_keyframe_same_phase": func(gopPhase time.Duration) congestedSession {
		return congestedSession{firstCapture: -gopPhase, keepsGOPPhase: true}
	},
	"new_keyframe": func(time.Duration) congestedSession { return congestedSession{firstCapture: interval} },
}

// runRandomSession runs a congested session. With isReconnect, an uncongested one precedes it.
func runRandomSession(random *rand.Rand, buildSession func(time.Duration) congestedSession,
	isReconnect bool) sessionResult {
	var mapper Mapper
	drawSession := func() congestedSession { return buildSession(time.Duration(random.Int64N(int64(time.Second)))) }
	previous, session := drawSession(), drawSession()
	previousStart := start.Add(-time.Minute)
	if session.keepsGOPPhase {
		previousStart = previousStart.Add(session.firstCapture - previous.firstCapture)
	}
	if isReconnect {
		previous.run(&mapper, previousStart)
	}
	session.link = generateLink(random)
	session.datePhase = session.link[len(session.link)-1].end % time.Second
	return session.run(&mapper, start)
}

func TestCongestedOpeningWithoutSenderReports(t *testing.T) {
	stallThenThrottle := congestedLink{{end: 1100 * time.Millisecond}, {end: 7 * time.Second, rateFactor: 0.9}}
	for name, test := range map[string]struct {
		session  congestedSession
		maxError time.Duration
	}{
		"mid-GOP start": {congestedSession{link: stallThenThrottle, firstIndex: 20}, interval},
		"draining queue": {
			congestedSession{link: congestedLink{{end: time.Second}, {end: 3 * time.Second, rateFactor: 0.5}}}, 0,
		},
		"cached keyframe": {
			congestedSession{
				link: congestedLink{{end: 2 * time.Second, rateFactor: 0.5}}, firstCapture: -900 * time.Millisecond,
			}, 0,
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, test.session.omitsDate = range []bool{true, false} {
				require.LessOrEqual(t, test.session.run(new(Mapper), start).maxError, test.maxError+time.Millisecond)
			}
		})
	}
}

func TestStartDelayOfACongestedFirstSessionIsNotTakenForAQueue(t *testing.T) {
	for name, session := range map[string]congestedSession{
		"late response": {playDelay: time.Second},
		"late video":    {},
	} {
		session.link, session.firstIndex, session.firstCapture = congestedLink{{end: 7 * time.Second, rateFactor: 0.5}}, 20,
			time.Second
		require.Less(t, session.run(new(Mapper), start).maxError, interval, name)
	}
}

func TestPreviousSessionGivesTheAgeOfACachedKeyframe(t *testing.T) {
	const age = 700 * time.Millisecond
	for name, test := range map[string]struct{ previousStart, previousCapture, firstCapture, expectedError time.Duration }{
		"cached keyframe": {-time.Minute - age + 200*time.Millisecond, -200 * time.Millisecond, -age, 0},
		"late prediction": {
			-time.Minute - age + 205*time.Millisecond, -200 * time.Millisecond, -age, 5 * time.Millisecond,
		},
		"restarted GOP":      {-time.Minute - age, interval, interval, 0},
		"outdated GOP phase": {-time.Hour, -200 * time.Millisecond, -age, age},
	} {
		var mapper Mapper
		congestedSession{firstCapture: test.previousCapture}.run(&mapper, start.Add(test.previousStart))
		session := congestedSession{
			link: congestedLink{{end: 7 * time.Second, rateFactor: 0.9}}, firstCapture: test.firstCapture,
		}
		require.InDelta(t, test.expectedError, session.run(&mapper, start).maxError, float64(interval/4), name)
	}
}

func TestKeyframePredictionNeedsAFixedGOPAndFollowsThePreviousVideo(t *testing.T) {
	const upperBound = 4500 * time.Millisecond
	for name, test := range map[string]struct{ earlierInterval, previousEnd, expected time.Duration }{
		"fixed GOP":             {time.Second, 0, 4 * time.Second},
		"variable GOP":          {2 * time.Second, 0, upperBound},
		"within previous video": {time.Second, 4200 * time.Millisecond, upperBound},
	} {
		schedule := keyframeSchedule{lastTime: start}
		schedule.observeInterval(test.earlierInterval)
		schedule.observeInterval(time.Second)
		require.Equal(t, start.Add(test.expected),
			schedule.predictLatest(clock.Interval{Start: start.Add(test.previousEnd), End: start.Add(upperBound)}), name)
	}
}

func TestUncongestedOpeningIsExact(t *testing.T) {
	for name, buildSession := range sessionStarts {
		result := buildSession(300*time.Millisecond).run(new(Mapper), start)
		require.Zero(t, result.maxError, name)
		require.LessOrEqual(t, result.holdDuration, 650*time.Millisecond, name)
	}
}

func TestCongestedReconnectHasBoundedErrorUntilCongestionEnds(t *testing.T) {
	const gopDuration = gopSize * interval
	for name, maxError := range map[string]time.Duration{
		"next_frame": interval, "next_frame_slow_play": interval, "next_keyframe": gopDuration,
		"last_keyframe": gopDuration + interval,
	} {
		random := rand.New(rand.NewPCG(1, 1))
		for range 50 {
			result := runRandomSession(random, sessionStarts[name], true)
			require.LessOrEqual(t, result.maxError, maxError, name)
			require.LessOrEqual(t, result.lastError, settleTolerance, name)
		}
	}
}

// BenchmarkCongestedOpening reports the errors of seeded random sessions. Its results do not depend on the machine.
func BenchmarkCongestedOpening(b *testing.B) {
	cameras := maps.Clone(sessionStarts)
	maps.Copy(cameras, startVariants)
	for name, buildSession := range cameras {
		for kind, isReconnect := range map[string]bool{"first": false, "reconnect": true} {
			b.Run(name+"/"+kind, func(b *testing.B) {
				random := rand.New(rand.NewPCG(1, 1))
				var maxErrors []time.Duration
				var totalHold time.Duration
				for b.Loop() {
					result := runRandomSession(random, buildSession, isReconnect)
					maxErrors, totalHold = append(maxErrors, result.maxError), totalHold+result.holdDuration
				}
				slices.Sort(maxErrors)
				correctCount, _ := slices.BinarySearch(maxErrors, 500*time.Millisecond)
				b.ReportMetric(100-100*float64(correctCount)/float64(b.N), "%-above-500ms")
				b.ReportMetric(maxErrors[b.N*99/100].Seconds(), "p99-error-s")
				b.ReportMetric(maxErrors[b.N-1].Seconds(), "max-error-s")
				b.ReportMetric(totalHold.Seconds()/float64(b.N), "mean-hold-s")
			})
		}
	}
}
