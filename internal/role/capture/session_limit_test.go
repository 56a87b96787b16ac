package capture

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/textproto"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/captureapi"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/eventlog/publisher"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/role/capture/analysis"
	"github.com/faircam/faircam/internal/role/capture/rtsp"
	"github.com/faircam/faircam/internal/simulation/simulator"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/eventlogtest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
	"github.com/faircam/faircam/internal/videolog"
)

// yieldTestDuration covers the first yield of a refusal several times.
const yieldTestDuration = 20 * time.Second

func (p *pipeline) hasBothStreams() bool {
	sub := p.sub.reception.getState()
	return p.reception.isStreaming() && sub.lane != nil && sub.lane.HasKeyframe() && sub.err == nil
}

// sessionLimiter answers a camera's third session, over both streams, with 453.
type sessionLimiter struct {
	mutex        sync.Mutex
	sessionCount int
	refusedCount int
	// firstStream, unless empty, is the only stream that gets sessions. It decides the race, and is cleared at the limit.
	firstStream string
	// clients has the connection of each stream's latest session.
	clients sync.Map
}

func (l *sessionLimiter) acquireSession(stream string) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.sessionCount >= 2 || l.firstStream != "" && l.firstStream != stream {
		l.refusedCount++
		return false
	}
	if l.sessionCount++; l.sessionCount == 2 {
		l.firstStream = ""
	}
	return true
}

func (l *sessionLimiter) releaseSession() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sessionCount--
}

// waitForRace clears firstStream after 10 s at the latest, because a fix may never open two sessions of one stream.
func (l *sessionLimiter) waitForRace() {
	for deadline, isPending := time.Now().Add(10*time.Second), true; isPending; time.Sleep(tickInterval) {
		l.mutex.Lock()
		if time.Now().After(deadline) {
			l.firstStream = ""
		}
		isPending = l.firstStream != ""
		l.mutex.Unlock()
	}
}

// startProxy returns the URL that reaches cameraURL through the limiter.
func (l *sessionLimiter) startProxy(t *testing.T, stream, cameraURL string) string {
	return startCameraProxy(t, cameraURL, func(client, camera net.Conn) { l.forwardConnection(client, camera, stream) })
}

func (l *sessionLimiter) forwardConnection(client, camera net.Conn, stream string) {
	go func() { _, _ = io.Copy(client, camera) }()
	requests := textproto.NewReader(bufio.NewReader(client))
	for isSetup := false; !isSetup; {
		line, _ := requests.ReadLine()
		header, err := requests.ReadMIMEHeader()
		if err != nil {
			return
		}
		if isSetup = strings.HasPrefix(line, "SETUP"); isSetup && !l.acquireSession(stream) {
			_, _ = fmt.Fprintf(client, "RTSP/1.0 453 Not Enough Bandwidth\r\nCSeq: %s\r\n\r\n", header.Get("CSeq"))
			return
		}
		line += "\r\n"
		for name := range header {
			line += name + ": " + header.Get(name) + "\r\n"
		}
		_, _ = io.WriteString(camera, line+"\r\n")
	}
	defer l.releaseSession()
	l.clients.Store(stream, client)
	_, _ = io.Copy(camera, requests.R)
}

// startRTSPPipeline runs the camera's pipeline with real RTSP sessions, on a new node.
func (c *testCluster) startRTSPPipeline(name string) *pipeline {
	env, client := c.network.NewEnv(c.t, name, cluster.RoleCapture), &testControl{testCluster: c, name: name}
	env.Clock.Adjust(0, 0)
	eventEnv, eventControl := env.GetEventEnvironment(), &eventlogtest.Control{}
	eventEnv.DataDir = c.t.TempDir()
	events := publisher.New(eventEnv, eventControl)
	shared := &services{
		env: env, config: Config{SegmentDuration: time.Second}, control: client, publisher: c,
		counters: newCounters(env.Metrics), dialSocket: dialMemory,
		reader:  videolog.NewReader(env.GetVideoEnvironment(), client),
		sender:  videolog.NewSender(env.GetVideoEnvironment(), client, videolog.SenderConfig{}),
		encoder: newEncoder(2, env.Config.Scheduler, env.Work),
		spool:   newSpool(vfs.NewMemory(), "spool", 1<<30, env.Cipher, env.Logger),
		dispatcher: analysis.NewDispatcher(analysis.Config{
			NodeName: name, Clock: env.Clock, Client: env.Client, Server: env.Server,
		}, eventControl, events),
	}
	shared.importer = newImporter(shared)
	cameras := newSupervisor(shared, map[string]*backlog{})
	captureapi.GetCameraStatus.Handle(env.Server, rpc.FromCapture, cameras.getCameraStatus)
	captureapi.ListNextKeyframes.Handle(env.Server, rpc.FromCapture, cameras.listNextKeyframes)
	cameras.reconcileCamera(testCameraID)
	running := cameras.getPipeline(testCameraID)
	workerContext, stopWorkers := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { shared.encoder.run(workerContext) })
	group.Go(func() {
		defer stopWorkers()
		for ; c.t.Context().Err() == nil; time.Sleep(tickInterval) {
			cameras.reconcileCamera(testCameraID)
			cameras.supervisePipelines(cameras.listPipelines(), env.Clock.Now())
			cameras.gate.recordTick()
		}
		cameras.gate.open()
		running.stop()
		<-cameras.finished
		cameras.finishImports()
	})
	c.t.Cleanup(func() {
		group.Wait()
		shared.sender.Close()
		shared.reader.Close()
		shared.dispatcher.Close()
		events.Close()
	})
	return running
}

