package gateway

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/evidence"
	"github.com/faircam/faircam/internal/base/clock"
)

func (f *fixture) verifyCase(archive string) evidence.Case {
	path := filepath.Join(f.t.TempDir(), "case.zip")
	require.NoError(f.t, os.WriteFile(path, []byte(archive), 0o600))
	key, err := evidence.ParsePublicKey([]byte(f.get("/evidence-key.pem").body))
	require.NoError(f.t, err)
	verified, err := evidence.VerifyCase(path, key)
	require.NoError(f.t, err)
	return verified
}

func TestCaseStatesItsIntervalForACameraThatWasAddedLater(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "")
	f.recordFrames("a", newOpaqueFrames(start, time.Second, 100), 25)
	requested := clock.Interval{Start: start, End: f.putCamera("b", "") - 1}
	f.advanceClock(time.Minute)
	verified := f.verifyCase(f.get(fmt.Sprintf("/case.zip?camera=a,b&start=%s&end=%s", start, requested.End)).body)
	expected := convertInterval(requested)
	require.Equal(t, []api.Interval{expected, expected}, []api.Interval{verified.Interval, verified.Cameras[1].Interval})
	require.Equal(t, []evidence.Gap{{Interval: expected, Cause: evidence.CauseNotAdmitted}}, verified.Cameras[1].Gaps)
}

func TestCaseResumesAtAnyOffset(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for _, camera := range []string{"a", "b"} {
		f.recordFrames(camera, newOpaqueFrames(f.putCamera(camera, ""), 2*time.Second, 100), 25)
	}
	path := "/case.zip?camera=a,b&end=" + f.getTime().Add(time.Second).String()
	f.advanceClock(time.Minute)
	whole := f.get(path).body
	f.advanceClock(time.Minute)
	for _, offset := range []int{1, len(whole) / 2, len(whole) - 600, len(whole)} {
		rest := f.get(path + "&offset=" + strconv.Itoa(offset))
		omittedSize, err := strconv.Atoi(rest.header.Get(api.OffsetHeader))
		require.NoError(t, err)
		require.GreaterOrEqual(t, omittedSize, min(offset, len(whole)/2))
		f.verifyCase(whole[:omittedSize] + rest.body)
	}
}

func TestCaseHoldNamesEveryOmittedCameraAndCanBeRepeated(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "")
	f.recordFrames("a", newOpaqueFrames(start, time.Second, 100), 25)
	end := min(f.putCamera("b", ""), f.putCamera("c", "")) - 1
	for range 2 {
		response := f.send(getAdminToken(), http.MethodPost, "/case-holds",
			fmt.Sprintf(`{"cameras":["a","b","c"],"start":%q,"end":%q}`, start, end))
		require.Equal(t, http.StatusUnprocessableEntity, response.status)
		require.Contains(t, response.body, `1 of 3 cameras are held, but not [\"b\" \"c\"]`)
	}
	holds, err := f.client.ListHolds(t.Context(), "")
	require.NoError(t, err)
	require.Len(t, holds, 1)
}

func TestGapThatAnImportMayFillCanBeHeld(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "")
	f.recordFrames("a", newOpaqueFrames(start.Add(2*time.Second), time.Second, 100), 25)
	_, err := f.client.CreateHold(t.Context(), "a", api.HoldRequest{Start: start.Std(), End: start.Add(time.Second).Std()})
	require.NoError(t, err)
}

func TestCaseThatStartsInTheFutureIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.putCamera("a", "")
	response := f.send(getAdminToken(), http.MethodGet, "/case.zip?camera=a&start="+f.getTime().Add(time.Hour).String(), "")
	require.Equal(t, http.StatusUnprocessableEntity, response.status)
	require.Contains(t, response.body, "query.start")
}
