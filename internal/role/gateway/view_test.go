package gateway

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/cluster/viewcheck"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

func (g *testGateway) blockTraffic(peers ...string) {
	g.partition.SetRules(rpc.PartitionRules{BlockFrom: peers, BlockTo: peers})
}

func (g *testGateway) waitForStatus(path string, expected int) {
	g.t.Helper()
	waitUntil(g.t, path+" has status "+http.StatusText(expected), func() bool { return g.get(path).status == expected })
}

func TestGatewayWithoutControlDeniesNothingThatItCannotKnow(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.putCamera("old", "")
	isolated := f.startGateway(t, "gateway-1")
	isolated.blockTraffic("control-0")
	f.putCamera("new", "")
	for _, path := range []string{"/cameras", "/holds", "/tokens", "/cameras/new/segments", "/users/nobody"} {
		isolated.waitForStatus(path, http.StatusServiceUnavailable)
	}
	isolated.waitForStatus("/cameras/old/segments", http.StatusOK)
	require.Equal(t, http.StatusServiceUnavailable,
		isolated.send(f.createToken("viewer").Token, http.MethodGet, "/status", "").status)
	f.control.Connect(t, "record-3", cluster.RoleRecord, controlclient.Options{})
	isolated.waitForStatus("/cameras/old/segments", http.StatusServiceUnavailable)
	isolated.blockTraffic()
	isolated.waitForStatus("/cameras", http.StatusOK)
}

func TestAbsenceIsConfirmedAboveTheSyncRate(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	const count = 3 * maxViewSyncsPerSecond
	require.Equal(t, slices.Repeat([]int{http.StatusNotFound}, count),
		sendConcurrently(count, func(int) testResponse { return f.get("/cameras/unknown") }))
}

func TestGatewayThatIsCutOffWithOneOfTwoMembersListsNoNewEvents(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	require.NoError(t, f.control.Admin.Decommission(t.Context(), "record-2"))
	waitUntil(t, "the group has two members", func() bool {
		group := f.server.control.GetEventGroup()
		return len(group.Current.Members) == 2 && group.Previous == nil && f.server.feed.GetLastContact() != 0
	})
	earlier := f.server.feed.GetLastContact().Add(-time.Second)
	f.blockTraffic("control-0", "capture-0", "record-1")
	defer f.blockTraffic()
	f.waitForStatus("/alerts", http.StatusServiceUnavailable)
	f.waitForStatus("/alerts?end="+earlier.String(), http.StatusOK)
}

func TestAlertIsNotDeniedWhileACaptureNodeIsSilent(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.waitForStatus("/alerts/unknown", http.StatusNotFound)
	f.blockTraffic("capture-0")
	f.waitForStatus("/alerts/unknown", http.StatusServiceUnavailable)
	f.blockTraffic()
}

func TestCutOffGatewayListsWhatNobodyHasChanged(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.putCamera("a", "")
	isolated := f.startGateway(t, "gateway-1")
	// Only the record nodes answer, and they cannot say what gateway-0 has changed.
	isolated.blockTraffic("control-0", "gateway-0")
	defer isolated.blockTraffic()
	f.recordFrames("a", newOpaqueFrames(f.getTime(), time.Second, 100), 25)
	isolated.waitForStatus("/cameras", http.StatusServiceUnavailable)
	isolated.blockTraffic("control-0")
	isolated.waitForStatus("/cameras", http.StatusOK)
}

func TestCutOffGatewaySendsTheAlertOfAZoneThatWasArmedAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.putCamera("a", "")
	received := make(chan struct{}, 1)
	receiver := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		concurrency.SendSignal(received)
	}))
	defer receiver.Close()
	require.Equal(t, http.StatusOK,
		f.send(getAdminToken(), http.MethodPut, "/outputs/dispatch", `{"url":"`+receiver.URL+`"}`).status)
	require.Less(t, f.send(getAdminToken(), http.MethodPut, "/cameras/a/zones/0/disarm", `{"duration_seconds":3600}`).status,
		http.StatusMultipleChoices)
	f.blockTraffic("control-0")
	defer f.blockTraffic()
	f.advanceClock(time.Second)
	f.storeAlert("a", f.getTime())
	receiveValue(t, received)
}

