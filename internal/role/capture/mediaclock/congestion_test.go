package mediaclock

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/testutil/knownbug"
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
}

type sessionResult struct {
	// These are the extremes of a frame's time minus its capture time, and that difference for the last frame.
	minError, maxError, lastError time.Duration
	// maxExcess is the most by which a frame's error exceeds its stated time error.
	maxExcess time.Duration
}

// run makes the calls of an RTSP receiver for 40 s of video.
func (c congestedSession) run(mapper *Mapper, start clock.Time) (result sessionResult) {
	const bufferDuration, silenceTimeout, idleInterval, keyframeRatio = 2 * time.Second, 2 * time.Second,
		125 * time.Millisecond, 15
	session := mapper.StartSession(start)
	getCaptureTime := func(index int) time.Duration { return c.firstCapture + time.Duration(index-c.firstIndex)*interval }
	var buffered []Position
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
			for session.ObserveIdle(start.Add(now)); session.IsAnchored() && len(buffered) > 0; buffered = buffered[1:] {
				if bufferedIndex := int(buffered[0].sample.Fingerprint); c.firstIndex == 0 || bufferedIndex >= gopSize {
					actual, _ := session.AssignTime(buffered[0])
					result.lastError = actual.Sub(start) - getCaptureTime(bufferedIndex)
					result.minError, result.maxError = min(result.minError, result.lastError), max(result.maxError, result.lastError)
					result.maxExcess = max(result.maxExcess, result.lastError-session.GetTimeError())
				}
			}
		}
		for silence := idleInterval; now+silence < end && len(buffered) > 0; silence += idleInterval {
			if silence >= silenceTimeout {
				session.ForceAnchor()
			}
			assignTimes(now + silence)
		}
		position, _ := session.ObserveFrame(sample)
		buffered, now = append(buffered, position), end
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
	"new_keyframe":  func(time.Duration) congestedSession { return congestedSession{firstCapture: interval} },
}

func TestUncongestedStartIsExact(t *testing.T) {
	for name, buildSession := range sessionStarts {
		result := buildSession(300*time.Millisecond).run(new(Mapper), start)
		require.Less(t, result.maxError, time.Millisecond, name)
	}
}

func TestCaptureTimesOfACongestedStartAreWithinTheirBounds(t *testing.T) {
	for name, buildSession := range sessionStarts {
		random := rand.New(rand.NewPCG(1, 1))
		var maxErrors []time.Duration
		for seed := range 500 {
			var mapper Mapper
			if seed%2 == 1 {
				buildSession(0).run(&mapper, start.Add(-time.Minute))
			}
			session := buildSession(time.Duration(random.Int64N(int64(time.Second))))
			session.link = generateLink(random)
			result := session.run(&mapper, start)
			require.Zero(t, result.minError, "%s, seed %d: a time is not an upper bound", name, seed)
			require.Zero(t, result.maxExcess, "%s, seed %d: an error exceeds the time error", name, seed)
			require.Less(t, result.lastError, accuracy, "%s, seed %d: the error outlasts the congestion", name, seed)
			maxErrors = append(maxErrors, result.maxError)
		}
		slices.Sort(maxErrors)
		t.Logf("%s: median error %v, p99 %v", name, maxErrors[len(maxErrors)/2], maxErrors[len(maxErrors)*99/100])
	}
}

// The limits do not depend on the time error that the session states.
func TestCongestedReconnectHasABoundedError(t *testing.T) {
	const gopDuration = gopSize * interval
	for name, limit := range map[string]time.Duration{
		"next_frame": interval + time.Millisecond, "next_frame_slow_play": interval + time.Millisecond,
		"next_keyframe": gopDuration, "last_keyframe": gopDuration + interval,
	} {
		random := rand.New(rand.NewPCG(1, 1))
		var maxError time.Duration
		for range 50 {
			var mapper Mapper
			sessionStarts[name](0).run(&mapper, start.Add(-time.Minute))
			session := sessionStarts[name](time.Duration(random.Int64N(int64(time.Second))))
			session.link = generateLink(random)
			maxError = max(maxError, session.run(&mapper, start).maxError)
		}
		knownbug.ExpectFailure(t, "congested-session-start", func(t knownbug.T) { require.LessOrEqual(t, maxError, limit, name) })
	}
}