// startCluster returns a cluster whose camera is behind the limiter.
func (l *sessionLimiter) startCluster(t *testing.T, priority cluster.Priority) *testCluster {
	source := startRTSPCamera(t, shortGOP, simulator.Behavior{})
	c := startTestCluster(t, priority, cameraModel{})
	c.updateCamera(func(camera *cluster.Camera) {
		camera.Spec.MainURL = l.startProxy(t, "main", source.MainURL)
		camera.Spec.SubURL = l.startProxy(t, "sub", source.SubURL)
		camera.Spec.Detector = cluster.DetectorSynthetic
	})
	return c
}

func TestCriticalCameraWithTwoSessionsInTotalGetsBothStreams(t *testing.T) {
	for _, firstStream := range []string{"main", "sub"} {
		t.Run(firstStream, func(t *testing.T) {
			clocktest.Run(t, func(t *testing.T) {
				limiter := &sessionLimiter{firstStream: firstStream}
				c := limiter.startCluster(t, cluster.PriorityCritical)
				c.assignCamera("capture-0", "capture-1")
				owner, standby := c.startRTSPPipeline("capture-0"), c.startRTSPPipeline("capture-1")
				hasMainStream := func() bool {
					return owner.reception.getStreamingSince() != 0 || standby.reception.getStreamingSince() != 0
				}
				hasSubstream := func() bool {
					return slices.ContainsFunc([]*pipeline{owner, standby}, func(p *pipeline) bool {
						lane := p.sub.reception.getState().lane
						return lane != nil && lane.HasKeyframe()
					})
				}
				limiter.waitForRace()
				waitUntil(t, "a node receives a stream", func() bool { return hasMainStream() || hasSubstream() })
				require.Eventually(t, func() bool { return hasMainStream() && hasSubstream() }, 5*time.Second, tickInterval,
					"both sessions stay on the %s stream", firstStream)
			})
		})
	}
}

func TestOwnerYieldsTheLastSessionToItsMainStream(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		limiter := &sessionLimiter{firstStream: "sub", sessionCount: 1}
		c := limiter.startCluster(t, cluster.PriorityNormal)
		c.assignCamera("capture-0", "")
		owner := c.startRTSPPipeline("capture-0")
		limiter.waitForRace()
		require.Eventually(t, func() bool { return owner.reception.getStreamingSince() != 0 }, 30*time.Second, tickInterval)
	})
}

func TestOwnerYieldsToItsMainStreamAfterAnotherClientHasTakenASession(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		limiter := &sessionLimiter{}
		c := limiter.startCluster(t, cluster.PriorityNormal)
		c.assignCamera("capture-0", "")
		owner := c.startRTSPPipeline("capture-0")
		waitUntil(t, "the camera has served both streams", owner.hasBothStreams)
		limiter.mutex.Lock()
		limiter.sessionCount++
		limiter.mutex.Unlock()
		mainClient, _ := limiter.clients.Load("main")
		require.NoError(t, mainClient.(net.Conn).Close())
		waitUntil(t, "the main stream has ended", func() bool { return owner.reception.getStreamingSince() == 0 })
		require.Eventually(t, func() bool { return owner.reception.getStreamingSince() != 0 }, 8*time.Second, tickInterval)
	})
}

func TestStandbyYieldsToTheOwnersSubstreamAfterOtherClientsHaveTakenSessions(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		limiter := &sessionLimiter{sessionCount: -2} // The camera allows four sessions.
		c := limiter.startCluster(t, cluster.PriorityCritical)
		c.assignCamera("capture-0", "capture-1")
		owner := c.startRTSPPipeline("capture-0")
		waitUntil(t, "the owner has both streams", owner.hasBothStreams)
		ownerClient, _ := limiter.clients.Load("sub")
		standby := c.startRTSPPipeline("capture-1")
		waitUntil(t, "the standby has both streams", standby.hasBothStreams)
		standbyClient, _ := limiter.clients.Load("sub")
		limiter.mutex.Lock()
		limiter.sessionCount += 2
		limiter.mutex.Unlock()
		require.NoError(t, ownerClient.(net.Conn).Close())
		require.NoError(t, standbyClient.(net.Conn).Close())
		time.Sleep(yieldTestDuration)
		require.NoError(t, owner.sub.reception.getFailure())
	})
}

