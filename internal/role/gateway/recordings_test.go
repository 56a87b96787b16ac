package gateway

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
)

// recordHistory gives camera "a" 2 s of video at 1 s, at 5 h and, in a second epoch, at 5 h 5 s.
func (f *fixture) recordHistory() (admission clock.Time) {
	admission = f.putCamera("a", "")
	f.advanceClock(6 * time.Hour)
	f.recordFrames("a", slices.Concat(
		newOpaqueFrames(admission.Add(time.Second), 2*time.Second, 100),
		newOpaqueFrames(admission.Add(5*time.Hour), 2*time.Second, 100)), 25)
	f.recordFrames("a", newOpaqueFrames(admission.Add(5*time.Hour+5*time.Second), 2*time.Second, 100), 25)
	f.storeGap("a", admission.Add(3*time.Second), cluster.CauseCameraUnreachable)
	return admission
}

// describeGaps lists the gaps of camera "a" one to a page, with times relative to origin.
func (f *fixture) describeGaps(origin clock.Time, query url.Values) []string {
	query.Set("limit", "1")
	gaps, err := apiclient.ListAll[api.Gap](f.t.Context(), f.client, "/cameras/a/gaps", query)
	require.NoError(f.t, err)
	return convertSlice(gaps, func(gap api.Gap) string {
		if gap.End == nil {
			return fmt.Sprint(gap.Start.Sub(origin.Std()), " open ", gap.Cause)
		}
		return fmt.Sprint(gap.Start.Sub(origin.Std()), " ", gap.End.Sub(origin.Std()), " ", gap.Cause)
	})
}

func TestReadsSurviveTheLossOfControlAndOneRecordNode(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	admission := f.recordHistory()
	f.storeAlert("a", admission.Add(time.Second))
	f.client = f.newClient(f.createToken("viewer").Token)
	for _, injectFault := range []func(){func() {}, f.control.Nodes[0].Stop, f.stopRecord["record-0"]} {
		injectFault()
		segments, err := apiclient.ListAll[api.Segment](t.Context(), f.client, "/cameras/a/segments",
			url.Values{"limit": {"4"}})
		require.NoError(t, err)
		require.Len(t, segments, 6)
		for index, listed := range segments {
			require.True(t, index == 0 || !listed.Start.Before(segments[index-1].End))
			body, err := f.client.ReadSegment(t.Context(), "a", listed.ID, nil)
			require.NoError(t, err)
			require.Equal(t, []any{listed.Size, listed.CRC32C}, []any{int64(len(body)), segment.ComputeChecksum(body)})
		}
		require.Equal(t, []string{
			"0s 1s starting", "3s 5h0m0s camera_unreachable", "5h0m2s 5h0m5s capture_failover", "5h0m7s open capture_failover",
		},
			f.describeGaps(admission, url.Values{}))
		timeline, err := f.client.GetTimeline(t.Context(), "a", time.Time{}, time.Time{})
		require.NoError(t, err)
		require.Equal(t, []int{3, 4, 1}, []int{len(timeline.Recorded), len(timeline.Gaps), len(timeline.Alerts)})
		var camera api.Camera
		waitUntil(t, "the record nodes answer within logEndTimeout", func() bool {
			startedAt := time.Now()
			camera, err = f.client.GetCamera(t.Context(), "a")
			require.NoError(t, err)
			return camera.AcknowledgedUntil != nil || time.Since(startedAt) < logEndTimeout
		})
		require.Equal(t, &segments[5].End, camera.AcknowledgedUntil)
		require.Equal(t, http.StatusOK, f.get("/cameras/a/video.mp4").status)
	}
}

func TestGapIsReportedWholeFromAnyWindow(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	admission := f.recordHistory()
	describeWindow := func(start, end time.Duration) []string {
		return f.describeGaps(admission, apiclient.BuildRangeQuery(admission.Add(start).Std(), admission.Add(end).Std()))
	}
	require.Equal(t, []string{"3s 5h0m0s camera_unreachable"}, describeWindow(2*time.Hour, 2*time.Hour+1))
	require.Equal(t, []string{"5h0m7s open capture_failover"}, describeWindow(330*time.Minute, 331*time.Minute))
	require.Empty(t, describeWindow(time.Second, 3*time.Second))
	require.Empty(t, describeWindow(-time.Hour, 0))

	f.reportStatus(cluster.CameraStatus{Camera: "a", State: cluster.CameraSpooling, ReceivedUntil: f.getTime()})
	waitUntil(t, "spooled video is not a gap", func() bool {
		return len(describeWindow(330*time.Minute, 331*time.Minute)) == 0
	})
}

func TestUnreachableVideoFailsInsteadOfBeingLeftOut(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "")
	f.advanceClock(time.Minute)
	f.recordFrames("a", newOpaqueFrames(start, 2*time.Second, 100), 25)
	for _, stop := range f.stopRecord {
		stop()
	}
	for _, path := range []string{
		"/cameras/a/segments", "/cameras/a/segments/1-1", "/cameras/a/video.mp4", "/cameras/a/video.m3u8", "/alerts",
	} {
		response := f.get(path)
		require.Equal(t, http.StatusServiceUnavailable, response.status, path)
		require.NotEmpty(t, response.header.Get("Retry-After"))
	}
	require.Equal(t, []string{"0s 2s unavailable"},
		f.describeGaps(start, apiclient.BuildRangeQuery(start.Std(), start.Add(time.Second).Std())))
}

func TestRemovedCameraKeepsItsVideoAndHolds(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	admission := f.recordHistory()
	require.NoError(t, f.client.RemoveCamera(t.Context(), "a"))
	require.JSONEq(t, `{"items":[]}`, f.get("/cameras").body)
	require.Contains(t, f.get("/cameras?include_removed=true").body, `"state":"removed"`)
	require.Equal(t, http.StatusOK, f.get("/cameras/a/video.mp4").status)

	require.Equal(t, http.StatusOK, f.send(getAdminToken(), http.MethodHead, "/cameras/a/video.mp4", "").status)
	hold, err := f.client.CreateHold(t.Context(), "a", api.HoldRequest{
		Start: admission.Std(), End: admission.Add(time.Minute).Std(), Reason: "case 7",
	})
	require.NoError(t, err)
	holds, err := f.client.ListHolds(t.Context(), "")
	require.NoError(t, err)
	require.Equal(t, []api.Hold{hold}, holds)
	require.NoError(t, f.client.ReleaseHold(t.Context(), "a", hold.ID))
	require.Equal(t, http.StatusNotFound, apiclient.GetStatusCode(f.client.ReleaseHold(t.Context(), "a", hold.ID)))
}
