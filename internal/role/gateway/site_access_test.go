package gateway

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/livefeed"
)

func TestAccessFollowsTheSiteAtTheTimeOfRecording(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	east, west := f.createToken("admin", "east"), f.createToken("admin", "west")
	eastClient, westClient := f.newClient(east.Token), f.newClient(west.Token)
	admittedAt := f.putCamera("a", "east")
	eastAlert := f.storeAlert("a", admittedAt)
	_, err := eastClient.AcknowledgeAlert(t.Context(), eastAlert, "secret note")
	require.NoError(t, err)
	// The first release stored no origin.
	unlabeled := newAlert("a", admittedAt+1)
	unlabeled.Snapshot = nil
	require.NoError(t, f.server.events.Write(t.Context(), []eventlog.Record{{Event: unlabeled}}))
	time.Sleep(3 * frameInterval)
	_, err = f.client.PutCamera(t.Context(), "a",
		api.CameraSpec{MainURL: cameraURL, SubURL: cameraURL, Site: "west", Name: "New", Priority: "high"})
	require.NoError(t, err)
	camera, _ := f.server.control.GetCamera("a")
	movedAt := camera.SiteHistory[0].Until
	westAlert := newAlert("a", movedAt)
	westAlert.Origin = camera.GetOriginAt(movedAt)
	require.NoError(t, f.publisher.Store(t.Context(), westAlert))

	// The move is inside the first GOP.
	frames := newOpaqueFrames(movedAt.Add(-2*frameInterval), 3*time.Second, 100)
	eastPicture := bytes.Repeat([]byte{0x41, 0x77}, 50)
	frames[0].Data = media.AppendNALUnit(nil, eastPicture)
	f.recordFrames("a", frames, 25)
	f.advanceClock(4 * time.Second)

	require.Equal(t, []string{eastAlert, unlabeled.ID}, listAlertIDs(t, eastClient, "camera=a"))
	require.Equal(t, []string{eastAlert, unlabeled.ID}, listAlertIDs(t, f.client, "site=east"))
	require.Equal(t, []string{westAlert.ID}, listAlertIDs(t, westClient, ""))
	require.Empty(t, listAlertIDs(t, westClient, "site=east"))
	kept := listPages[api.Alert](t, eastClient, "/alerts", "priority=normal")[0]
	require.Equal(t, []string{"east", "normal"}, []string{kept.Site, kept.Priority})
	require.NotEqual(t, "New", kept.CameraName)

	send := func(token api.Token, path string) testResponse { return f.send(token.Token, http.MethodGet, path, "") }
	oldRange := fmt.Sprintf("?start=%s&end=%s", admittedAt, movedAt)
	newRange := fmt.Sprintf("?start=%s&end=%s", movedAt, f.getTime())
	for _, path := range []string{"video.mp4", "video.m3u8", "evidence.zip", "segments", "gaps", "timeline"} {
		path = "/cameras/a/" + path
		require.Equal(t, []int{200, 403, 403, 200}, []int{
			send(east, path+oldRange).status, send(west, path+oldRange).status,
			send(east, path+newRange).status, send(west, path+newRange).status,
		}, path)
	}
	for _, path := range []string{"", "/snapshot.jpg"} {
		require.Equal(t, http.StatusOK, send(east, "/alerts/"+eastAlert+path).status)
		require.Equal(t, http.StatusForbidden, send(west, "/alerts/"+eastAlert+path).status)
	}
	for _, path := range []string{"/cameras/a", "/cameras/a/live.m3u8", "/alerts/" + westAlert.ID} {
		require.Equal(t, http.StatusForbidden, send(east, path).status, path)
	}
	require.Contains(t, send(east, "/cameras/a/video.mp4").body, string(eastPicture))
	require.Contains(t, f.get("/cameras/a/segments.tar").body, string(eastPicture))
	for _, path := range []string{"/cameras/a/video.mp4", "/cameras/a/evidence.zip", "/cameras/a/timeline", "/audit",
		"/cameras/a/segments.tar"} {
		response := send(west, path)
		require.Equal(t, http.StatusOK, response.status, path)
		require.NotContains(t, response.body, string(eastPicture), path)
		require.NotContains(t, response.body, "secret note", path)
	}
	require.Contains(t, send(east, "/audit").body, "secret note")
	require.Equal(t, http.StatusForbidden, send(west, "/case.zip"+oldRange+"&camera=a").status)
	require.Equal(t, http.StatusOK, send(east, "/case.zip"+oldRange+"&camera=a").status)

	holdRequest := fmt.Sprintf(`{"start":%q,"end":%q,"reason":"secret case"}`, admittedAt, movedAt)
	require.Equal(t, http.StatusForbidden, f.send(west.Token, http.MethodPost, "/cameras/a/holds", holdRequest).status)
	var hold api.Hold
	require.NoError(t, json.Unmarshal([]byte(f.send(east.Token, http.MethodPost, "/cameras/a/holds", holdRequest).body),
		&hold))
	require.Contains(t, send(east, "/holds").body, "secret case")
	require.NotContains(t, send(west, "/holds").body+send(west, "/audit").body, "secret case")
	require.Equal(t, http.StatusNotFound, f.send(west.Token, http.MethodDelete, "/cameras/a/holds/"+hold.ID, "").status)

	var segments api.Page[api.Segment]
	require.NoError(t, json.Unmarshal([]byte(f.get("/cameras/a/segments").body), &segments))
	require.Equal(t, http.StatusForbidden, send(west, "/cameras/a/segments/"+segments.Items[0].ID).status)
	require.Equal(t, http.StatusOK, send(west, "/cameras/a/segments/"+segments.Items[1].ID).status)
	require.Contains(t, send(west, "/cameras/a/segments.tar").body, segments.Items[1].ID)
	eastName, westName := "a/"+segments.Items[0].ID, "a/"+segments.Items[1].ID
	require.Equal(t, map[string]any{eastName: http.StatusForbidden, westName: segments.Items[1].CRC32C},
		readBatch(t, westClient, eastName, westName))
}

