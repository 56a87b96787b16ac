package control

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/control/placement"
	"github.com/faircam/faircam/internal/testutil/agetest"
)

const holdDays = 15

// agedControl is the leader of a site. Every week each camera gets a new epoch, and every day each flapping camera
// does. Every day one camera is held for holdDays and one in a thousand is replaced, and every month one machine is.
type agedControl struct {
	*harness
	site       agetest.Site
	cameraIDs  []string
	holds      []*controlclient.HoldRequest
	nextNumber int
}

// listInventories answers as record nodes that keep exactly the unexpired and the held video.
func (a *agedControl) listInventories(_ cluster.Node,
	ids []controlclient.InventoryQuery) ([]controlclient.EpochInventory,
	error) {
	answers := make([]controlclient.EpochInventory, len(ids))
	for index, id := range ids {
		camera := a.store.cameras[id.Camera]
		epoch, _ := camera.GetEpoch(id.Epoch)
		stored := clock.Interval{Start: epoch.OpenedAt, End: a.clock.Now()}
		if epoch.Seal != nil {
			stored.End = epoch.Seal.End
		}
		if stored.End > a.store.header.Settings.ExpiryTime ||
			slices.ContainsFunc(camera.Holds, func(hold cluster.Hold) bool { return hold.Interval.Overlaps(stored) }) {
			answers[index] = controlclient.EpochInventory{
				HasSegments: true, Runs: []segment.Run{{Epoch: id.Epoch, First: 1, Last: 1, Start: stored.Start, End: stored.End}},
			}
		}
	}
	return answers, nil
}

func (a *agedControl) simulateDay(day int) {
	for index, id := range a.cameraIDs {
		if camera := *a.store.cameras[id]; index < a.site.FlappingCount || index%7 == day%7 {
			camera.Epochs = slices.Clone(camera.Epochs)
			camera.Epochs[len(camera.Epochs)-1].Outdated = true
			a.store.storeCamera(camera)
		}
	}
	for replaced := day * a.site.CameraCount / 1000; replaced < (day+1)*a.site.CameraCount/1000; replaced++ {
		id := &a.cameraIDs[len(a.cameraIDs)-1-replaced%len(a.cameraIDs)]
		require.Nil(a.t, a.admission.removeCamera(*id))
		*id = fmt.Sprint("replacement-", replaced)
		a.putCamera(*id, cluster.CameraSpec{BitrateMbps: 4})
	}
	if month := day / 30; day%30 == 15 {
		retired := fmt.Sprint("capture-", month)
		a.startNode(fmt.Sprint("capture-", a.nextNumber+month), cluster.RoleCapture)
		a.advanceTime(time.Second)
		a.changeNodeState(retired, cluster.NodeDecommissioning)
		delete(a.running, retired)
	}
	a.holds = append(a.holds, &controlclient.HoldRequest{Camera: a.cameraIDs[day%(a.site.CameraCount/2)],
		Hold: cluster.Hold{
			ID: fmt.Sprintf("%012d", day), Interval: clock.Interval{Start: a.clock.Now(), End: a.clock.Now().Add(time.Hour)},
		}})
	require.Nil(a.t, a.controller.holds.putHold(a.holds[day]))
	if day >= holdDays {
		require.Nil(a.t, a.controller.holds.releaseHold(a.holds[day-holdDays]))
	}
	a.advanceTime(10 * time.Second)
	time.Sleep(agetest.Day - 20*time.Second)
	a.advanceTime(10 * time.Second)
}

func (a *agedControl) measureCosts() agetest.Costs {
	cameras, epochCount := slices.Collect(maps.Values(a.store.cameras)), 0
	for _, camera := range cameras {
		epochCount += len(camera.Epochs)
		require.Empty(a.t, camera.Losses)
	}
	costs := agetest.Costs{"heap, KiB": agetest.MeasureHeapKiB(), "epochs": float64(epochCount)}
	topology, index := placement.NewTopology(a.store.nodes), cameraIndex{}
	for _, camera := range cameras {
		index.replaceCamera(nil, camera)
	}
	for name, role := range map[string]cluster.Role{"gateway-0": cluster.RoleGateway, "record-0": cluster.RoleRecord} {
		view, err := cbor.Marshal(newWatcher(name, role, controlclient.WatchRequest{}).buildUpdate(&a.store.state, topology, index))
		require.NoError(a.t, err)
		costs[fmt.Sprintf("a %s node's view, KiB", role)] = float64(len(view)) / 1024
	}
	for name, operation := range map[string]func(){
		"inventory audit": func() { a.auditor.newAudit(cameras, true).run() },
		"nodeset scan":    a.nodesets.markOutdatedNodesets,
		"status":          func() { a.reporter.buildStatus() },
		"planner":         a.owners.runPlanner,
		"maintenance":     a.runMaintenance,
	} {
		costs[name+", µs"] = agetest.MeasureMicroseconds(operation)
	}
	return costs
}

func TestAge(t *testing.T) {
	agetest.ForEachSite(t, func(t *testing.T, site agetest.Site) {
		captureCount, recordCount := max(site.CameraCount/220, 3), max(site.CameraCount/75, 4)
		runHarness(t, captureCount, recordCount, site.CameraCount, func(t *testing.T, h *harness) {
			aged := &agedControl{
				harness: h, site: site, cameraIDs: slices.Sorted(maps.Keys(h.store.cameras)), nextNumber: captureCount,
			}
			h.store.header.Settings.Retention, h.auditor.fetchInventories = agetest.Retention, aged.listInventories
			agetest.CompareCosts(t, aged.simulateDay, aged.measureCosts)
		})
	})
}
