//go:build linux

package audit

import (
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// waitForSegments returns the camera's segments once one starts after the time of the call.
func waitForSegments(t *testing.T, gateway client, cameraID string) (segments []segment) {
	now := time.Now()
	require.NoError(t, waitUntil(processTimeout, func() (err error) {
		segments, err = listItems[segment](gateway, "cameras/"+cameraID+"/segments?limit=3")
		if err == nil && (len(segments) == 0 || segments[len(segments)-1].Start.Before(now)) {
			return fmt.Errorf("%s has no segment after %s", cameraID, formatTime(now))
		}
		return err
	}))
	return segments
}

func requireReadable(t *testing.T, gateway client, segments []segment) {
	for _, listed := range segments {
		_, err := readSegment(gateway, listed)
		require.NoError(t, err, "%s %s", listed.Camera, listed.interval)
	}
}

func TestMinimalCluster(t *testing.T) {
	t.Parallel()
	c, cameras := startCluster(t, getExecutable(), layout{1, 1, 2, 1, 1}), startSimulator(t, 3, 0.25)
	gateway := c.getClients()[0]
	cameras.admitCameras(t, gateway)
	waitForSegments(t, gateway, "cam-001")
	information, err := os.Stat(filepath.Join(c.directory, "cluster.json"))
	require.NoError(t, err)
	assert.Equal(t, fs.FileMode(0o600), information.Mode())
	checkMissingToken(t, gateway)
	checkBadInput(t, gateway, cameras.specs["cam-001"])
	checkCLI(t, c, cameras.specs["cam-001"]["main_url"].(string))

	segments := waitForSegments(t, gateway, "cam-001")
	sendSignal(c.upPID, syscall.SIGTERM)
	waitForExit(t, c.upPID)
	for _, member := range c.Nodes {
		assert.Error(t, syscall.Kill(member.PID, 0), "%s outlived faircam up", member.Name)
	}
	c.startUp()
	gateway = c.getClients()[0]
	requireReadable(t, gateway, segments)

	for _, role := range roles {
		segments, target := waitForSegments(t, gateway, "cam-001"), c.getNodes(role)[0]
		t.Logf("delete the data_dir of %s", target.Name)
		c.stopNodes(syscall.SIGKILL, target)
		require.NoError(t, os.RemoveAll(target.DataDir))
		c.startNodes(target)
		require.NoError(t, waitUntil(processTimeout, c.checkReadiness))
		assert.Greater(t, len(waitForSegments(t, gateway, "cam-001")), len(segments))
		requireReadable(t, gateway, segments)
	}
	listed, err := listItems[camera](gateway, "cameras?limit=1")
	require.NoError(t, err)
	assert.Len(t, listed, len(cameras.cameraIDs)+1)
	c.checkSecrets()
}

func checkMissingToken(t *testing.T, gateway client) {
	for _, token := range []string{"", gateway.token + "x"} {
		for _, request := range []string{
			"GET cameras", "GET cameras/cam-001", "PUT cameras/new", "DELETE cameras/cam-001", "GET cameras/cam-001/segments",
			"GET cameras/cam-001/segments/1-1", "GET cameras/cam-001/gaps", "GET cameras/cam-001/video.mp4",
			"GET cameras/cam-001/live.m3u8", "GET alerts", "GET events", "GET status", "GET holds", "POST nodes/capture-0/drain",
		} {
			method, path, _ := strings.Cut(request, " ")
			assert.Equal(t, http.StatusUnauthorized, client{url: gateway.url, token: token}.sendRequest(method, path,
				nil).status, request)
		}
	}
}

func checkBadInput(t *testing.T, gateway client, validSpec object) {
	checkProblem := func(response reply, field, input string) {
		assert.Equal(t, 4, response.status/100, "%s: %s", input, response)
		assert.Contains(t, response.header.Get("Content-Type"), "application/problem+json", input)
		assert.Contains(t, string(response.body), field, input)
		assert.NotContains(t, string(response.body), cameraPassword, input)
	}
	putCamera := func(field string, value any) reply {
		spec := maps.Clone(validSpec)
		spec[field] = value
		return gateway.sendRequest("PUT", "cameras/invalid", spec)
	}
	urlWithPassword := strings.Replace(validSpec["main_url"].(string), "rtsp://", "ftp://user:"+cameraPassword+"@", 1)
	for field, values := range map[string][]any{
		"main_url": {"", nil, 7, "rtsp://", urlWithPassword, []string{urlWithPassword}}, "sub_url": {urlWithPassword},
		"bitrate_mbps": {-1, "four", 1e30}, "priority": {"urgent"}, "detector": {"nonexistent"}, "passwort": {cameraPassword},
		"password": {strings.Repeat(cameraPassword, 100), []string{cameraPassword}},
		"zones":    {[][][]int{{{0, 0}, {1, 1}}}, [][][]int{{{0, 0}, {2, 0}, {1, 1}}}, [][][]int{{{0}, {1}, {1}}}},
	} {
		for _, value := range values {
			checkProblem(putCamera(field, value), field, fmt.Sprintf("%s=%.60v", field, value))
		}
	}
	checkProblem(gateway.sendRequest("PUT", "cameras/invalid", `{"password": "`+cameraPassword+`",`), "", "truncated JSON")
	checkProblem(gateway.sendRequest("PUT", "cameras/a%20b", validSpec), "id", "ID with a space")
	for path, field := range map[string]string{
		"cameras/invalid": "invalid", "cameras/invalid/gaps": "invalid", "cameras/cam-001/segments/1-999999": "1-999999",
		"cameras/cam-001/segments?start=yesterday": "start", "cameras/cam-001/segments?cursor=x": "cursor",
		"cameras?limit=-1": "limit",
		"cameras/cam-001/gaps?start=2030-01-02T00:00:00Z&end=2030-01-01T00:00:00Z": "end", "alerts?cursor=x": "cursor",
		"cameras/cam-001/video.mp4?start=2001-01-01T00:00:00Z&end=2001-01-02T00:00:00Z": "", "events?type=other": "type",
		"other": "",
	} {
		checkProblem(gateway.sendRequest("GET", path, nil), field, path)
	}
	for _, query := range []string{
		"start=1970-01-01T00:00:00Z&end=2100-01-01T08:00:00%2B08:00", "start=0001-01-01T00:00:00Z&end=9999-12-31T23:59:59Z",
	} {
		segments, err := listItems[segment](gateway, "cameras/cam-001/segments?"+query)
		assert.NotEmpty(t, segments, "%s (error: %v)", query, err)
	}
	refusal := putCamera("bitrate_mbps", 90000)
	assert.Equal(t, http.StatusServiceUnavailable, refusal.status)
	assert.NotEmpty(t, refusal.header.Get("Retry-After"))
	assert.Contains(t, string(refusal.body), `"resource"`)
}

func checkCLI(t *testing.T, c *cluster, mainURL string) {
	directory := t.TempDir()
	cameraFile, videoFile, keyFile := filepath.Join(directory, "cameras.csv"), filepath.Join(directory, "export.mp4"),
		filepath.Join(directory, "key.pem")
	mainURL = strings.Replace(mainURL, "//", "//"+cameraUsername+":"+cameraPassword+"@", 1)
	require.NoError(t, os.WriteFile(cameraFile,
		[]byte("\ufeffCameras\r\n\r\nID;Main URL;Bitrate_Mbps\r\nimported;"+mainURL+";0,25\r\n"), 0o600))
	key, err := c.runCLI("evidence-key")
	require.NoError(t, err, key)
	require.NoError(t, os.WriteFile(keyFile, []byte(key), 0o600))
	for _, arguments := range [][]string{
		{"camera", "import", cameraFile, "--allow-shared-urls"},
		{"camera", "list"}, {"camera", "show", "imported"}, {"camera", "export"},
		{"status"},
		{"export", "cam-001", "--start", "1m", "--end", "now", "--output", videoFile},
		{"verify", videoFile, "--key", keyFile},
		{"hold", "cam-001", "--start", "1m", "--duration", "1m"}, {"user", "list"},
	} {
		output, err := c.runCLI(append(arguments, "--json")...)
		assert.NoError(t, err, "%v: %s", arguments, output)
		assert.NotContains(t, output, cameraPassword, arguments)
	}
	video, err := os.ReadFile(videoFile)
	require.NoError(t, err)
	video[len(video)/2] ^= 1
	require.NoError(t, os.WriteFile(videoFile, video, 0o600))
	output, err := c.runCLI("verify", videoFile, "--key", keyFile)
	assert.Error(t, err, "a changed export was accepted: %s", output)
}

func TestSmallDiskQuota(t *testing.T) {
	const quotaBytes = 200_000_000
	t.Parallel()
	c, cameras := startCluster(t, getExecutable(), layout{1, 1, 3, 1, 1}, "--disk-quota", "200MB"), startSimulator(t, 4, 8)
	gateway := c.getClients()[0]
	cameras.admitCameras(t, gateway)
	held := waitForSegments(t, gateway, "cam-001")[:1]
	response := gateway.sendRequest("POST", "cameras/cam-001/holds", object{"start": held[0].Start, "end": held[0].End})
	require.True(t, response.isSuccess(), "%s", response)
	oldest := waitForSegments(t, gateway, "cam-002")[0]
	cachedPaths := []string{"cameras/cam-002/segments/" + oldest.ID, "cameras/cam-002/video.mp4?" + oldest.getQuery()}
	for _, path := range cachedPaths {
		gateway.sendRequest("GET", path, nil) // Fills the caches.
	}

	// Two copies of 32 Mbit/s exceed the quota after 25 s.
	for deadline := time.Now().Add(35 * time.Second); time.Now().Before(deadline); time.Sleep(time.Second) {
		require.LessOrEqual(t, measureDiskUsage(c.directory), int64(quotaBytes))
	}
	requireReadable(t, gateway, held)
	for _, id := range cameras.cameraIDs {
		segments := waitForSegments(t, gateway, id)
		requireReadable(t, gateway, segments[len(segments)-1:])
		gaps, err := listItems[gap](gateway, "cameras/"+id+"/gaps?")
		require.NoError(t, err)
		assert.True(t, slices.ContainsFunc(gaps, func(listed gap) bool {
			return listed.Cause == "expired"
		}), "%s has no expired gap", id)
		for _, listed := range gaps {
			assert.Contains(t, []string{"starting", "expired"}, listed.Cause, "%s %s", id, listed.interval)
			if id == oldest.Camera && listed.contains(oldest.Start) {
				checkExpiredReads(t, gateway, cachedPaths)
			}
		}
		for index, listed := range segments {
			isExplained := slices.ContainsFunc(gaps, func(before gap) bool { return before.contains(listed.Start.Add(-1)) })
			assert.True(t, isExplained || index > 0 && segments[index-1].End.Equal(listed.Start), "%s has a hole before %s", id,
				listed.interval)
		}
	}
}

// checkExpiredReads requires that no cache keeps serving video that is listed as expired.
func checkExpiredReads(t *testing.T, gateway client, paths []string) {
	for _, path := range paths {
		assert.NoError(t, waitUntil(commandTimeout, func() error {
			if status := gateway.sendRequest("GET", path, nil).status; status != http.StatusNotFound &&
				status != http.StatusGone {
				return fmt.Errorf("GET %s returned status %d, expected 404 or 410", path, status)
			}
			return nil
		}))
	}
}

func measureDiskUsage(directory string) (byteCount int64) {
	_ = filepath.Walk(directory, func(_ string, information fs.FileInfo, err error) error {
		if err == nil {
			byteCount += information.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return nil
	})
	return byteCount
}
