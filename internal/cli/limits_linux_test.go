package cli_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/testutil/launchertest"
)

var peakMemoryPattern = regexp.MustCompile(`VmHWM:\s*(\d+) kB`)

// BenchmarkLimits sends each kind of request at ten times its usual size or count, or at its limit, to a gateway and
// a control node that the kernel limits to 1 GiB. It prints each step's duration and their peak memory so far.
func BenchmarkLimits(b *testing.B) {
	nodes := launcher.NodeCounts{Control: 1, Capture: 1, Record: 2, Detect: 1, Gateway: 1}.BuildSpecs()
	for index := range nodes {
		if role := nodes[index].Role; role == cluster.RoleGateway || role == cluster.RoleControl {
			nodes[index].CommandPrefix = []string{"prlimit", "--data=1073741824"}
		}
		nodes[index].Args = []string{"--network-mbps=1000000", "--disk-bandwidth=100GB", "--detect-fps=100000"}
	}
	started := launchertest.StartCluster(b, launcher.Options{Nodes: nodes})
	client, ctx := started.API, b.Context()
	// runStep makes count calls, at most concurrency at a time, and expects status from each.
	runStep := func(b *testing.B, name string, count, concurrency, status int, call func(index int) error) {
		startTime := time.Now()
		var group errgroup.Group
		group.SetLimit(concurrency)
		for index := range count {
			group.Go(func() error {
				if err := call(index); err == nil && status != http.StatusOK ||
					err != nil && apiclient.GetStatusCode(err) != status {
					return fmt.Errorf("%s: expected status %d, got %w", name, status, err)
				}
				return nil
			})
		}
		require.NoError(b, group.Wait())
		fmt.Printf("%-52s %6.2f s   gateway %4d MiB   control %4d MiB\n", name, time.Since(startTime).Seconds(),
			readPeakMiB(b, started.GetNode("gateway-0")), readPeakMiB(b, started.GetNode("control-0")))
	}
	send := func(method, path, body string) func(int) error {
		return func(int) error { return client.Call(ctx, method, path, nil, json.RawMessage(body), nil) }
	}
	list := func(path string) func(int) error {
		return func(int) error {
			_, err := apiclient.ListAll[struct{}](ctx, client, path, url.Values{"include_removed": {"true"}})
			return err
		}
	}
	listEmptyObjects := func(count int) string { return "[" + strings.Repeat("{},", count) + "{}]" }

	b.Run("bodies", func(b *testing.B) {
		hugeBatch := `{"items":` + listEmptyObjects(10_000_000) + "}"
		runStep(b, "a batch of 30 MB of empty items", 1, 1, 422, send(http.MethodPut, "/cameras", hugeBatch))
		runStep(b, "10 of them at once", 10, 10, 422, send(http.MethodPut, "/cameras", hugeBatch))
		runStep(b, "200 cameras of 1 MB at once", 200, 200, 400,
			send(http.MethodPut, "/cameras/a", `{"zones":`+listEmptyObjects(300_000)+"}"))
		runStep(b, "2,000 invalid sign-ins of 16 KB at once", 2000, 2000, 422,
			send(http.MethodPost, "/session", `{"username":`+listEmptyObjects(5000)+"}"))
	})
	b.Run("access", func(b *testing.B) {
		_, err := client.PutUser(ctx, "mei", api.UserSpec{Role: "viewer", Password: new("correct horse")})
		require.NoError(b, err)
		runStep(b, "200 correct sign-ins at once", 200, 200, 200,
			send(http.MethodPost, "/session", `{"username":"mei","password":"correct horse"}`))
		sites := make([]string, 25)
		for index := range sites {
			sites[index] = fmt.Sprintf("Station %d", index)
		}
		runStep(b, "create 5,000 users with 25 sites", 5000, 16, 200, func(index int) error {
			_, err := client.PutUser(ctx, fmt.Sprint("user-", index), api.UserSpec{Role: "operator", Sites: sites})
			return err
		})
		createToken := send(http.MethodPost, "/tokens", `{"name":"script","role":"viewer","ttl_seconds":1}`)
		runStep(b, "create 10,000 tokens", 10_000, 16, 200, createToken)
		runStep(b, "create 100 more, which replace expired ones", 100, 1, 200, createToken)
		runStep(b, "20 lists of the users at once", 20, 20, 200, list("/users"))
		runStep(b, "20 lists of the tokens at once", 20, 20, 200, list("/tokens"))
	})
	b.Run("holds", func(b *testing.B) {
		const (
			cameraCount    = controlclient.MaxHoldCount / controlclient.MaxHoldsPerCamera
			remainingCount = controlclient.MaxHoldCount - 6000
		)
		cameraURL, start := listenWithoutReplying(b), time.Now().Add(time.Hour)
		for index := range cameraCount + 1 {
			_, err := client.PutCamera(ctx, fmt.Sprint("held-", index),
				api.CameraSpec{MainURL: fmt.Sprint(cameraURL, "/", index), BitrateMbps: 0.01})
			require.NoError(b, err)
		}
		// createHolds spreads its calls evenly over count cameras, from the one with index first.
		createHolds := func(first, count int64, reasonLength int) func(int) error {
			var callCount atomic.Int64
			return func(int) error {
				_, err := client.CreateHold(ctx, fmt.Sprint("held-", first+callCount.Add(1)%count),
					api.HoldRequest{Start: start, End: start.Add(time.Minute), Reason: strings.Repeat("x", reasonLength)})
				return err
			}
		}
		runStep(b, "6,000 holds with the longest reason on 6 cameras", 6000, 64, 200, createHolds(0, 6, 1000))
		runStep(b, "100 lists of them at once", 100, 100, 200, list("/holds"))
		runStep(b, "100 lists of their audit entries at once", 100, 100, 200, list("/audit"))
		createShortHold := createHolds(6, cameraCount-6, (controlclient.MaxHoldReasonBytes-6000*1000)/remainingCount)
		runStep(b, "93,995 with shorter reasons, 2,000 at once", remainingCount-5, 2000, 200, createShortHold)
		runStep(b, "the last 5 below the limits, in turn", 5, 1, 200, createShortHold)
		runStep(b, "one more", 1, 1, 422, createHolds(cameraCount, 1, 0))
		runStep(b, "20 lists of them at once", 20, 20, 200, list("/holds"))
		runStep(b, "restart each node in turn", len(nodes), 1, 200, func(index int) error {
			node := started.Nodes[index]
			node.Kill()
			require.NoError(b, node.Start())
			return node.WaitUntilReady(ctx)
		})
	})
	b.Run("cameras", func(b *testing.B) {
		cameraURL := listenWithoutReplying(b)
		cameras := make([]api.CameraInput, 60_000)
		for index := range cameras {
			cameras[index] = api.CameraInput{ID: fmt.Sprint("camera-", index), CameraSpec: api.CameraSpec{
				MainURL: fmt.Sprint(cameraURL, "/", index), Site: fmt.Sprint("Station ", index/40), BitrateMbps: 0.01,
				Zones: slices.Repeat([]api.Zone{{{0, 0}, {1, 0}, {1, 1}, {0, 1}}}, 4),
			}}
		}
		validate := func(count int) func(int) error {
			return func(int) error { _, err := client.ValidateCameras(ctx, cameras[:count]); return err }
		}
		runStep(b, "validate 60,000 cameras, which is above the limit", 1, 1, 422, validate(len(cameras)))
		runStep(b, "validate 25,000 cameras", 1, 1, 200, validate(api.MaxBatchSize))
		runStep(b, "5 such batches at once", 5, 5, 200, validate(api.MaxBatchSize))
		// Removed cameras are listed like others, and cost the machine no sessions.
		const chunkSize = 100
		runStep(b, "admit and remove 24,000 cameras", 24_000/chunkSize, 8, 200, func(index int) error {
			chunk := cameras[index*chunkSize:][:chunkSize]
			_, err := client.PutCameras(ctx, chunk)
			for ; err == nil && len(chunk) > 0; chunk = chunk[1:] {
				err = client.RemoveCamera(ctx, chunk[0].ID)
			}
			return err
		})
		runStep(b, "100 lists of them at once", 100, 100, 200, list("/cameras"))
	})
}

func readPeakMiB(t testing.TB, node *launcher.Node) (size int) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID()))
	require.NoError(t, err)
	match := peakMemoryPattern.FindSubmatch(status)
	require.NotNil(t, match, "%s has exited", node.Name)
	require.NoError(t, json.Unmarshal(match[1], &size))
	return size >> 10
}
