package gateway

import (
	"context"
	"crypto/rand"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/captureapi"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/pki"
	"github.com/faircam/faircam/internal/cluster/rpc"
	eventpublisher "github.com/faircam/faircam/internal/eventlog/publisher"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/record"
	"github.com/faircam/faircam/internal/testutil/controltest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
	"github.com/faircam/faircam/internal/videolog"
)

const (
	testTimeout   = 20 * time.Second
	frameInterval = 40 * time.Millisecond
	// Nothing connects to cameraURL: the fixture's capture node has no sessions.
	cameraURL = "rtsp://127.0.0.1:8554/main"
)

// fixture is an in-process cluster with real control and record nodes. The test plays the capture node.
type fixture struct {
	*testGateway
	*testCaptureNode
	control    *controltest.Cluster
	stopRecord map[string]func()
	// authority gives the API of further gateways the identity of another cluster, unless it is nil.
	authority *pki.Authority
}

type testCaptureNode struct {
	captureView *controlclient.Client
	sender      *videolog.Sender
	publisher   *eventpublisher.Publisher
	statuses    sync.Map // camera ID to cluster.CameraStatus
	statusCalls atomic.Int64
	isPaused    atomic.Bool
	// refusalCount is the number of calls for unstored video that fail next, as while the node restarts.
	refusalCount atomic.Int64
}

type testGateway struct {
	t         testing.TB
	server    *server
	url       string
	client    *apiclient.Client
	stop      func()
	partition *rpc.Partition
}

func getAdminToken() string {
	_, token := nodetest.GetAuthority()
	return token
}

func getDefaults[T any](t testing.TB) (config T) {
	require.NoError(t, kong.ApplyDefaults(&config))
	return config
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timeout until %s", description)
	}
}

// startTask runs a task until the returned function is called or the test ends.
func startTask(t testing.TB, run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- run(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		assert.NoError(t, <-result)
	})
	t.Cleanup(stop)
	return stop
}

func newFixture(t testing.TB, options ...func(*Config)) *fixture {
	return newFixtureOf(t, nil, options...)
}

func newFixtureOf(t testing.TB, authority *pki.Authority, options ...func(*Config)) *fixture {
	f := &fixture{authority: authority, control: controltest.Start(t), stopRecord: map[string]func(){}}
	var recordEnvs []*node.Env
	for _, name := range []string{"record-0", "record-1", "record-2"} {
		env, config := f.control.NewEnv(t, name, cluster.RoleRecord), getDefaults[record.Config](t)
		config.DiskQuota, config.DiskBandwidth, config.CommitInterval, config.RepairDelay = 256<<20, 1<<40, time.Millisecond,
			time.Hour
		if _, isBenchmark := t.(*testing.B); isBenchmark { // The search index gets 1% of each disk's free space.
			config.DiskQuota, config.Disk = 0, []string{t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()}
		}
		recordEnvs = append(recordEnvs, env)
		f.stopRecord[name] = startTask(t, func(ctx context.Context) error {
			defer env.Close()
			return record.Run(ctx, env, config)
		})
	}
	for _, env := range recordEnvs {
		waitUntil(t, "a record node is ready", env.IsReady)
	}
	f.control.Connect(t, "detect-0", cluster.RoleDetect, controlclient.Options{Report: func() cluster.NodeReport {
		return cluster.NodeReport{Detect: &cluster.DetectReport{WorkerCount: 1}}
	}})
	f.testCaptureNode = startCaptureNode(t, f.control, "capture-0")
	f.testGateway = f.startGateway(t, "gateway-0", options...)
	return f
}

