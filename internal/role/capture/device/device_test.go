package device

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/faircam/faircam/internal/testutil/clocktest"
)

func runWithNodeCounts(t *testing.T, run func(t *testing.T, nodeCount int)) {
	for _, nodeCount := range []int{1, 3, 16} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) { clocktest.Run(t, func(t *testing.T) { run(t, nodeCount) }) })
	}
}

func TestMainStreamsTakeTheSessionsOfOtherChannelsSubstreams(t *testing.T) {
	runWithNodeCounts(t, func(t *testing.T, nodeCount int) {
		for _, sessionLimit := range []int{16, 20, 31} {
			device := &recorder{sessionLimit: sessionLimit}
			device.start(t, nodeCount)
			device.addChannels(16, 1, "sub", RankAnalysis, testPassword)
			time.Sleep(time.Second)
			device.addChannels(16, 0, "main", RankRecording, testPassword)
			time.Sleep(8 * time.Second)
			assert.Equal(t, 16, device.countReceiving("main"), sessionLimit)
			assert.Equal(t, sessionLimit-16, device.countReceiving("sub"), sessionLimit)
		}
	})
}

func TestStandbysYieldBeforeSubstreams(t *testing.T) {
	runWithNodeCounts(t, func(t *testing.T, nodeCount int) {
		device := &recorder{sessionLimit: 8}
		device.start(t, nodeCount)
		device.addChannels(4, 0, "sub", RankAnalysis, testPassword)
		device.addChannels(4, 5, "standby", RankStandby, testPassword)
		time.Sleep(time.Second)
		device.addStream(10, "last", "main", RankRecording, testPassword)
		time.Sleep(10 * time.Second)
		assert.Equal(t, []int{1, 4, 3},
			[]int{device.countReceiving("main"), device.countReceiving("sub"), device.countReceiving("standby")})
	})
}

func TestChannelThatIsRefusedBelowTheLimitEndsNoOtherSession(t *testing.T) {
	runWithNodeCounts(t, func(t *testing.T, nodeCount int) {
		device := &recorder{statuses: map[string]int{"channel0/main": 503}}
		device.start(t, nodeCount)
		device.addChannels(4, 0, "sub", RankAnalysis, testPassword)
		device.addChannels(4, 0, "main", RankRecording, testPassword)
		time.Sleep(time.Minute)
		assert.Equal(t, 4, device.countReceiving("sub"))
		device.runLocked(func() { assert.Zero(t, device.yieldCount) })
	})
}

func TestWrongPasswordOnAllChannelsFailsFewLogins(t *testing.T) {
	runWithNodeCounts(t, func(t *testing.T, nodeCount int) {
		device := &recorder{}
		device.start(t, nodeCount)
		device.addChannels(16, 0, "main", RankRecording, "mistyped")
		device.addChannels(16, 0, "sub", RankAnalysis, "mistyped")
		time.Sleep(time.Minute)
		// One stream alone fails 5 logins in its first minute. Each node's first login precedes any exchange.
		device.runLocked(func() { assert.LessOrEqual(t, device.failedLoginCount, max(6, nodeCount)) })
		device.addChannels(16, 0, "corrected", RankRecording, testPassword)
		time.Sleep(100 * time.Millisecond)
		assert.Equal(t, 16, device.countReceiving("corrected"))
	})
}

func TestNodesTakeTurnsWithNewCredentials(t *testing.T) {
	runWithNodeCounts(t, func(t *testing.T, nodeCount int) {
		device := &recorder{hasNewCredentials: true, extraRelayTicks: 4}
		device.start(t, nodeCount)
		device.addChannels(16, 0, "main", RankRecording, "mistyped")
		device.addChannels(16, 0, "sub", RankAnalysis, "mistyped")
		time.Sleep(time.Minute)
		device.runLocked(func() { assert.LessOrEqual(t, device.failedLoginCount, 6) })
		device.addChannels(16, 0, "corrected", RankRecording, testPassword)
		time.Sleep(2*exchangeDuration + 300*time.Millisecond)
		assert.Equal(t, 16, device.countReceiving("corrected"))
	})
}