func TestReusedCameraIDGivesNoAccessToTheEarlierCamerasEvents(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	longAgo := f.getTime().Add(-24 * time.Hour)
	labeled, unlabeled := newAlert("platform-1", longAgo), newAlert("platform-1", longAgo+1)
	labeled.Origin = &cluster.EventOrigin{Site: "east"}
	require.NoError(t, f.server.events.Write(t.Context(), []eventlog.Record{{Event: labeled}, {Event: unlabeled}}))
	f.putCamera("platform-1", "west")
	east, west := f.createToken("admin", "east"), f.createToken("admin", "west")
	require.Equal(t, []string{labeled.ID}, listAlertIDs(t, f.newClient(east.Token), ""))
	require.Empty(t, listAlertIDs(t, f.newClient(west.Token), "camera=platform-1"))
	require.Len(t, listAlertIDs(t, f.client, "start="+clock.Time(1).String()), 2)
	timeline := f.send(west.Token, http.MethodGet, "/cameras/platform-1/timeline", "")
	require.Equal(t, http.StatusOK, timeline.status)
	for _, id := range []string{labeled.ID, unlabeled.ID} {
		require.NotContains(t, timeline.body, id)
		require.Equal(t, http.StatusForbidden, f.send(west.Token, http.MethodGet, "/alerts/"+id, "").status)
	}
}

// moveCamera admits camera a in site east, moves it to west, and returns the times of both.
func (f *fixture) moveCamera() (admittedAt, movedAt clock.Time) {
	admittedAt = f.putCamera("a", "east")
	time.Sleep(3 * frameInterval)
	f.putCamera("a", "west")
	camera, _ := f.server.control.GetCamera("a")
	return admittedAt, camera.SiteHistory[0].Until
}

func TestHoldAndFrameAcrossAMoveNeedBothSites(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	admittedAt, movedAt := f.moveCamera()
	f.recordFrames("a", newOpaqueFrames(movedAt.Add(-2*frameInterval), 2*time.Second, 100), 25)
	f.advanceClock(time.Minute)
	hold, err := f.client.CreateHold(t.Context(), "a", api.HoldRequest{Start: admittedAt.Std(), End: f.getTime().Std()})
	require.NoError(t, err)
	framePath := "/alerts/" + f.storeAlert("a", movedAt.Add(frameInterval)) + "/frame.mp4"
	for _, sites := range [][]string{{"east"}, {"west"}, {"east", "west"}} {
		token, expected := f.createToken("admin", sites...).Token, []int{403, 403}
		if len(sites) == 2 {
			expected = []int{200, 204}
		}
		require.Contains(t, f.send(token, http.MethodGet, "/holds", "").body, hold.ID)
		require.Equal(t, expected, []int{
			f.send(token, http.MethodGet, framePath, "").status,
			f.send(token, http.MethodDelete, "/cameras/a/holds/"+hold.ID, "").status,
		}, sites)
	}
}