func startCaptureNode(t testing.TB, controlCluster *controltest.Cluster, name string) *testCaptureNode {
	env, control := controlCluster.Connect(t, name, cluster.RoleCapture, controlclient.Options{})
	f := &testCaptureNode{captureView: control}
	f.sender, f.publisher = videolog.NewSender(env.GetVideoEnvironment(), control, videolog.SenderConfig{}),
		eventpublisher.New(env.GetEventEnvironment(), control)
	t.Cleanup(f.sender.Close)
	t.Cleanup(f.publisher.Close)
	getStatuses := func(ctx context.Context, request captureapi.StatusRequest) (statuses []cluster.CameraStatus, _ error) {
		f.statusCalls.Add(1)
		if request.OnlyUnstored && f.refusalCount.Add(-1) >= 0 {
			return nil, context.Canceled
		}
		if f.isPaused.Load() {
			<-ctx.Done()
		}
		for id, status := range f.statuses.Range {
			if len(request.Cameras) == 0 || request.Cameras[0] == id {
				statuses = append(statuses, status.(cluster.CameraStatus))
			}
		}
		return statuses, ctx.Err()
	}
	captureapi.GetCameraStatus.Handle(env.Server, rpc.FromGateway, getStatuses)
	captureapi.SummarizeCameras.Handle(env.Server, rpc.FromGateway, func(ctx context.Context, _ rpc.Empty) (captureapi.CameraSummary, error) {
		statuses, err := getStatuses(ctx, captureapi.StatusRequest{})
		return captureapi.NewCameraSummary(statuses), err
	})
	captureapi.Probe.Handle(env.Server, rpc.FromGateway,
		func(_ context.Context, request captureapi.ProbeRequest) (captureapi.ProbeResult,
			error) {
			if request.Password != "hunter2" {
				return captureapi.ProbeResult{Cause: cluster.CauseAuthenticationFailed}, nil
			}
			return captureapi.ProbeResult{OK: true, Codec: "H.264"}, nil
		})
	return f
}

// startGateway gives the server an environment of its own, whose clock only the test moves.
func (f *fixture) startGateway(t testing.TB, name string, options ...func(*Config)) *testGateway {
	config := getDefaults[Config](t)
	for _, option := range options {
		option(&config)
	}
	clusterEnv := f.control.NewEnv(t, name, cluster.RoleGateway)
	services, err := connectDependencies(t.Context(), clusterEnv)
	require.NoError(t, err)
	t.Cleanup(services.close)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	gateway, env := &testGateway{t: t, url: "http://" + listener.Addr().String(), partition: clusterEnv.Partition},
		nodetest.NewEnv(t, name, cluster.RoleGateway)
	if f.authority != nil {
		env.Credentials, err = f.authority.IssueCredentials(name, cluster.RoleGateway)
		require.NoError(t, err)
	}
	gateway.server, err = newServer(env, config, services)
	require.NoError(t, err)
	gateway.stop = startTask(t, func(ctx context.Context) error { return gateway.server.run(ctx, listener) })
	waitUntil(t, "the gateway is ready", env.IsReady)
	gateway.client = gateway.newClient(getAdminToken())
	return gateway
}

func (g *testGateway) newClient(token string) *apiclient.Client {
	client, err := apiclient.New(apiclient.Options{URLs: []string{g.url}, Token: token})
	require.NoError(g.t, err)
	g.t.Cleanup(client.Close)
	return client
}

func (g *testGateway) getTime() clock.Time { return g.server.env.Clock.Now() }

func (g *testGateway) advanceClock(duration time.Duration) { g.server.env.Clock.Adjust(duration, 0) }

func (g *testGateway) createToken(role string, sites ...string) api.Token {
	token, err := g.client.CreateToken(g.t.Context(), api.TokenRequest{Name: role, Role: role, Sites: sites})
	require.NoError(g.t, err)
	return token
}

// putCamera admits a camera and returns its admission time.
func (g *testGateway) putCamera(id, site string) clock.Time {
	camera, err := g.client.PutCamera(g.t.Context(), id, api.CameraSpec{MainURL: cameraURL, SubURL: cameraURL, Site: site})
	require.NoError(g.t, err)
	return clock.FromStd(camera.AdmittedAt)
}

// putCamera also waits until the capture node's view assigns it the camera, as a real one does before it records or
// publishes: admission can precede the assignment, and the publisher takes an event's Origin from that view.
func (f *fixture) putCamera(id, site string) clock.Time {
	admittedAt := f.testGateway.putCamera(id, site)
	waitUntil(f.t, "the capture node's view has the camera", func() bool {
		camera, found := f.captureView.GetCamera(id)
		return found && camera.Owner == "capture-0" && camera.Spec.Site == site
	})
	return admittedAt
}

type testResponse struct {
	status int
	header http.Header
	body   string
}

