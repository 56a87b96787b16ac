package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

// runWithTwoRacks has record-0 and record-1 in one rack, and record-2 in another.
func runWithTwoRacks(t *testing.T, test func(*testing.T, *harness)) {
	runHarness(t, 1, 3, 8, func(t *testing.T, h *harness) {
		h.registerRecordNodes(3, func(index int, node *cluster.Node) { node.Domain = fmt.Sprint("rack-", index/2) })
		h.advanceTime(scanInterval)
		h.requireQuorums(true)
		test(t, h)
	})
}

// reportCommitTimes gives the record nodes their commit times, in order, for 300 ms.
func (h *harness) reportCommitTimes(commitTimes ...time.Duration) {
	for index, commitTime := range commitTimes {
		h.running[fmt.Sprint("record-", index)].Report.Record = &cluster.RecordReport{SyncLatency: commitTime}
	}
	h.advanceTime(3 * tickInterval)
}

func TestHungDiskOfTheOnlyMachineOfADomainIsBypassedWithinTheLagLimit(t *testing.T) {
	runWithTwoRacks(t, func(t *testing.T, h *harness) {
		h.reportCommitTimes(0, 0, 3*time.Second)
		h.requireQuorums(false)
		expectedEpoch := h.store.cameras["0"].LastEpoch
		h.advanceTime(2 * memberDownTimeout)
		require.Equal(t, expectedEpoch, h.store.cameras["0"].LastEpoch)
		h.reportCommitTimes(0, 0, 0)
		h.advanceTime(memberDownTimeout + scanInterval)
		h.requireQuorums(true)
	})
}

func TestOtherStallsKeepTheCopiesInTwoDomains(t *testing.T) {
	runWithTwoRacks(t, func(_ *testing.T, h *harness) {
		const stall = 4 * time.Second
		for _, commitTimes := range [][]time.Duration{
			{stall, stall, stall}, {stall, 0, stall}, {stall, 0, 0}, {stall, stall, 0}, {0, 0, 2 * time.Second},
		} {
			h.reportCommitTimes(commitTimes...)
			h.requireQuorums(true)
		}
	})
}

func TestCutBetweenTwoDomainsLetsWritersUseTheirOwn(t *testing.T) {
	runWithTwoRacks(t, func(t *testing.T, h *harness) {
		writer := h.startNode("capture-0", cluster.RoleCapture)
		writer.Registration.Domain = "rack-0"
		reportLinks := func(lag time.Duration, unreachable ...string) {
			writer.Report.Capture.MaxRecordingLag, writer.Report.Capture.UnreachableRecordNodes = lag, unreachable
			h.advanceTime(time.Second)
		}
		reportLinks(time.Second, "record-2") // The writer is not behind yet.
		reportLinks(time.Minute, "record-0")
		reportLinks(time.Minute, "record-0", "record-2") // One machine is no write quorum.
		h.requireQuorums(true)

		reportLinks(3*time.Second, "record-2")
		h.requireQuorums(false)
		expectedEpoch := h.store.cameras["0"].LastEpoch
		reportLinks(time.Second, "record-2")
		h.advanceTime(2 * memberDownTimeout)
		require.Equal(t, expectedEpoch, h.store.cameras["0"].LastEpoch)

		reportLinks(time.Second)
		h.advanceTime(memberDownTimeout + scanInterval)
		h.requireQuorums(true)
	})
}
