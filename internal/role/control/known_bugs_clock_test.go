package control

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

func TestClockThatMostMachinesHadAtAColdStartYieldsToTheirCorrectedClocks(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		leaderClock := clock.New()
		m := newMonitor("leader", "leader", leaderClock, slog.New(slog.DiscardHandler))
		sendHeartbeats := func(skew time.Duration) {
			for _, name := range []string{"a", "b"} {
				heartbeat := buildClockHeartbeat(name, false)
				heartbeat.WallClockOffset = skew
				m.recordHeartbeat(heartbeat)
			}
		}
		sendHeartbeats(time.Hour)
		require.True(t, m.timekeeping.isChosen)
		m.publishClock()
		for range 10 {
			sendHeartbeats(0)
			runChecks(m, time.Second)
		}
		knownbug.ExpectFailure(t, "wrong-clock-at-cold-start", func(t knownbug.T) {
			require.WithinDuration(t, time.Now(), leaderClock.Now().Std(), time.Second)
		})
	})
}
