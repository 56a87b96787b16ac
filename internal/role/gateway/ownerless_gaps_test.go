package gateway

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/role/gateway/gapindex"
)

// waitForGapEvents returns the stored gap events of a camera, once there are count of them.
func (g *testGateway) waitForGapEvents(cameraID string, count int) (events []cluster.Event) {
	waitUntil(g.t, "the gap events are stored", func() bool {
		events, _ = g.server.eventReader.listAllEvents(g.t.Context(), eventlog.ListOptions{
			Type: cluster.EventGap, Cameras: []string{cameraID}, Interval: clock.Interval{End: clock.MaxTime},
		})
		return len(events) >= count
	})
	require.Len(g.t, events, count)
	return events
}

func TestGapOfACameraWhoseOwnerIsDownIsAnnounced(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.putCamera("a", "")
	announcer := newOwnerlessGapAnnouncer(f.server.recordings, f.server.publisher)
	announcer.handleChange(api.Health{Cameras: []string{"a"}})
	require.Empty(t, announcer.announcedStarts, "a running owner announces its own gaps")
	f.captureView.Close()
	var owner cluster.Node
	waitUntil(t, "the owner is down", func() bool {
		owner, _ = f.server.control.GetNode("capture-0")
		return owner.DownSince != 0
	})
	announcer.handleChange(api.Health{Cameras: []string{"a"}})
	events := f.waitForGapEvents("a", 1)
	require.Equal(t, owner.DownSince, events[0].Time)
	require.Zero(t, events[0].Gap.End)
	require.Empty(t, gapindex.ConvertEvents(events))
}

// The log continues past the owner's DownSince, as that of an owner that was only cut off.
func TestAnnouncedGapIsWithdrawnWhenTheCameraIsHealthyAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.recordFrames("a", newOpaqueFrames(f.putCamera("a", ""), 2*time.Minute, 10), 250)
	f.captureView.Close()
	var owner cluster.Node
	waitUntil(t, "the owner is down", func() bool {
		owner, _ = f.server.control.GetNode("capture-0")
		return owner.DownSince != 0
	})
	announcer := newOwnerlessGapAnnouncer(f.server.recordings, f.server.publisher)
	announcer.handleChange(api.Health{Cameras: []string{"a"}})
	require.Equal(t, []clock.Time{owner.DownSince}, announcer.announcedStarts["a"])
	announcer.handleChange(api.Health{Cameras: []string{"a"}, Healthy: true})
	waitUntil(t, "this announcer has ended its announcement", func() bool {
		announcer.checkCameras(t.Context())
		return len(announcer.announcedStarts["a"]) == 0
	})
	events := f.waitForGapEvents("a", 2)
	require.Equal(t, []clock.Time{owner.DownSince, owner.DownSince}, []clock.Time{events[0].Time, events[1].Time})
	require.ElementsMatch(t, []clock.Time{0, owner.DownSince}, []clock.Time{events[0].Gap.End, events[1].Gap.End})
	require.Empty(t, gapindex.ConvertEvents(events))
}

// The announcements are those of a gateway that has stopped since.
func TestAnnouncedGapIsEndedByAnyGateway(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	expectedEnds := map[string]clock.Time{}
	for _, id := range []string{"cut-off", "crashed", "ended", "down"} {
		admittedAt := f.putCamera(id, "")
		frames := newOpaqueFrames(admittedAt.Add(-3*time.Second), 3*time.Second, 100)
		start := frames[25].Time
		require.NoError(t, f.publisher.Store(t.Context(), newOwnerlessGapEvent(id, start, 0)))
		f.recordFrames(id, frames[:25], 25)
		switch id {
		case "cut-off":
			f.recordFrames(id, frames[25:], 25)
			expectedEnds[id] = start
		case "ended":
			require.NoError(t, f.publisher.Store(t.Context(), cluster.Event{
				Type: cluster.EventGap, Camera: id, ID: "writer", Time: start, Gap: &cluster.Gap{End: frames[50].Time},
			}))
			fallthrough
		case "crashed":
			f.recordFrames(id, frames[50:], 25)
			expectedEnds[id] = frames[50].Time
		}
	}
	f.stop()
	other := f.startGateway(t, "gateway-1")
	for id, expectedEnd := range expectedEnds {
		events := other.waitForGapEvents(id, 2)
		require.Equal(t, events[0].Time, events[1].Time, id)
		require.ElementsMatch(t, []clock.Time{0, expectedEnd}, []clock.Time{events[0].Gap.End, events[1].Gap.End}, id)
	}
	other.waitForGapEvents("down", 1)
}

func TestOnlyCamerasThatMayHaveLostTheirOwnerAreChecked(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.putCamera("unchanged", "")
	announcer := newOwnerlessGapAnnouncer(f.server.recordings, f.server.publisher)
	announcer.sweptRevisions[0] = math.MaxInt64
	announcer.startSweep()
	require.Empty(t, announcer.unswept)
	announcer.startSweep()
	require.Equal(t, []string{"unchanged"}, announcer.unswept, "it has changed since revision 0")

	announcer.unrecorded["unchanged"] = math.MaxInt64
	announcer.handleChange(api.Health{Cameras: []string{"unchanged"}, Healthy: true})
	require.Empty(t, announcer.unchecked, "the outage of a camera with a running owner costs no read")
}

func TestEndOfAnAnnouncedGapHasTheListedCause(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	frames := newOpaqueFrames(f.putCamera("a", ""), 3*time.Second, 100)
	waitUntil(t, "the frames are in the past", func() bool { return f.server.env.Clock.Now() > frames[len(frames)-1].Time })
	f.recordFrames("a", frames[:25], 25)
	f.recordFrames("a", frames[50:], 25)
	require.NoError(t, f.publisher.Store(t.Context(), cluster.Event{
		Type: cluster.EventGap, Camera: "a", ID: "standby", Time: frames[25].Time, Gap: &cluster.Gap{Cause: cluster.CauseAuthenticationFailed},
	}))
	camera, _ := f.server.control.GetCamera("a")
	announcer := newOwnerlessGapAnnouncer(f.server.recordings, f.server.publisher)
	waitUntil(t, "the end has the observed cause", func() bool {
		return announcer.buildEndEvent(t.Context(), &camera, frames[30].Time, frames[50].Time).Gap.Cause == cluster.CauseAuthenticationFailed
	})
}

func TestOnlyTheFirstRunningGatewaysAnnounceGaps(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	last := f.testGateway
	for index := range announcerCount - 1 { // The fixture has two gateway nodes: admin and gateway-0.
		last = f.startGateway(t, fmt.Sprint("gateway-", index+1))
	}
	announcer := newOwnerlessGapAnnouncer(last.server.recordings, last.server.publisher)
	require.False(t, announcer.isResponsible())
	f.server.control.Close()
	waitUntil(t, "the last gateway replaces the first", announcer.isResponsible)
}
