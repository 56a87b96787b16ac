package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/media/segment"
)

func TestCameraIsOverBudgetOnlyByTheSumOfItsEpochs(t *testing.T) {
	runHarness(t, 1, 4, 2, func(t *testing.T, h *harness) {
		const halfRetention = 100 * time.Second
		require.Nil(t, h.retention.setRetention(2*halfRetention, true))
		// Camera 0 has a busy half and a quiet one. Camera 1 is busy in both.
		factors, intervals := map[string][]float64{"0": {1.75, 0.25}, "1": {1.75, 1.75}}, []clock.Interval{}
		for range 2 {
			start := h.clock.Now()
			h.advanceTime(halfRetention)
			intervals = append(intervals, clock.Interval{Start: start, End: h.clock.Now()})
			for id, camera := range h.store.cameras {
				h.nodesets.markOutdated(id, camera.LastEpoch)
			}
		}
		h.advanceTime(time.Second)
		firstEpoch := h.store.cameras["0"].Epochs[0].Number
		h.auditor.fetchInventories = func(_ cluster.Node, queries []controlclient.InventoryQuery) (answers []controlclient.EpochInventory, _ error) {
			for _, query := range queries {
				var answer controlclient.EpochInventory
				if half := int(query.Epoch - firstEpoch); half < len(intervals) {
					answer.Runs = []segment.Run{{Epoch: query.Epoch, First: 1, Last: 100, Start: intervals[half].Start, End: intervals[half].End}}
					answer.CopyCount, answer.MeanSegmentBytes = 100, int64(factors[query.Camera][half]*500e3)
				}
				answers = append(answers, answer)
			}
			return answers, nil
		}
		requireVerdicts := func(first, second bool) {
			t.Helper()
			h.auditor.auditSchedule.nextFullAudit = time.Time{}
			h.advanceTime(5 * time.Second)
			member := h.store.cameras["1"].Epochs[0].Nodeset[0]
			require.Equal(t, first, h.store.cameras["0"].IsOverBudget)
			require.Equal(t, second, projectCamera(h.store.cameras["1"], member, cluster.RoleRecord).IsOverBudget)
		}
		requireVerdicts(false, true)
		factors["1"][0], factors["0"][0], intervals[0].Start = 0, 0, intervals[0].End-1
		requireVerdicts(false, true) // An eviction of its older half does not end the verdict.
		h.putCamera("1", cluster.CameraSpec{BitrateMbps: 8})
		requireVerdicts(false, false)
		h.putCamera("1", cluster.CameraSpec{BitrateMbps: 1})
		requireVerdicts(false, false) // The stored video had the former rate.
	})
}