func TestDeclaredLimitKeepsSessionsThatCannotFitFromDialing(t *testing.T) {
	for maxSessions, expectedStreamCounts := range map[int][2]int{1: {1, 0}, 2: {2, 0}, 3: {2, 1}, 4: {2, 2}} {
		clocktest.Run(t, func(t *testing.T) {
			limiter := &sessionLimiter{sessionCount: 2 - maxSessions}
			c := limiter.startCluster(t, cluster.PriorityCritical)
			c.updateCamera(func(camera *cluster.Camera) { camera.Spec.MaxSessions = maxSessions })
			c.assignCamera("capture-0", "capture-1")
			standby := c.startRTSPPipeline("capture-1")
			time.Sleep(time.Second)
			owner := c.startRTSPPipeline("capture-0")
			time.Sleep(10 * time.Second)
			for index, p := range []*pipeline{owner, standby} {
				require.Equal(t, expectedStreamCounts[index] > 0, p.reception.isStreaming(), maxSessions)
				require.Equal(t, expectedStreamCounts[index] > 1, p.hasBothStreams(), maxSessions)
			}
			require.Less(t, standby.getSessionReport(c.clock.Now()).ReceiveDelay, cluster.MaxTimelyDelay)
			require.Equal(t, maxSessions <= 2, len(owner.getStatus(c.clock.Now(), false).Warnings) > 0, maxSessions)
			limiter.mutex.Lock()
			defer limiter.mutex.Unlock()
			require.Zero(t, limiter.refusedCount, maxSessions)
		})
	}
}

func TestStandbyLeavesTheLastSessionToTheMainStream(t *testing.T) {
	p := newIdlePipeline(nodetest.NewEnv(t, "standby", cluster.RoleCapture), cluster.Camera{Owner: "owner", Standby: "standby"})
	p.sub.reception.setError(io.EOF)
	p.reception.state.update(func(state *receptionState) { state.isRefused, state.hasReachedCamera = true, true })
	p.ranks.observeWriter("owner", cluster.CameraStatus{IsRefusedByCamera: true})
	require.True(t, p.ranks.shouldPostponeSubstream())
	p.ranks.observeWriter("owner", cluster.CameraStatus{IsRefusedByCamera: true, IsSubstreamRefused: true})
	require.False(t, p.ranks.shouldPostponeSubstream(), "the standby's analysis would be the only one")
	p.ranks.observeWriter("owner", cluster.CameraStatus{})
	require.False(t, p.ranks.shouldPostponeSubstream())
}

func TestReportDistinguishesARefusedSessionFromARefusedConnection(t *testing.T) {
	for _, hasReachedCamera := range []bool{false, true} {
		p := newIdlePipeline(nodetest.NewEnv(t, "owner", cluster.RoleCapture), cluster.Camera{Owner: "owner"})
		p.reception.state.update(func(state *receptionState) { state.isRefused, state.hasReachedCamera = true, hasReachedCamera })
		report := p.getSessionReport(p.env.Clock.Now())
		require.True(t, report.IsRefused)
		require.Equal(t, hasReachedCamera, report.IsRefusedByCamera)
	}
}

// Both streams of a camera that has rebooted keep the error of their last attempt until their first keyframe.
func TestSessionThatWaitsForItsKeyframeIsNotRefused(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		source := startRTSPCamera(t, shortGOP, simulator.Behavior{})
		env := nodetest.NewMemoryNetwork(t).NewEnv(t, "owner", cluster.RoleCapture)
		p := newIdlePipeline(env, cluster.Camera{})
		p.sub.reception.setError(io.EOF)
		p.reception.state.update(func(state *receptionState) { state.isRefused, state.hasReachedCamera = true, true })
		require.True(t, p.reception.lacksSession())
		require.ErrorIs(t, p.sub.reception.getFailure(), io.EOF)

		client := rtsp.NewClient(p.buildClientOptions(streamSource{url: source.MainURL}))
		defer client.Close()
		session, err := client.Dial(t.Context())
		require.NoError(t, err)
		p.reception.state.update(func(state *receptionState) { state.client = client })
		p.sub.reception.state.update(func(state *substreamState) { state.client = client })
		ctx, cancel := context.WithCancel(t.Context())
		var group sync.WaitGroup
		defer group.Wait()
		defer cancel()
		group.Go(func() { _ = session.Run(ctx, func(media.Frame, cluster.GapCause) error { return nil }) })
		waitUntil(t, "neither stream is refused", func() bool { return !p.reception.lacksSession() && p.sub.reception.getFailure() == nil })
	})
}