func TestWaitForALoginTurnIsNotReportedAsAnUnreachableCamera(t *testing.T) {
	runWithNodeCounts(t, func(t *testing.T, nodeCount int) {
		device := &recorder{hasNewCredentials: true, extraRelayTicks: 4}
		device.start(t, nodeCount)
		device.addChannels(16, 0, "main", RankRecording, testPassword)
		time.Sleep(2*exchangeDuration + 300*time.Millisecond)
		assert.Equal(t, 16, device.countReceiving("main"))
		device.runLocked(func() { assert.Zero(t, device.unreachableCount) })
	})
}

func TestDeclaredLimitMakesSessionsYieldAtADeviceThatClosesConnections(t *testing.T) {
	runWithNodeCounts(t, func(t *testing.T, nodeCount int) {
		device := &recorder{sessionLimit: 12, declaredLimit: 12, closesAtLimit: true}
		device.start(t, nodeCount)
		device.addChannels(8, 1, "sub", RankAnalysis, testPassword)
		time.Sleep(time.Second)
		device.addChannels(8, 0, "main", RankRecording, testPassword)
		time.Sleep(8 * time.Second)
		assert.Equal(t, []int{8, 4}, []int{device.countReceiving("main"), device.countReceiving("sub")})
	})
}

func TestChannelThatRejectsWorkingCredentialsDelaysOthersOnce(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		device := &recorder{statuses: map[string]int{"denied/main": 401}}
		device.start(t, 1)
		device.addStream(0, "denied", "main", RankRecording, testPassword)
		time.Sleep(100 * time.Millisecond)
		device.addChannels(4, 0, "main", RankRecording, testPassword)
		time.Sleep(minLoginDelay + time.Second)
		assert.Equal(t, 4, device.countReceiving("main"))
		time.Sleep(time.Minute)
		device.addChannels(4, 0, "sub", RankAnalysis, testPassword)
		time.Sleep(100 * time.Millisecond)
		assert.Equal(t, 4, device.countReceiving("sub"))
	})
}

func TestDeviceThatServesRequestsInTurnConnectsNearItsMinimumTime(t *testing.T) {
	runWithNodeCounts(t, func(t *testing.T, nodeCount int) {
		for _, device := range []*recorder{
			{describeDuration: 50 * time.Millisecond}, {describeDuration: 200 * time.Millisecond}, {describeDuration: time.Second},
			{describeDuration: 100 * time.Millisecond, queuesEveryRequest: true},
		} {
			start, minimum := time.Now(), 64*device.describeDuration
			if device.queuesEveryRequest {
				minimum *= 2
			}
			device.start(t, nodeCount)
			device.addChannels(16, 0, "main", RankRecording, testPassword)
			device.addChannels(16, 0, "sub", RankAnalysis, testPassword)
			for device.countReceiving("main")+device.countReceiving("sub") < 32 && time.Since(start) < 30*minimum {
				time.Sleep(100 * time.Millisecond)
			}
			t.Log(device.describeDuration, time.Since(start), minimum)
			assert.Less(t, time.Since(start), 2*minimum, device.describeDuration)
		}
	})
}

func TestDeviceThatRestartsDuringAHandshakeIsFoundAtOnce(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		device := &recorder{describeDuration: time.Hour}
		device.start(t, 1)
		device.addStream(0, "camera", "main", RankRecording, testPassword)
		time.Sleep(100 * time.Millisecond)
		device.isOffline.Store(true)
		time.Sleep(20 * time.Second)
		device.runLocked(func() { device.describeDuration, device.queueEnd = 0, time.Time{} })
		device.isOffline.Store(false)
		time.Sleep(time.Second)
		assert.Equal(t, 1, device.countReceiving("main"))
	})
}

func TestMainStreamsPassSubstreamsInTheQueueOfADevice(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		device := &recorder{describeDuration: 200 * time.Millisecond}
		device.start(t, 2)
		device.addChannels(16, 0, "sub", RankAnalysis, testPassword)
		streams := device.addChannels(16, 0, "main", RankRecording, testPassword)
		time.Sleep(4 * time.Second)
		assert.True(t, streams[0].IsQueuedAtDevice())
		time.Sleep(7500 * time.Millisecond) // The logins of all streams would take until 12.8 s.
		assert.Equal(t, 16, device.countReceiving("main"))
		assert.False(t, streams[0].IsQueuedAtDevice())
	})
}
