package control

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

func TestClockThatALoneControlMachineChoseYieldsToTheOtherMachines(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		leaderClock := clock.New()
		leaderClock.SetWallSkew(time.Hour)
		leaderClock.AssumeWallOffset(0)
		m := newMonitor("leader", "leader", leaderClock, slog.New(slog.DiscardHandler))
		m.timekeeping.storedRecordNodes = []cluster.Node{{Name: "a", Machine: "a"}}
		m.requireClock()
		runChecks(m, 2*coldStartGracePeriod)
		for range 10 {
			m.recordHeartbeat(buildClockHeartbeat("a", true))
			m.recordHeartbeat(buildClockHeartbeat("b", true))
			runChecks(m, time.Second)
		}
		knownbug.ExpectFailure(t, "wrong-clock-at-cold-start", func(t knownbug.T) {
			require.WithinDuration(t, time.Now(), leaderClock.Now().Std(), time.Second)
		})
	})
}
