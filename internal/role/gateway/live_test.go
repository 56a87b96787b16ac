package gateway

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
)

func TestViewOfARemovedSubstreamEnds(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.putCamera("a", "")
	openViewer := func(streamName string) *liveViewer {
		httpRequest := httptest.NewRequest(http.MethodGet, "/", nil)
		httpRequest.Header.Set("Authorization", "Bearer "+getAdminToken())
		call, err := f.server.live.authorizeLiveView(httpRequest, "a")
		require.NoError(t, err)
		viewer, err := f.server.live.openLiveViewer(call, streamName, nil)
		require.NoError(t, err)
		t.Cleanup(viewer.closeViewer)
		return viewer
	}
	checkNow := func(viewer *liveViewer) error {
		viewer.checkedAt = time.Time{}
		return viewer.checkAccess()
	}
	mainViewer, subViewer := openViewer("main"), openViewer(substreamName)
	require.NoError(t, checkNow(subViewer))
	_, err := f.client.PutCamera(t.Context(), "a", api.CameraSpec{MainURL: cameraURL})
	require.NoError(t, err)
	require.ErrorContains(t, checkNow(subViewer), "no longer has a sub_url")
	require.NoError(t, checkNow(mainViewer))
	require.NoError(t, checkNow(openViewer(substreamName)))
}
