package bench

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/lab/checker"
	"github.com/faircam/faircam/internal/lab/scenario"
)

// Shards exchange only data with the coordinator. Each reads its own copy of the scenario, fetches
// a startMessage with GET /v1/shards/{index}/start, observes the run, fetches a truthMessage with GET .../truth,
// and sends its result with PUT .../result. One that fails sends its error with PUT .../failure.
const (
	shardJoinTimeout   = 10 * time.Minute
	shardResultTimeout = checker.MaxSettleTime + time.Minute
	// failureReportTimeout covers a coordinator that starts a little later than the shard.
	failureReportTimeout = 10 * time.Second
	maxResultSize        = 16 << 30 // a saved run holds the results of all shards
	planHeader           = "Faircam-Plan"
)

// startMessage starts a shard.
type startMessage struct {
	ClusterStart time.Time
	// CameraIndexes has, for each shard that verifies cameras, their indexes in the plan.
	CameraIndexes [][]int
}

// truthMessage lets a shard evaluate its observations.
type truthMessage struct {
	Truth checker.Truth
	// NeedsObservations asks for the observations as well, which are much larger than their evaluation.
	NeedsObservations bool
}

// shardServer is the coordinator's end of the exchange. With one shard it does not listen.
type shardServer struct {
	server        *http.Server
	authorization string
	fingerprint   string
	shardCount    int
	// start is set before started is closed.
	started chan struct{}
	start   startMessage
	// encodedTruth is set before ended is closed.
	ended        chan struct{}
	encodedTruth bytes.Buffer
	// closing ends the requests of the shards that wait.
	closing chan struct{}

	mutex   sync.Mutex
	joined  map[int]bool
	results map[int]shardResult
	// failure is the first that a shard has reported.
	failure error
}

// computeFingerprint identifies everything on which the shards of a run must agree.
func (c *Command) computeFingerprint(plan *scenario.Plan) string {
	encoded, _ := json.Marshal(plan.Scenario)
	return fmt.Sprintf("%d-%d-%x", c.ShardCount, c.ConsoleShardCount, sha256.Sum256(encoded))
}

func (c *Command) startShardServer(plan *scenario.Plan) (*shardServer, error) {
	mux := http.NewServeMux()
	s := &shardServer{
		server: &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}, authorization: "Bearer " + c.SimulatorToken,
		fingerprint: c.computeFingerprint(plan), shardCount: c.ShardCount, started: make(chan struct{}),
		closing: make(chan struct{}), ended: make(chan struct{}), joined: map[int]bool{}, results: map[int]shardResult{},
	}
	if c.ShardCount == 1 {
		return s, nil
	}
	mux.HandleFunc("GET /v1/shards/{index}/start", s.authorizeShard(s.handleStart))
	mux.HandleFunc("GET /v1/shards/{index}/truth", s.authorizeShard(s.handleTruth))
	mux.HandleFunc("PUT /v1/shards/{index}/result", s.authorizeShard(s.handleResult))
	mux.HandleFunc("PUT /v1/shards/{index}/failure", s.authorizeShard(s.handleFailure))
	listener, err := net.Listen("tcp", c.Coordinator)
	if err != nil {
		return nil, fmt.Errorf("--coordinator %s cannot be used: %w", c.Coordinator, err)
	}
	go func() { _ = s.server.Serve(listener) }()
	return s, nil
}

func (s *shardServer) close() {
	close(s.closing)
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	if s.server.Shutdown(ctx) != nil {
		_ = s.server.Close()
	}
}

func (s *shardServer) authorizeShard(handle func(http.ResponseWriter, *http.Request, int)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		index, _ := strconv.Atoi(request.PathValue("index"))
		switch {
		case subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte(s.authorization)) != 1:
			http.Error(writer, "--simulator-token differs from the coordinator's", http.StatusUnauthorized)
		case request.Header.Get(planHeader) != s.fingerprint || index < 1 || index >= s.shardCount:
			http.Error(writer, "give every shard the same scenario, --cameras, --seed, --shard-count and --console-shard-count",
				http.StatusConflict)
		default:
			handle(writer, request, index)
		}
	}
}

func (s *shardServer) handleStart(writer http.ResponseWriter, request *http.Request, index int) {
	s.mutex.Lock()
	s.joined[index] = true
	s.mutex.Unlock()
	select {
	case <-s.started:
		_ = encodeCompressed(writer, s.start)
	case <-s.closing:
		http.Error(writer, "it has stopped before the start: see its output", http.StatusGone)
	case <-request.Context().Done():
	}
}

func (s *shardServer) handleTruth(writer http.ResponseWriter, request *http.Request, _ int) {
	select {
	case <-s.ended:
		_, _ = writer.Write(s.encodedTruth.Bytes())
	case <-request.Context().Done():
	}
}

func (s *shardServer) handleResult(writer http.ResponseWriter, request *http.Request, index int) {
	var result shardResult
	if err := decodeCompressed(request.Body, &result); err != nil || result.Share == nil {
		http.Error(writer, fmt.Sprintf("the result has no valid evaluation: %v", err), http.StatusBadRequest)
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.results[index] = result
}

func (s *shardServer) handleFailure(_ http.ResponseWriter, request *http.Request, index int) {
	message, _ := io.ReadAll(io.LimitReader(request.Body, 4096)) // A part of it still ends the wait.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failure = cmp.Or(s.failure, fmt.Errorf("shard %d has failed: %s", index, message))
}

func (s *shardServer) getFailure() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.failure
}