func TestCutOffGatewayListsNoOutdatedCameras(t *testing.T) {
	t.Parallel()
	for name, blocked := range map[string][]string{
		"from control":           {"control-0"},
		"from every node":        {"control-0", "gateway-0", "capture-0", "record-0", "record-1", "record-2"},
		"from most record nodes": {"control-0", "gateway-0", "record-0", "record-1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			f.putCamera("old", "")
			isolated := f.startGateway(t, "gateway-1")
			isolated.blockTraffic(blocked...)
			defer isolated.blockTraffic()
			f.putCamera("new", "")
			token := f.createToken("viewer").Token
			require.Equal(t, http.StatusServiceUnavailable, isolated.get("/cameras").status)
			waitUntil(t, "the gateway has lost the leader", func() bool { return !isolated.server.control.IsConnected() })
			require.Equal(t, http.StatusServiceUnavailable, isolated.get("/cameras").status)
			require.Equal(t, http.StatusServiceUnavailable, isolated.get("/cameras/old").status)
			require.Equal(t, http.StatusServiceUnavailable, isolated.send(token, http.MethodGet, "/status", "").status)
		})
	}
}

func TestCutOffGatewayListsNoZoneAsArmedAfterItsDisarm(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.putCamera("a", "")
	isolated := f.startGateway(t, "gateway-1")
	isolated.blockTraffic("control-0")
	defer isolated.blockTraffic()
	require.Less(t, f.send(getAdminToken(), http.MethodPut, "/cameras/a/zones/0/disarm", `{"duration_seconds":3600}`).status,
		http.StatusMultipleChoices)
	require.Equal(t, http.StatusServiceUnavailable, isolated.get("/cameras").status)
}

func TestViewDigestCoversListedCameraFields(t *testing.T) {
	t.Parallel()
	format := func(change func(*cluster.Camera)) string {
		camera := cluster.Camera{DeclaredRevision: 1, Holds: []cluster.Hold{{ID: "a"}}, Losses: []cluster.Loss{{}}}
		change(&camera)
		var text strings.Builder
		writeCameraRevisions(&text, camera)
		return text.String()
	}
	unchanged := format(func(*cluster.Camera) {})
	for name, change := range map[string]func(*cluster.Camera){
		"declaration":     func(c *cluster.Camera) { c.DeclaredRevision++ },
		"released hold":   func(c *cluster.Camera) { c.Holds = nil },
		"pending hold":    func(c *cluster.Camera) { c.Holds[0].IsPending = true },
		"acknowledgement": func(c *cluster.Camera) { c.Losses[0].AcknowledgedAt = 1 },
		"longer loss":     func(c *cluster.Camera) { c.Losses[0].Interval.End = 1 },
	} {
		require.NotEqual(t, unchanged, format(change), name)
	}
	require.Equal(t, unchanged, format(func(c *cluster.Camera) {
		c.Owner, c.Revision, c.Holds[0].Stored.End, c.DisarmedUntil = "b", 2, 1, map[int]clock.Time{}
	}))
}

func TestCutOffGatewayListsOnlyIfItHasSeenTheOtherGatewayStop(t *testing.T) {
	t.Parallel()
	for _, hasSeenStop := range []bool{true, false} {
		t.Run(strconv.FormatBool(hasSeenStop), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			isolated := f.startGateway(t, "gateway-1")
			defer isolated.blockTraffic()
			_, observer := f.control.Connect(t, "capture-9", cluster.RoleCapture, controlclient.Options{})
			require.NoError(t, f.control.Admin.Decommission(t.Context(), "admin")) // It is a gateway too.
			require.NoError(t, isolated.server.view.syncView())
			expected := http.StatusOK
			if !hasSeenStop {
				expected = http.StatusServiceUnavailable
				isolated.blockTraffic("control-0")
			}
			f.putCamera("new", "")
			f.blockTraffic("control-0", "gateway-1")
			defer f.blockTraffic()
			waitUntil(t, "gateway-0 is down", func() bool {
				nodes, _ := observer.FetchNodes(t.Context())
				return slices.ContainsFunc(nodes, func(node cluster.Node) bool { return node.Name == "gateway-0" && node.DownSince != 0 })
			})
			if hasSeenStop {
				require.NoError(t, isolated.server.view.syncView())
				isolated.blockTraffic("control-0")
				f.control.Connect(t, "detect-9", cluster.RoleDetect, controlclient.Options{}) // It increases the revision.
			}
			require.Equal(t, expected, isolated.get("/cameras").status)
		})
	}
}

