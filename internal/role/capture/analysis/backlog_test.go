package analysis

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

// burstLane is a lane on a virtual clock, whose detector answers when the test calls answerRequests.
type burstLane struct {
	*Lane
	publisher   *memoryPublisher
	connection  *connection
	captureTime clock.Time
	requestedAt []clock.Time // the capture times of the answered requests
}

func openBurstLane(spec cluster.CameraSpec) *burstLane {
	node := newSimulation(0).nodes[0]
	l := &burstLane{
		Lane: node.dispatcher.OpenLane(cluster.Camera{Owner: node.name, Spec: spec}), publisher: node.publisher,
		captureTime: clock.Time(time.Hour),
	}
	l.connection = &connection{pool: l.pool, credit: detector.Reply{Window: 2}, sendQueue: make(chan *request, 2)}
	l.pool.connections = []*connection{l.connection}
	return l
}

// offerFrames takes one character for each sample: "." is empty, "2" has both objects, and a letter has that one.
func (l *burstLane) offerFrames(frames string) {
	for _, key := range frames {
		l.captureTime = l.captureTime.Add(slotDuration)
		if l.camera.Spec.Detector == cluster.DetectorInference {
			l.pictures.Emit(l.captureTime, map[rune]mediatest.Scene{'A': occupiedScene}[key].Render(nil), false)
		}
		l.dispatcher.mutex.Lock()
		if l.camera.Spec.Detector == cluster.DetectorSynthetic {
			data := bufferpool.Copy([]byte(strings.ReplaceAll(string(key), "2", "AB")))
			l.fillMailbox(analysisFrame{time: l.captureTime, data: data}, time.Now())
		}
		l.pool.dispatchFrames(time.Now())
		l.dispatcher.mutex.Unlock()
	}
}

func (l *burstLane) answerRequests(t *testing.T) { l.answerSomeRequests(t, math.MaxInt) }

func (l *burstLane) answerSomeRequests(t *testing.T, maxCount int) {
	for ; len(l.connection.sendQueue) > 0 && maxCount > 0; maxCount-- {
		sent := <-l.connection.sendQueue
		l.requestedAt = append(l.requestedAt, sent.frame.time)
		result := new(testDetector).Detect(t.Context(), []detector.Input{{Data: sent.frame.data.Bytes}})[0]
		sent.frame.data.Release()
		l.connection.handleReply(detector.Reply{
			Window: 2, TakesMosaics: l.connection.credit.TakesMosaics,
			Results: []detector.FrameResult{{ID: sent.header.ID, Detections: result.Detections}},
		})
		l.dispatcher.group.Wait()
	}
}

func TestEachIntrusionInsideBurstAlertsOnce(t *testing.T) {
	pause := strings.Repeat(".", 12)
	for name, test := range map[string]struct {
		bursts      []string
		dwellMillis int
		alertCount  int
	}{
		"inside":                  {[]string{".AA."}, 0, 1},
		"twice inside":            {[]string{".", ".AA" + pause + "AAB."}, 0, 3},
		"from before":             {[]string{"A", "AAA..."}, 0, 1},
		"from before, unseen":     {[]string{"A", ".AA..."}, 0, 1},
		"until after":             {[]string{"..AAA", "A"}, 0, 1},
		"until after, unseen":     {[]string{"..AA.", "A"}, 0, 1},
		"beside a reported one":   {[]string{"A", "AA22AA", "A"}, 0, 2},
		"replaced by another":     {[]string{"A", "AA" + pause + "AA", "A"}, 0, 2},
		"in two bursts":           {[]string{"..AAA", "AAA.."}, 0, 1},
		"below the dwell time":    {[]string{"..AAA.."}, 1000, 0},
		"above the dwell time":    {[]string{"..AAAAAAA.."}, 1000, 1},
		"dwell time ends after":   {strings.Fields("..AAA A A A A A A A"), 1000, 1},
		"dwell time ends in both": {strings.Fields("..AAAAAAAA A A A A A A A"), 1000, 1},
		"above the limit":         {[]string{strings.Repeat(".", 500) + "AAAAA" + strings.Repeat(".", 1500)}, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			clocktest.Run(t, func(t *testing.T) {
				spec := cluster.CameraSpec{Detector: cluster.DetectorSynthetic}
				spec.Detection.DwellMillis = test.dwellMillis
				lane := openBurstLane(spec)
				for _, frames := range test.bursts {
					lane.offerFrames(frames)
					lane.answerRequests(t)
				}
				require.Len(t, lane.publisher.events, test.alertCount)
				require.Nil(t, lane.backlog)
				require.LessOrEqual(t, len(lane.requestedAt), maxBacklogCount+3)
			})
		})
	}
}