func TestExportEndsWhenAnyOfItsSitesIsRemoved(t *testing.T) {
	t.Parallel()
	f := newFixture(t, func(config *Config) { config.VideoStreamMbps = 0.5 })
	admittedAt, _ := f.moveCamera()
	f.recordFrames("a", newOpaqueFrames(admittedAt, 10*time.Second, videoStreamBurst/200), 25)
	f.advanceClock(time.Minute)
	putUser := func(sites ...string) {
		_, err := f.client.PutUser(t.Context(), "ana", api.UserSpec{Role: "viewer", Sites: sites})
		require.NoError(t, err)
	}
	for _, path := range []string{"/case.zip?camera=a", "/cameras/a/video.mp4"} {
		putUser("east", "west")
		token, err := f.client.CreateToken(t.Context(), api.TokenRequest{Name: "export", User: "ana"})
		require.NoError(t, err)
		response, err := f.newClient(token.Token).Open(t.Context(), path, nil)
		require.NoError(t, err)
		defer response.Body.Close()
		putUser("east")
		_, err = io.Copy(io.Discard, response.Body)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF, path)
	}
}

func TestLiveViewStartsAtAKeyframeOfTheCallersSite(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	admittedAt, movedAt := f.moveCamera()
	httpRequest := httptest.NewRequest(http.MethodGet, "/", nil)
	httpRequest.Header.Set("Authorization", "Bearer "+f.createToken("viewer", "west").Token)
	call, err := f.server.live.authorizeLiveView(httpRequest, "a")
	require.NoError(t, err)
	viewer, err := f.server.live.openLiveViewer(call, "main", nil)
	require.NoError(t, err)
	defer viewer.closeViewer()
	var source livefeed.Feed
	defer source.Reset()
	viewer.Viewer = source.OpenViewer(nil)
	defer viewer.Close()
	for _, frame := range []media.Frame{{Time: admittedAt, Keyframe: true}, {Time: movedAt}, {Time: movedAt + 1, Keyframe: true}} {
		frame.Data = []byte{1}
		source.Offer(frame)
		_, found := viewer.PopFrame()
		require.Equal(t, frame.Time > movedAt, found)
	}
}

func TestNewSiteGetsNoGOPOfTheFormerSiteWithBFrames(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	admittedAt, movedAt := f.moveCamera()
	firstKeyframeTime := movedAt.Add(23 * frameInterval)
	frames := newOpaqueFrames(firstKeyframeTime.Add(-time.Second), 3*time.Second, 100)
	eastPicture := bytes.Repeat([]byte{0x41, 0x77}, 50)
	frames[0].Data = media.AppendNALUnit(nil, eastPicture)
	for index := range frames {
		frames[index].PresentationOffset = 2 * frameInterval
	}
	f.recordFrames("a", frames, 25)
	f.advanceClock(4 * time.Second)
	west := f.createToken("viewer", "west").Token
	getBody := func(path string) string {
		response := f.send(west, http.MethodGet, path, "")
		require.Equal(t, http.StatusOK, response.status, path)
		require.False(t, strings.Contains(response.body, string(eastPicture)), path)
		return response.body
	}
	for _, start := range []clock.Time{admittedAt, firstKeyframeTime.Add(frameInterval)} {
		query := fmt.Sprintf("start=%s&end=%s", start, firstKeyframeTime.Add(time.Second))
		for _, path := range []string{"/cameras/a/video.mp4?", "/cameras/a/evidence.zip?", "/case.zip?camera=a&"} {
			getBody(path + query)
		}
		require.Contains(t, getBody("/cameras/a/video.m3u8?"+query), fmt.Sprintf("origin=%d", firstKeyframeTime))
	}
	getBody("/alerts/" + f.storeAlert("a", firstKeyframeTime.Add(frameInterval)) + "/frame.mp4")
	require.Contains(t, getBody("/cameras/a/live.m3u8"), fmt.Sprintf("origin=%d", firstKeyframeTime))
}

func TestNewSiteWithoutVideoGetsNoFutureTimeInTheRefusal(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	_, movedAt := f.moveCamera()
	f.advanceClock(time.Minute)
	response := f.send(f.createToken("viewer", "west").Token, http.MethodGet, "/cameras/a/video.mp4?start="+movedAt.String(), "")
	require.Equal(t, http.StatusNotFound, response.status)
	require.NotContains(t, response.body, clock.MaxTime.String())
}
