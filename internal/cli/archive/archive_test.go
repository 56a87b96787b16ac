package archive

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/api/evidence"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

var testStart = time.Date(2027, 1, 8, 9, 0, 0, 0, time.UTC)

func makeTestPiece(start, end time.Duration) piece {
	return makePiece("north", "north.gate", testStart.Add(start), testStart.Add(end))
}

func openTestDirectory(t *testing.T, names ...string) directory {
	files, err := openDirectory(t.TempDir())
	require.NoError(t, err)
	t.Cleanup(files.close)
	require.NoError(t, os.Mkdir(filepath.Join(files.root, "north.gate"), 0o700))
	for _, name := range names {
		require.NoError(t, os.WriteFile(filepath.Join(files.root, "north.gate", name), nil, 0o600))
	}
	return files
}

func TestPlanHasWhatHasEndedAndNoCompleteFileHas(t *testing.T) {
	t.Parallel()
	files := openTestDirectory(t, "20270108T090500Z_20270108T090800Z.zip", "20270108T091000Z_20270108T092000Z_incomplete-5.zip")
	outside := makeTestPiece(0, time.Minute)
	outside.camera = "../north.gate"
	planned, err := planPieces(files, []piece{
		makeTestPiece(3*time.Minute+time.Millisecond, time.Hour), makeTestPiece(2*time.Minute, 4*time.Minute), outside,
	}, clock.FromStd(testStart.Add(25*time.Minute)))
	require.NoError(t, err)
	require.Equal(t, map[string][]piece{"north": {
		makeTestPiece(10*time.Minute, 20*time.Minute), makeTestPiece(8*time.Minute, 10*time.Minute),
		makeTestPiece(2*time.Minute, 5*time.Minute),
	}}, planned)
}

func TestTruncatedFileIsCopiedAgain(t *testing.T) {
	t.Parallel()
	files := openTestDirectory(t, "20270108T090000Z_20270108T090100Z.zip")
	var intact bytes.Buffer
	require.NoError(t, zip.NewWriter(&intact).Close())
	require.NoError(t, os.WriteFile(filepath.Join(files.root, "north.gate", "20270108T090100Z_20270108T090200Z.zip"), intact.Bytes(), 0o600))
	needed := []piece{makeTestPiece(0, 2*time.Minute)}

	require.NoError(t, files.setAsideDamagedFiles(needed))

	planned, err := planPieces(files, needed, clock.FromStd(testStart.Add(time.Hour)))
	require.NoError(t, err)
	require.Equal(t, map[string][]piece{"north": {makeTestPiece(0, time.Minute)}}, planned)
}

func TestFileStandsOnlyForWhatItsManifestCompletes(t *testing.T) {
	t.Parallel()
	requested := makeTestPiece(0, time.Minute)
	whole := api.Interval{Start: requested.Start.Std(), End: requested.End.Std()}
	first, rest := api.Interval{Start: whole.Start, End: testStart.Add(20 * time.Second)}, whole
	rest.Start = first.End
	for cause, expected := range map[string]string{
		string(cluster.CauseCameraUnreachable): "20270108T090000Z_20270108T090100Z.zip",
		evidence.CauseCodecChanged:             "20270108T090000Z_20270108T090020Z.zip",
		evidence.CauseNotYetAcknowledged:       "20270108T090000Z_20270108T090100Z_incomplete-20.zip",
	} {
		manifest := evidence.Manifest{
			Camera: requested.camera, Interval: whole, Recorded: []api.Interval{first}, Gaps: []evidence.Gap{{Interval: rest, Cause: cause}},
		}
		_, name, err := describeExport(requested, manifest)
		require.NoError(t, err)
		require.Equal(t, expected, name)
	}
	_, _, err := describeExport(requested, evidence.Manifest{Camera: "south.gate", Interval: whole})
	require.ErrorContains(t, err, "south.gate")
}

func TestFileIsDeletedOnlyOnACompleteAnswerThatNoHoldHasIt(t *testing.T) {
	t.Parallel()
	hold := api.Hold{HoldRequest: api.HoldRequest{Start: testStart, End: testStart.Add(time.Second)}}
	for name, test := range map[string]struct {
		cameraStatus, holdStatus int
		admittedAt               time.Time
		holds                    []api.Hold
		isDeleted                bool
	}{
		"no hold":          {cameraStatus: 200, holdStatus: 200, isDeleted: true},
		"held":             {cameraStatus: 200, holdStatus: 200, holds: []api.Hold{hold}},
		"unreachable":      {cameraStatus: 200, holdStatus: 503},
		"unknown":          {cameraStatus: 404, holdStatus: 200},
		"a later namesake": {cameraStatus: 200, holdStatus: 200, admittedAt: testStart.Add(time.Hour)},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			status, body := test.cameraStatus, any(api.Camera{AdmittedAt: test.admittedAt})
			if strings.HasSuffix(request.URL.Path, "/holds") {
				status, body = test.holdStatus, api.Page[api.Hold]{Items: test.holds}
			}
			writer.WriteHeader(status)
			_ = json.NewEncoder(writer).Encode(body)
		}))
		defer server.Close()
		client, err := apiclient.New(apiclient.Options{URLs: []string{server.URL}})
		require.NoError(t, err)
		files := openTestDirectory(t, "20270108T090000Z_20270108T090100Z.zip", "20270109T090000Z_20270109T090100Z.zip")
		require.NoError(t, newArchiver(&Command{}, client, files).deleteOldFiles(t.Context(), clock.FromStd(testStart.Add(time.Hour))))
		remaining, err := files.listFiles("north.gate")
		require.NoError(t, err)
		require.Equal(t, test.isDeleted, len(remaining) == 1, name)
		require.NotEmpty(t, remaining, name)
	}
}
