package control

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

func TestColdClusterIgnoresAnyOneWallClock(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		for skewedIndex := range 3 {
			clocktest.Run(t, func(t *testing.T) {
				skews := map[int]time.Duration{skewedIndex: skew}
				leaderClock := clock.New()
				leaderClock.SetWallSkew(skews[0])
				leaderClock.AssumeWallOffset(0)
				monitor := newMonitor("0", "0", leaderClock, slog.New(slog.DiscardHandler))
				now := clock.FromStd(time.Now())
				for index := range 3 {
					name := fmt.Sprint(index)
					reply := monitor.recordHeartbeat(&controlclient.Heartbeat{
						Name: name, Registration: &cluster.Node{Machine: name, FormatVersion: cluster.FormatVersion}, Time: now.Add(skews[index]),
					})
					assert.Contains(t, []clock.Time{0, now}, reply.Time)
				}
				assert.False(t, leaderClock.IsSynchronized(), "the step from the last commit is not committed yet")
				assert.Equal(t, now, leaderClock.Now())
			})
		}
	}
}

func TestClusterClockFollowsOnlyAMajorityOfWallClocks(t *testing.T) {
	for _, test := range []struct {
		skewedCount          int
		skew, expectedChange time.Duration
	}{
		{1, time.Hour, 0},
		{2, -time.Hour, 0},
		{3, time.Hour, 0},
		{3, time.Second, 50 * time.Millisecond},
		{3, -time.Hour, -50 * time.Millisecond},
	} {
		runHarness(t, 0, 3, 0, func(t *testing.T, h *harness) {
			for index := range test.skewedCount {
				h.running[fmt.Sprint("record-", index)].WallClockOffset = test.skew
			}
			h.advanceTime(100 * time.Second)
			assert.WithinDuration(t, time.Now().Add(test.expectedChange), h.clock.Now().Std(), time.Millisecond, "%+v", test)
		})
	}
}

func TestLoneControlMachineWaitsForTheClockOfARecordMachine(t *testing.T) {
	runWithSkewedLeader(t, func(m *monitor) {
		m.timekeeping.storedRecordNodes = []cluster.Node{{Name: "a", Machine: "a"}}
		m.requireClock()
		runChecks(m, 3*clockChoiceTimeout)
		m.recordHeartbeat(buildClockHeartbeat("a", true))
	})
}

func TestColdClusterChoosesNoClockBeforeItsVideo(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		m := newMonitor("leader", "leader", clock.New(), slog.New(slog.DiscardHandler))
		m.timekeeping.storedRecordNodes = []cluster.Node{{Name: "record", Machine: "record"}}
		m.recordHeartbeat(buildClockHeartbeat("capture", false))
		heartbeat, expected := buildClockHeartbeat("record", false), m.clock.Now().Add(time.Hour)
		heartbeat.Report.Record = &cluster.RecordReport{NewestVideo: expected}
		m.recordHeartbeat(heartbeat)
		assert.Equal(t, expected, m.clock.Now())
	})
}

func TestTwoFastClocksDoNotOutvoteThree(t *testing.T) {
	offset, _ := findAgreement([]time.Duration{0, 0, 0, time.Hour, time.Hour})
	assert.Zero(t, offset)
}

func TestLoneControlMachineImposesNoClockHoweverLongItRunsAlone(t *testing.T) {
	runWithSkewedLeader(t, func(m *monitor) {
		m.timekeeping.storedRecordNodes = []cluster.Node{{Name: "a", Machine: "a"}}
		local := buildClockHeartbeat("gateway", false)
		local.Registration.Machine, local.WallClockOffset = "leader", time.Hour
		m.recordHeartbeat(local)
		runChecks(m, time.Hour)
		require.False(t, m.timekeeping.isChosen)
		m.recordHeartbeat(buildClockHeartbeat("a", false))
	})
}

func TestLoneControlMachineChoosesItsClockForALocalCommand(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		m := newMonitor("leader", "leader", clock.New(), slog.New(slog.DiscardHandler))
		m.timekeeping.storedRecordNodes = []cluster.Node{{Name: "a", Machine: "a"}}
		m.requireClock()
		runChecks(m, coldStartGracePeriod+tickInterval)
		require.True(t, m.timekeeping.isChosen)
	})
}