// waitForShards fails as soon as one of them has.
func (s *shardServer) waitForShards(ctx context.Context) error {
	err := pollUntil(ctx, shardJoinTimeout, 100*time.Millisecond, func() error {
		if s.getFailure() != nil {
			return nil
		}
		return checkAllShards(s, s.joined, "did not connect to --coordinator")
	})
	return cmp.Or(s.getFailure(), err)
}

func (s *shardServer) announceStart(start startMessage) {
	s.start = start
	close(s.started)
}

// collectResults sends truth to the shards. It returns the results that arrive in time, and fails unless all do.
func (s *shardServer) collectResults(ctx context.Context, truth truthMessage) ([]shardResult, error) {
	if err := encodeCompressed(&s.encodedTruth, truth); err != nil {
		return nil, err
	}
	close(s.ended)
	err := pollUntil(ctx, shardResultTimeout, 100*time.Millisecond, func() error {
		return checkAllShards(s, s.results, "sent no result")
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.results)), errors.Join(err, s.failure)
}

func checkAllShards[T any](s *shardServer, present map[int]T, failure string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var missing []int
	for index := 1; index < s.shardCount; index++ {
		if _, found := present[index]; !found {
			missing = append(missing, index)
		}
	}
	if len(missing) > 0 {
		return fmt.Errorf("shards %v %s", missing, failure)
	}
	return nil
}

// runRemoteShard is the whole run of a shard other than the coordinator.
func (c *Command) runRemoteShard(ctx context.Context, plan *scenario.Plan) error {
	attached, err := c.openCluster(ctx, plan, "")
	if err != nil {
		return err
	}
	defer attached.close()
	offset, err := attached.measureClock(ctx)
	if err != nil {
		return err
	}
	var start startMessage
	if err := c.callCoordinator(ctx, plan, http.MethodGet, "start", nil, &start); err != nil {
		return err
	}
	times := schedule{start: time.Now().Add(time.Until(start.ClusterStart) - offset.Offset), clusterOffset: offset}
	c.logger.Info("timeline scheduled", "start", times.start.UTC().Format(time.RFC3339Nano), "shard_index", c.ShardIndex)
	local := c.newShard(plan, attached, times, start.CameraIndexes)
	observations, err := local.observeRun(ctx)
	if err != nil {
		return err
	}
	var ended truthMessage
	if err := c.callCoordinator(ctx, plan, http.MethodGet, "truth", nil, &ended); err != nil {
		return err
	}
	offset.Source = fmt.Sprintf("cluster, from shard %d", c.ShardIndex)
	result := shardResult{
		Share: checker.EvaluateShare(&ended.Truth, observations), Playbacks: local.playbacks,
		ClockOffsets: []clockOffset{offset},
	}
	if ended.NeedsObservations {
		result.Observations = observations
	}
	var body bytes.Buffer
	if err := encodeCompressed(&body, result); err != nil {
		return err
	}
	return c.callCoordinator(ctx, plan, http.MethodPut, "result", body.Bytes(), nil)
}

// reportFailure returns err, which it first sends to the coordinator unless it is nil or the coordinator's own refusal.
func (c *Command) reportFailure(ctx context.Context, plan *scenario.Plan, err error) error {
	if err != nil && !errors.Is(err, errRejected) {
		ctx, cancel := context.WithTimeout(ctx, failureReportTimeout)
		defer cancel()
		_ = c.callCoordinator(ctx, plan, http.MethodPut, "failure", []byte(err.Error()), nil) // It has its own timeout.
	}
	return err
}

var errRejected = errors.New("the coordinator rejected")

// callCoordinator retries until the coordinator replies, since shards may start before it.
func (c *Command) callCoordinator(ctx context.Context, plan *scenario.Plan, method, resource string, body []byte,
	reply any) error {
	url := fmt.Sprintf("http://%s/v1/shards/%d/%s", c.Coordinator, c.ShardIndex, resource)
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: shardJoinTimeout}
	timeout := shardJoinTimeout
	if resource != "start" {
		timeout = shardResultTimeout
	}
	var rejection error
	err := pollUntil(ctx, timeout, 500*time.Millisecond, func() error {
		request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
		if err != nil {
			rejection = fmt.Errorf("--coordinator is %q: use HOST:PORT", c.Coordinator)
			return nil
		}
		request.Header = http.Header{
			"Authorization": {"Bearer " + c.SimulatorToken}, planHeader: {c.computeFingerprint(plan)},
		}
		response, err := client.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			message, _ := io.ReadAll(io.LimitReader(response.Body, 1024))
			rejection = fmt.Errorf("%w shard %d: %s", errRejected, c.ShardIndex, bytes.TrimSpace(message))
		} else if reply != nil {
			return decodeCompressed(response.Body, reply)
		}
		return nil
	})
	return errors.Join(err, rejection)
}