func TestSoleGatewayThatIsCutOffOmitsNoNewLoss(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.putCamera("a", "")
	_, recorder := f.control.Connect(t, "record-3", cluster.RoleRecord, controlclient.Options{})
	require.NoError(t, f.control.Admin.Decommission(t.Context(), "admin")) // It is a gateway too.
	waitUntil(t, "gateway-0 is the only gateway", func() bool {
		node, _ := f.server.control.GetNode("admin")
		return node.State == cluster.NodeRemoved
	})
	camera, _ := f.server.control.GetCamera("a")
	f.blockTraffic("control-0")
	defer f.blockTraffic()
	f.control.Connect(t, "detect-9", cluster.RoleDetect, controlclient.Options{}) // It increases the revision.
	f.waitForStatus("/losses", http.StatusOK)

	interval := clock.Interval{Start: camera.AdmittedAt, End: camera.AdmittedAt + 1}
	camera.Losses = []cluster.Loss{{Interval: interval, Cause: cluster.CauseDataLost}}
	snapshot := recorder.GetControlSnapshot() // A record from a lost revision returns its losses to the state.
	snapshot.Revision, snapshot.Cameras = snapshot.Revision+1e9, []*cluster.Camera{&camera}
	require.NoError(t, recorder.MergeControlSnapshot(t.Context(), snapshot))
	require.Equal(t, http.StatusServiceUnavailable, f.get("/losses").status)
}

func TestCutOffGatewayServesNoOutdatedCameraBeforeItDetectsTheCut(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.putCamera("a", "")
	isolated := f.startGateway(t, "gateway-1")
	defer isolated.blockTraffic()
	status := http.StatusServiceUnavailable
	// On a busy host an attempt can outlast the detection, so only a 503 in each counts.
	for attempt := 0; attempt < 5 && status == http.StatusServiceUnavailable; attempt++ {
		isolated.blockTraffic()
		waitUntil(t, "the gateway reaches the leader", func() bool { return isolated.server.view.syncView() == nil })
		isolated.blockTraffic("control-0")
		f.putCamera("a", "site-"+strconv.Itoa(attempt))
		status = isolated.get("/cameras/a").status
	}
	knownbug.ExpectFailure(t, "cut-off-gateway-lists", func(t knownbug.T) {
		require.Equal(t, http.StatusServiceUnavailable, status)
	})
}

// cutOffRoom adds a gateway and as many record nodes as the fixture has, and separates them from the others.
func (f *fixture) cutOffRoom(t *testing.T) *testGateway {
	others := []string{"control-0", "gateway-0", "record-0", "record-1", "record-2"}
	var partitions []*rpc.Partition
	for _, name := range []string{"record-3", "record-4", "record-5"} {
		env, control := f.control.Connect(t, name, cluster.RoleRecord, controlclient.Options{})
		viewcheck.Serve(env.Server, control, nil)
		partitions = append(partitions, env.Partition)
	}
	isolated := f.startGateway(t, "gateway-1")
	for _, partition := range append([]*rpc.Partition{isolated.partition}, partitions...) {
		partition.SetRules(rpc.PartitionRules{BlockFrom: others, BlockTo: others})
		t.Cleanup(func() { partition.SetRules(rpc.PartitionRules{}) })
	}
	return isolated
}

func TestGatewayListsCamerasAfterTheLossOfTheControlNodesRoom(t *testing.T) {
	t.Parallel()
	newFixture(t).cutOffRoom(t).waitForStatus("/cameras", http.StatusOK)
}

// The gateway receives what it does in the previous test.
func TestGatewayThatIsCutOffWithHalfOfTheRecordNodesListsNoOutdatedCameras(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	isolated := f.cutOffRoom(t)
	f.putCamera("new", "")
	waitUntil(t, "the gateway has lost the leader", func() bool { return !isolated.server.control.IsConnected() })
	status := isolated.get("/cameras").status
	knownbug.ExpectFailure(t, "cut-off-gateway-lists", func(t knownbug.T) {
		require.Equal(t, http.StatusServiceUnavailable, status)
	})
}
