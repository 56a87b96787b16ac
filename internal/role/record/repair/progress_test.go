package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

func TestTimeLeftFollowsTheCopyRate(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		var p progress
		p.setBacklog(cluster.RepairReport{SingleCopyBytes: 6000, PendingBytes: 10_000})
		for range 10 {
			time.Sleep(time.Second)
			p.recordCopy(100, SingleCopy)
		}
		expected := cluster.RepairReport{
			SingleCopyBytes: 5000, PendingBytes: 9000, CopiedBytes: 1000, BytesPerSecond: 100, TimeLeft: 90 * time.Second,
		}
		require.Equal(t, expected, p.getReport())
		time.Sleep(time.Minute)
		expected.BytesPerSecond, expected.TimeLeft = 0, 0
		require.Equal(t, expected, p.getReport(), "a stalled repair has no estimate")
	})
}

func TestReportSaysWhetherItsRoundFollowsARestart(t *testing.T) {
	runCluster(t, []string{"a", "b"}, func(t *testing.T, c *testCluster) {
		c.startRepair("a")
		time.Sleep(10 * time.Second)
		partner, restarted := c.members["a"].repairer, c.members["b"].repairer
		require.Positive(t, restarted.GetReport().PendingBytes, "before its first round")
		c.startRepair("b")
		time.Sleep(time.Millisecond)
		lossTime := restarted.GetReport().LossAnnouncedAt
		require.Less(t, partner.GetReport().RoundStartedAt, lossTime)
		time.Sleep(time.Second)
		for _, report := range []cluster.RepairReport{partner.GetReport(), restarted.GetReport()} {
			require.GreaterOrEqual(t, report.RoundStartedAt, lossTime)
			require.Zero(t, report.PendingBytes)
		}
	})
}