// send makes one raw request to a path under the API's base path. An empty token sends no header.
func (g *testGateway) send(token, method, path, body string, headers ...http.Header) testResponse {
	request, err := http.NewRequestWithContext(g.t.Context(), method, g.url+api.BasePath+path, strings.NewReader(body))
	require.NoError(g.t, err)
	for _, header := range headers {
		maps.Copy(request.Header, header)
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(g.t, err)
	defer response.Body.Close()
	var data []byte
	if response.Header.Get("Content-Type") != "text/event-stream" {
		data, err = io.ReadAll(response.Body)
		require.NoError(g.t, err)
	}
	return testResponse{response.StatusCode, response.Header, string(data)}
}

func (g *testGateway) get(path string) testResponse {
	return g.send(getAdminToken(), http.MethodGet, path, "")
}

// recordFrames writes frames in a new epoch, cutting a segment after framesPerSegment and at each gap.
func (f *fixture) recordFrames(camera string, frames []media.Frame, framesPerSegment int) {
	f.recordEditedFrames(camera, frames, framesPerSegment, func(*segment.Header) {})
}

// recordEditedFrames passes each segment's header to edit before it stores the segment.
func (f *fixture) recordEditedFrames(camera string, frames []media.Frame, framesPerSegment int, edit func(*segment.Header)) {
	writer, err := f.sender.TakeOver(f.t.Context(), camera, videolog.TakeoverOptions{})
	require.NoError(f.t, err)
	for len(frames) > 0 {
		var builder segment.Builder
		count := 0
		for ; count < min(len(frames), framesPerSegment) &&
			(count == 0 || frames[count].Time == frames[count-1].Time.Add(frameInterval)); count++ {
			builder.AddFrame(frames[count])
		}
		interval := clock.Interval{Start: frames[0].Time, End: frames[count-1].Time.Add(frameInterval)}
		built := builder.Finish(camera, interval)
		edit(&built.Header)
		require.NoError(f.t, writer.Append(f.t.Context(), built))
		frames = frames[count:]
	}
	require.NoError(f.t, writer.Flush(f.t.Context()))
	end := writer.GetStatus().AcknowledgedUntil
	writer.Close()
	waitUntil(f.t, "the epoch is sealed", func() bool {
		state, _ := f.server.control.GetCamera(camera)
		epoch, _ := state.GetLatestEpoch()
		return epoch.Seal != nil && epoch.Seal.End == end
	})
}

// newOpaqueFrames returns 25 frames a second that no decoder could play.
func newOpaqueFrames(start clock.Time, duration time.Duration, frameSize int) []media.Frame {
	parameters := &media.Parameters{
		Codec: media.H264, SPS: []byte{0x67, 0x42, 0xc0, 0x0a, 0xda, 0x7b, 0x01, 0x10}, PPS: []byte{0x68, 0xce, 0x0f, 0xc8},
	}
	data := media.AppendNALUnit(nil, slices.Repeat([]byte{0x41}, frameSize))
	frames := make([]media.Frame, duration/frameInterval)
	for index := range frames {
		frames[index] = media.Frame{
			Time: start.Add(time.Duration(index) * frameInterval), Keyframe: index%25 == 0, Data: data, Parameters: parameters,
		}
	}
	return frames
}

func newAlert(camera string, captureTime clock.Time) cluster.Event {
	return cluster.Event{
		Type: cluster.EventAlert, ID: rand.Text(), Camera: camera, Time: captureTime,
		Alert:    &cluster.Alert{Detector: cluster.DetectorMotion, HasSnapshot: true, RaisedAt: captureTime},
		Snapshot: []byte("image of " + camera),
	}
}

func (f *fixture) storeAlert(camera string, captureTime clock.Time) string {
	event := newAlert(camera, captureTime)
	require.NoError(f.t, f.publisher.Store(f.t.Context(), event))
	return event.ID
}

func (f *fixture) storeGap(camera string, start clock.Time, cause cluster.GapCause) {
	event := cluster.Event{
		Type: cluster.EventGap, ID: rand.Text(), Camera: camera, Time: start, Gap: &cluster.Gap{Cause: cause},
	}
	require.NoError(f.t, f.publisher.Store(f.t.Context(), event))
}

func (f *testCaptureNode) reportStatus(status cluster.CameraStatus) {
	f.statuses.Store(status.Camera, status)
}
