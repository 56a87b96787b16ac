package detect

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/simulation/marker"
	"github.com/faircam/faircam/internal/simulation/synthetic"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

func startServer(t *testing.T) *Server {
	env := nodetest.NewEnv(t, "detect-0", cluster.RoleDetect)
	server := NewServer(env,
		map[cluster.Detector]detector.Detector{cluster.DetectorSynthetic: synthetic.NewDetector(env.Work)}, 1, 400)
	t.Cleanup(server.Close)
	return server
}

func connectClient(t *testing.T, server *Server) *rpc.FrameConn {
	return connectClientWith(t, server, nil)
}

func connectClientWith(t *testing.T, server *Server, localServers *rpc.LocalServers) *rpc.FrameConn {
	client := nodetest.NewEnv(t, "capture-0", cluster.RoleCapture).Client
	client.LocalServers = localServers
	conn, err := detector.Protocol.Dial(t.Context(), client, server.env.Server.Address())
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(30*time.Second)))
	require.NoError(t, conn.WriteFrame(detector.KindHello, []byte(cluster.DetectorSynthetic)))
	require.Equal(t, minWindow, readReply(t, conn).Window)
	return conn
}

func readReply(t *testing.T, conn *rpc.FrameConn) detector.Reply {
	reply, err := detector.ReadReply(conn)
	require.NoError(t, err)
	return reply
}

func TestSyntheticDetectorAppliesZonesAndRejectsRealFrames(t *testing.T) {
	checkSyntheticDetector(t, connectClient(t, startServer(t)))
}

func TestDetectorInTheSameProcessGivesTheSameResults(t *testing.T) {
	server, localServers := startServer(t), &rpc.LocalServers{}
	localServers.Add(server.env.Server.Address(), server.env.Server)
	conn := connectClientWith(t, server, localServers)
	require.True(t, conn.Peer().IsLocal)
	checkSyntheticDetector(t, conn)
}

func checkSyntheticDetector(t *testing.T, conn *rpc.FrameConn) {
	frame := media.AppendNALUnit(nil,
		(&marker.Marker{Intrusion: true, Box: [4]float64{0.8, 0.8, 0.2, 0.2}}).AppendNALUnit(nil))
	header := detector.RequestHeader{
		ID: 7, Camera: "camera", Zones: []cluster.Zone{{{0, 0}, {1, 0}, {0, 1}}, {{1, 1}, {1, 0}, {0, 1}}},
	}
	require.NoError(t, detector.WriteRequests(conn, detector.Request{Header: header, Data: frame}))
	expected := detector.FrameResult{
		ID: 7, Detections: []detector.Detection{
			{Zone: 1, Box: [4]float64{0.8, 0.8, 0.2, 0.2}, Confidence: 1, Object: "person"},
		},
	}
	require.Equal(t, []detector.FrameResult{expected}, readReply(t, conn).Results)

	require.NoError(t, detector.WriteRequests(conn, detector.Request{Header: header, Data: []byte("no marker")}))
	require.Equal(t, synthetic.ErrNoMarker.Error(), readReply(t, conn).Results[0].Error)
}

func TestWindowIsProportionalToDemand(t *testing.T) {
	server := startServer(t)
	small, large := connectClient(t, server), connectClient(t, server)
	requestWindow := func(conn *rpc.FrameConn, demandFPS float64) int {
		require.NoError(t, detector.WriteRequests(conn, detector.Request{
			Header: detector.RequestHeader{Camera: "camera", DemandFPS: demandFPS},
		}))
		return readReply(t, conn).Window
	}
	require.Equal(t, []int{24, 18, 6}, []int{
		requestWindow(small, 100), requestWindow(large, 300), requestWindow(small, 100),
	})
}

func TestHungNodeReportsNoCapacityAndResumes(t *testing.T) {
	server := startServer(t)
	conn := connectClient(t, server)
	require.NoError(t, server.setFault(detector.Fault{Hang: true}))
	require.NoError(t, detector.WriteRequests(conn, detector.Request{
		Header: detector.RequestHeader{ID: 1, Camera: "camera"},
	}))
	require.Eventually(t, func() bool {
		return server.GetReport().CapacityFramesPerSecond == 0
	}, 20*time.Second, 10*time.Millisecond)
	require.NoError(t, server.setFault(detector.Fault{}))
	require.Len(t, readReply(t, conn).Results, 1)
}

func TestCapacityEstimateDoesNotDependOnBatchSize(t *testing.T) {
	for batchSize, elapsed := range map[int]time.Duration{1: 12 * time.Millisecond, 8: 40 * time.Millisecond} {
		meter, now := loadMeter{workerCount: 4}, time.Now()
		meter.startBatch(now)
		meter.finishBatch(now, batchSize, elapsed)
		require.InDelta(t, 4*200, meter.getReport(now).CapacityFramesPerSecond, 0.001)
	}
}

func TestConfigErrorsNameTheFlag(t *testing.T) {
	for expected, config := range map[string]Config{
		"--workers is -1": {Workers: -1}, "--detect-nice is 20": {DetectNice: 20}, "--detect-fps is -5": {DetectFPS: -5},
	} {
		require.ErrorContains(t, config.applyDefaults(node.Config{}), expected)
	}
}

func TestEveryRequestOfOneWriteIsAnswered(t *testing.T) {
	conn := connectClient(t, startServer(t))
	requests := make([]detector.Request, detector.MaxBatchSize+3)
	for index := range requests {
		requests[index] = detector.Request{
			Header: detector.RequestHeader{ID: uint64(index), Camera: "camera"}, Data: make([]byte, index<<14),
		}
	}
	require.NoError(t, detector.WriteRequests(conn, requests...))
	answeredIDs := map[uint64]bool{}
	for len(answeredIDs) < len(requests) {
		for _, result := range readReply(t, conn).Results {
			require.NotContains(t, answeredIDs, result.ID)
			answeredIDs[result.ID] = true
		}
	}
}

func TestErrorsAreNoCapacity(t *testing.T) {
	server := startServer(t)
	conn := connectClient(t, server)
	now := time.Now()
	require.NoError(t, detector.WriteRequests(conn, detector.Request{Data: []byte("no marker")}))
	require.NotEmpty(t, readReply(t, conn).Results[0].Error)
	require.Equal(t, &cluster.DetectReport{WorkerCount: 1}, server.meter.getReport(now))
}

func TestModelWithCostPerPictureHasItsRealCapacityAndSaturates(t *testing.T) {
	const workerCount, pictureCost = 4, 110 * time.Millisecond
	for batchSize := 1; batchSize <= 4; batchSize++ {
		meter, now := loadMeter{workerCount: workerCount}, time.Now()
		loaded, elapsed := &stage{workerCount: workerCount}, time.Duration(batchSize)*pictureCost
		meter.startBatch(now)
		meter.finishBatch(now, batchSize, elapsed)
		require.InDelta(t, workerCount/pictureCost.Seconds(), meter.getReport(now).CapacityFramesPerSecond, 0.001)
		require.Equal(t, 2, meter.computeBatchSize(2*workerCount))
		for range 2 * saturationBatchCount * workerCount {
			loaded.recordLoad(batchSize, 0, elapsed)
		}
		require.Equal(t, batchSize > 1, loaded.makeReply(nil).Saturated)
	}
}