func TestBurstSendsNewestPictureFirstAndNoUnchangedOne(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		lane := openBurstLane(cluster.CameraSpec{Detector: cluster.DetectorInference})
		lane.offerFrames("........AAAAAAAA........")
		lane.answerRequests(t)
		require.Contains(t, lane.requestedAt[:3], lane.captureTime)
		require.Len(t, lane.requestedAt, 3*settledCount+1)
		require.Len(t, lane.publisher.events, 1)
		require.NotEmpty(t, lane.publisher.events[0].Snapshot)
	})
}

func TestBacklogWaitsWhileDetectorIsSaturatedAndExpires(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		lane := openBurstLane(cluster.CameraSpec{Detector: cluster.DetectorSynthetic})
		for _, frames := range []string{"..AA..", "."} {
			lane.dispatcher.mutex.Lock()
			lane.pool.saturatedAt = time.Now()
			lane.dispatcher.mutex.Unlock()
			lane.offerFrames(frames)
			lane.answerRequests(t)
			time.Sleep(maxBacklogAge + time.Second)
		}
		require.Len(t, lane.requestedAt, 3)
		require.Nil(t, lane.backlog)
	})
}

// Results of current frames and of the backlog arrive at random points of further bursts.
func TestRandomBurstsGiveEachIntrusionOneAlert(t *testing.T) {
	checkRandomBursts(t, func(*burstLane, *rand.Rand) {})
}

// checkRandomBursts calls injectFault before and after each burst.
func checkRandomBursts(t *testing.T, injectFault func(*burstLane, *rand.Rand)) {
	clocktest.Run(t, func(t *testing.T) {
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			const intrusionCount = 5
			random, frames := rand.New(rand.NewPCG(uint64(seed), 0)), ""
			spec := cluster.CameraSpec{Detector: cluster.DetectorSynthetic}
			spec.Detection.DwellMillis = 400 * random.IntN(2)
			for range intrusionCount {
				frames += strings.Repeat(".", 12+random.IntN(20)) + strings.Repeat("AB"[random.IntN(2):][:1], 3+random.IntN(40))
			}
			lane, maxLength := openBurstLane(spec), 2+random.IntN(40)
			for frames += "."; frames != ""; {
				length := min(1+random.IntN(maxLength), len(frames))
				injectFault(lane, random)
				lane.offerFrames(frames[:length])
				injectFault(lane, random)
				lane.answerSomeRequests(t, random.IntN(2*maxLength))
				frames = frames[length:]
			}
			lane.answerRequests(t)
			events := lane.publisher.events
			require.GreaterOrEqual(t, len(events), intrusionCount, "seed %d", seed)
			// A current frame after 5.5 s without one alerts at once, with a link.
			events = slices.DeleteFunc(events, func(event cluster.Event) bool { return event.Alert.PossiblySameAs != "" })
			require.LessOrEqual(t, len(events), intrusionCount, "seed %d", seed)
		}
	})
}

// timeOutRequest makes the lane resend its newest frame. The result of the request in flight still arrives.
func (l *burstLane) timeOutRequest() {
	l.dispatcher.mutex.Lock()
	defer l.dispatcher.mutex.Unlock()
	if l.inFlight != nil {
		l.abandonRequest(skipDetectorTimeout, time.Now())
		l.pool.dispatchFrames(time.Now())
	}
}

func TestFrameThatIsAnalyzedTwiceKeepsItsAlertsObject(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		lane := openBurstLane(cluster.CameraSpec{Detector: cluster.DetectorSynthetic})
		lane.offerFrames("A")
		lane.timeOutRequest()
		lane.answerRequests(t)
		require.Equal(t, []clock.Time{lane.captureTime, lane.captureTime}, lane.requestedAt)
		lane.offerFrames("A")
		lane.answerRequests(t)
		require.Equal(t, lane.captureTime, lane.makeAlertReport().Alerts[0].Stay.Last.Time)
	})
}

// A frame can have a late result, the result of its resend, and an entry in the backlog.
func TestRandomTimeoutsInBurstsGiveEachIntrusionOneAlert(t *testing.T) {
	checkRandomBursts(t, func(lane *burstLane, random *rand.Rand) {
		if random.IntN(2) == 0 {
			lane.timeOutRequest()
		}
	})
}
