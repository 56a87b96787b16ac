package control

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// codedRetention has windows of 8 s.
const (
	codedRetention = 5 * time.Minute
	codedWindow    = 8 * time.Second
)

func runCodedHarness(t *testing.T, test func(*testing.T, *harness)) {
	runHarness(t, 1, 7, 12, func(t *testing.T, h *harness) {
		require.Nil(t, h.retention.setRetention(codedRetention, true))
		h.reportParity(cluster.ParityReport{Revision: math.MaxInt64})
		h.advanceTime(codedRetention + time.Minute)
		test(t, h)
	})
}

func (h *harness) reportParity(report cluster.ParityReport) {
	for _, heartbeat := range h.running {
		if heartbeat.Registration.Role == cluster.RoleRecord {
			heartbeat.Report.Record = &cluster.RecordReport{Repair: cluster.RepairReport{Parity: &report}}
		}
	}
}

func (h *harness) getParity(id string) *cluster.ParityGroup {
	epoch, _ := h.store.cameras[id].GetLatestEpoch()
	return epoch.Parity
}

func TestEpochsFollowTheRetentionAndTheMachines(t *testing.T) {
	runCodedHarness(t, func(t *testing.T, h *harness) {
		require.Equal(t, codedWindow, h.getParity("0").Window)
		require.Equal(t, 4, h.getParity("0").ColumnCount)
		lastEpoch := h.store.cameras["0"].LastEpoch
		h.advanceTime(time.Minute)
		require.Equal(t, lastEpoch, h.store.cameras["0"].LastEpoch, "the groups are stable")

		partner := h.getParity("0").Partner
		delete(h.running, partner)
		h.advanceTime(2 * memberDownTimeout)
		require.NotContains(t, []string{h.getParity("0").Encoder, h.getParity("0").Partner}, partner)
		require.Equal(t, 3, h.getParity("0").ColumnCount)

		require.Nil(t, h.retention.setRetention(time.Minute, true))
		h.advanceTime(time.Minute)
		require.Nil(t, h.getParity("0"))
	})
}

func TestCodedEpochsLeaveAnEncoderThatTheirWriterKeepsAvoiding(t *testing.T) {
	runCodedHarness(t, func(t *testing.T, h *harness) {
		encoder, writer := h.getParity("0").Encoder, h.running[h.store.cameras["0"].Owner]
		reportSlowNodes := func(duration time.Duration, names ...string) {
			writer.Report.Capture.SlowRecordNodes = names
			h.advanceTime(duration)
		}
		lastEpoch := h.store.cameras["0"].LastEpoch
		for range 3 {
			reportSlowNodes(memberDownTimeout/2, encoder)
			reportSlowNodes(2 * time.Second)
		}
		require.Equal(t, lastEpoch, h.store.cameras["0"].LastEpoch, "a short slowdown costs no epoch")

		reportSlowNodes(memberDownTimeout+5*time.Second, encoder)
		reportSlowNodes(time.Minute) // The writer has no connection to it any more.
		lastEpoch = h.store.cameras["0"].LastEpoch
		h.advanceTime(5 * memberDownTimeout)
		require.Equal(t, lastEpoch, h.store.cameras["0"].LastEpoch)
		for id := range h.store.cameras {
			require.NotContains(t, []string{h.getParity(id).Encoder, h.getParity(id).Partner}, encoder)
		}

		var all []string
		for _, node := range h.store.getLayout().ListNodes(cluster.RoleRecord) {
			all = append(all, node.Name)
		}
		reportSlowNodes(2*memberDownTimeout, all...) // The former encoder is now as good as any, and gets its share of the load.
		lastEpoch = h.store.cameras["0"].LastEpoch
		h.advanceTime(2 * memberDownTimeout)
		require.NotNil(t, h.getParity("0"))
		require.Equal(t, lastEpoch, h.store.cameras["0"].LastEpoch, "no group is better")
	})
}

func TestRepairOfAStripeEndsAnOpenEpoch(t *testing.T) {
	runCodedHarness(t, func(t *testing.T, h *harness) {
		epoch, _ := h.store.cameras["0"].GetLatestEpoch()
		request := &controlclient.NodesetRequest{Camera: "0", Epoch: epoch.Number}
		for index := 0; request.Member == "" || slices.Contains(epoch.Nodeset, request.Member); index++ {
			request.Member = fmt.Sprint("record-", index)
		}
		require.NotNil(t, h.epochs.extendNodeset(request))
		h.advanceTime(time.Second)
		require.Nil(t, h.epochs.extendNodeset(request))
	})
}

func TestCodedVideoExpiresByWholeWindowsAndNoLaterThanOtherVideo(t *testing.T) {
	runCodedHarness(t, func(t *testing.T, h *harness) {
		for range 30 {
			h.advanceTime(time.Second)
			require.Zero(t, h.getRecordedExpiry("0")%clock.Time(codedWindow))
			h.requireExpiryAge("0", codedRetention)
		}
	})
}

func TestExpiryWaitsUntilHeldVideoHasItsCopies(t *testing.T) {
	runCodedHarness(t, func(t *testing.T, h *harness) {
		h.reportParity(cluster.ParityReport{Revision: h.store.header.Revision})
		start := h.getRecordedExpiry("0").Add(codedWindow + time.Second) // of the earliest keyframe
		require.Nil(t, h.holds.putHold(&controlclient.HoldRequest{Camera: "0", Hold: cluster.Hold{
			ID: "hold", Interval: clock.Interval{Start: start.Add(cluster.MaxKeyframeDistance), End: h.clock.Now()},
		}}))
		h.advanceTime(30 * time.Second)
		require.Equal(t, start.Add(-time.Second), h.getRecordedExpiry("1"), "no node has seen the hold")

		h.reportParity(cluster.ParityReport{Revision: math.MaxInt64, ExpiryLimits: map[string]clock.Time{"1": start}})
		h.advanceTime(expiryWarningDelay)
		require.Equal(t, start.Add(-time.Second), h.getRecordedExpiry("1"))
		require.Contains(t, h.listWarningCodes(), "expiry_delayed")

		h.reportParity(cluster.ParityReport{Revision: math.MaxInt64})
		h.advanceTime(5 * time.Second)
		h.requireExpiryAge("1", codedRetention)
		require.NotContains(t, h.listWarningCodes(), "expiry_delayed")
	})
}

func TestShorterRetentionOfACodedCameraWaitsForTheCopiesOfTheOthers(t *testing.T) {
	runCodedHarness(t, func(t *testing.T, h *harness) {
		h.reportParity(cluster.ParityReport{Revision: h.store.header.Revision})
		require.Nil(t, h.putRetention("0", time.Minute, true))
		expiryTime := h.getRecordedExpiry("0")
		h.advanceTime(20 * time.Second)
		require.Equal(t, expiryTime, h.getRecordedExpiry("1"), "no node has seen the change")

		h.reportParity(cluster.ParityReport{Revision: math.MaxInt64, ExpiryLimits: map[string]clock.Time{"0": expiryTime}})
		h.advanceTime(20 * time.Second)
		require.Equal(t, expiryTime, h.getRecordedExpiry("0"))
		h.requireExpiryAge("1", codedRetention)

		h.reportParity(cluster.ParityReport{Revision: math.MaxInt64})
		h.advanceTime(5 * time.Second)
		h.requireExpiryAge("0", time.Minute)
	})
}