func TestSlowClockThatWasChosenWithoutAgreementYieldsToTheLaterMachines(t *testing.T) {
	runHarness(t, 1, 2, 0, func(t *testing.T, h *harness) {
		time.Sleep(2 * time.Hour)
		m := newMonitor("control-0", "control-0", clock.New(), slog.New(slog.DiscardHandler))
		slow := h.running["capture-0"]
		slow.Time, slow.WallClockOffset = clock.FromStd(time.Now()), -time.Hour
		m.recordHeartbeat(slow)
		runChecks(m, clockChoiceTimeout+tickInterval)
		h.monitor, h.clock = m, m.clock
		h.controller = newController(h.store.state, h.recovery.config, m, h.metrics, h.version.listMembers)
		m.publishClock()
		require.WithinDuration(t, time.Now().Add(-time.Hour), h.clock.Now().Std(), time.Second)

		h.advanceTime(10 * time.Second)
		require.WithinDuration(t, time.Now(), h.clock.Now().Std(), wallClockTolerance)
		require.Zero(t, m.getPendingClockStep())
		require.GreaterOrEqual(t, sumClockSteps(h.store.header.Retention.ClockSteps, getCreationTime(h.store.header.Retention.ClockSteps)),
			2*time.Hour, "the step ages no video")

		for _, heartbeat := range h.running {
			heartbeat.WallClockOffset = time.Hour
		}
		h.advanceTime(10 * time.Second)
		require.WithinDuration(t, time.Now(), h.clock.Now().Std(), wallClockTolerance, "a later step needs a confirmation")
	})
}

func TestDisputedClockStepsOnlyToAClockOnWhichMachinesAgree(t *testing.T) {
	for lateOffset, expectedStep := range map[time.Duration]time.Duration{time.Hour: time.Hour, 2 * time.Hour: 0} {
		clocktest.Run(t, func(t *testing.T) {
			m := newMonitor("leader", "leader", clock.New(), slog.New(slog.DiscardHandler))
			sendHeartbeats := func(offsets map[string]time.Duration) {
				for range 100 {
					for name, offset := range offsets {
						heartbeat := buildClockHeartbeat(name, false)
						heartbeat.WallClockOffset = offset
						m.recordHeartbeat(heartbeat)
					}
					runChecks(m, tickInterval)
				}
			}
			sendHeartbeats(map[string]time.Duration{"a": time.Hour})
			require.True(t, m.timekeeping.isDisputed)
			m.publishClock()
			sendHeartbeats(map[string]time.Duration{"a": time.Hour, "b": lateOffset})
			require.Equal(t, time.Hour, m.getPendingClockStep())
			require.Equal(t, expectedStep, m.getCorrectingStep())
			for start := time.Now(); time.Since(start) < maxDisputeDuration; {
				sendHeartbeats(map[string]time.Duration{"a": time.Hour, "b": 2 * time.Hour})
			}
			sendHeartbeats(map[string]time.Duration{"a": time.Hour, "b": time.Hour})
			require.Equal(t, time.Hour, m.getPendingClockStep())
			require.Zero(t, m.getCorrectingStep(), "a step long after the start needs a confirmation")
		})
	}
}

func TestOvertakenHeartbeatChangesNeitherTheClockOffsetNorTheSilence(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		leaderClock := clock.New()
		leaderClock.Adjust(0, 0)
		monitor := newMonitor("control-0", "0", leaderClock, slog.New(slog.DiscardHandler))
		sendHeartbeat := func(age time.Duration) error {
			reply := monitor.recordHeartbeat(&controlclient.Heartbeat{
				Name: "record-0", Forwarded: true, Time: leaderClock.Now().Add(-age),
				Registration: &cluster.Node{Machine: "1", FormatVersion: cluster.FormatVersion},
			})
			if reply.Err != nil {
				return reply.Err
			}
			return nil
		}
		require.NoError(t, sendHeartbeat(0))
		heardAt := time.Now()
		time.Sleep(time.Second)
		require.ErrorIs(t, sendHeartbeat(10*time.Second), controlclient.ErrUnavailable)
		assert.Zero(t, monitor.getHealth("record-0").wallClockOffset)
		assert.Equal(t, heardAt, monitor.getHealth("record-0").heardAt)
		require.NoError(t, sendHeartbeat(10*time.Second), "the node's clock has stepped back")
	})
}
