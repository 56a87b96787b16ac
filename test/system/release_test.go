package system

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/testutil/clitest"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

// releaseCommits are the builds whose stored data every later one must open.
var releaseCommits = []string{"62b128f"}

func buildRelease(t *testing.T, commit string) string {
	if exec.Command("git", "cat-file", "-e", commit).Run() != nil {
		mediatest.SkipUnlessCI(t, "the git history")
	}
	directory := t.TempDir()
	script := `git -C ../.. archive "$0" | tar -x -C "$1" && go build -C "$1" -trimpath -o faircam ./cmd/faircam`
	output, err := exec.Command("sh", "-c", script, commit, directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return filepath.Join(directory, "faircam")
}

// requireSuperset fails unless actual has every value of expected. A later build may add fields.
func requireSuperset(t *testing.T, expected, actual any, path string) {
	switch typed := expected.(type) {
	case map[string]any:
		for key, value := range typed {
			requireSuperset(t, value, actual.(map[string]any)[key], path+"."+key)
		}
	case []any:
		require.Len(t, actual, len(typed), path)
		for index, value := range typed {
			requireSuperset(t, value, actual.([]any)[index], fmt.Sprintf("%s[%d]", path, index))
		}
	default:
		require.Equal(t, expected, actual, path)
	}
}

// readStoredData returns the replies that must not change, by path.
func readStoredData(t *testing.T, description clitest.Description, end time.Time) map[string]any {
	camera, interval := "/cameras/"+clitest.FirstCamera,
		"?start=2020-01-01T00:00:00Z&end="+end.UTC().Format(time.RFC3339Nano)
	replies := map[string]any{}
	for _, path := range []string{
		camera + "/segments" + interval, camera + "/gaps" + interval, "/alerts" + interval, "/audit" + interval, "/holds",
		"/users", "/tokens", "/cameras/spare",
	} {
		var reply map[string]any
		require.NoError(t, json.Unmarshal(readBody(t, description.APIURL+api.BasePath+path, description.AdminToken), &reply))
		items, isList := reply["items"].([]any)
		require.True(t, !isList || len(items) > 0, path)
		for _, item := range items {
			delete(item.(map[string]any), "stale")
			if id, found := item.(map[string]any)["id"]; found && path == camera+"/segments"+interval {
				replies[fmt.Sprint(id)] = string(readBody(t, fmt.Sprint(description.APIURL, api.BasePath, camera, "/segments/", id),
					description.AdminToken))
			}
		}
		replies[path] = reply
		if !isList {
			replies[path] = []any{
				reply["main_url"], reply["site"], reply["name"], reply["priority"], reply["zones"], reply["admitted_at"],
			}
		}
	}
	return replies
}

func TestDataOfEachReleaseOpensWhole(t *testing.T) {
	t.Parallel()
	for _, commit := range releaseCommits {
		current := clitest.NewShell(t)
		released := current
		released.Executable = buildRelease(t, commit)
		admin, description, stop := released.StartUp()
		admin.RequireRecordingAndAlerts()
		admin.Run("alert", "acknowledge", clitest.RunJSON[[]api.Alert](admin, "alerts")[0].ID, "--note", "guard sent")
		admin.Run("user", "add", "ayu", "--role", "operator", "--password", "correct horse battery")
		token := clitest.RunJSON[api.Token](admin, "token", "create", "wall", "--role", "viewer")
		admin.Run("hold", clitest.FirstCamera, "--start", "1m", "--duration", "1h", "--reason", "case 7")
		admin.Run("camera", "add", "spare", "--main-url", "rtsp://127.0.0.1:1/main", "--site", "Harbor", "--priority", "high")
		end := time.Now()
		admin.WaitForVideo(time.Second)
		expected := readStoredData(t, description, end)
		stop()

		admin, description, stop = current.StartUp()
		defer stop()
		admin.RequireRecordingAndAlerts()
		requireSuperset(t, expected, readStoredData(t, description, end), commit)
		admin.WithGateway(description.APIURL, token.Token).Run("status")
	}
}
