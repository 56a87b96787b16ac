package control

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

const (
	// The time between two checks of one node doubles within this range while they find nothing.
	minCheckInterval = 500 * time.Millisecond
	maxCheckInterval = 30 * time.Second
	camerasPerCheck  = 3
	checkTimeout     = 5 * time.Second
)

// reachabilityHealth tracks whether a capture node's silent cameras are its own fault. Counts cannot
// decide that, so the node and a witness probe the same camera at the same time.
type reachabilityHealth struct {
	silentCount int // at the last check
	isChecking  bool
	checkedAt   time.Time
	interval    time.Duration
	// evidence is a camera that a witness reached and the node did not. The node gets no cameras until
	// that changes.
	evidence *cluster.Camera
	// unreachable holds the IDs of the cameras to move. It is replaced, never modified.
	unreachable map[string]bool
}

// reachabilityCheck is one comparison of a capture node with a witness.
type reachabilityCheck struct {
	suspect, witness cluster.Node
	cameraCount      int
	isCongested      bool
	evidence         *cluster.Camera
}

func getSilentCount(health *nodeHealth) int {
	return health.report.Capture.CameraCount - health.report.Capture.StreamingCount
}

func scheduleReachabilityChecks(now time.Time, captures []*nodeHealth) (checks []reachabilityCheck) {
	for _, health := range captures {
		state, silentCount := &health.reachability, getSilentCount(health)
		if 4*silentCount > health.report.Capture.CameraCount {
			health.healthySince = now // Rebalancing must not add to the coming reconnect storm.
		}
		if silentCount > state.silentCount || state.evidence != nil {
			state.interval = minCheckInterval
		}
		state.silentCount = min(state.silentCount, silentCount)
		if state.isChecking || silentCount <= 0 && state.evidence == nil || now.Sub(state.checkedAt) < state.interval {
			continue
		}
		witnesses := slices.DeleteFunc(slices.Clone(captures), func(other *nodeHealth) bool {
			report := other.report.Capture
			return other.machine == health.machine || other.reachability.evidence != nil || report.CameraCount > 0 &&
				report.StreamingCount == 0
		})
		if len(witnesses) == 0 && state.evidence != nil {
			witnesses = []*nodeHealth{health} // Nothing proves the isolation any more, so this check ends it.
		}
		if len(witnesses) > 0 {
			state.isChecking, state.silentCount = true, silentCount
			checks = append(checks, reachabilityCheck{
				suspect: *health.registration, witness: *witnesses[rand.IntN(len(witnesses))].registration,
				cameraCount: health.report.Capture.CameraCount, evidence: state.evidence, isCongested: health.isCongested(),
			})
		}
	}
	return checks
}

func (m *monitor) finishReachabilityCheck(name string, evidence *cluster.Camera, unreachable map[string]bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	health := m.nodes[name]
	state := &health.reachability
	if evidence != nil {
		health.healthySince = time.Now()
	}
	if evidence != nil && state.evidence == nil {
		m.logger.Warn("capture node cannot reach a camera that another node can", "peer", name, "camera", evidence.ID)
	}
	if len(unreachable) > 0 || (evidence == nil) != (state.evidence == nil) {
		concurrency.SendSignal(m.changed)
	}
	state.isChecking, state.checkedAt, state.interval = false, time.Now(), min(2*state.interval, maxCheckInterval)
	state.evidence, state.unreachable = evidence, unreachable
}

// prober runs reachability checks.
type prober struct {
	monitor *monitor
	replica *replica
	client  *rpc.Client
}

func (p *prober) runCheck(ctx context.Context, check reachabilityCheck) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	silent := p.listSilentCameras(ctx, check.suspect)
	rand.Shuffle(len(silent), func(a, b int) { silent[a], silent[b] = silent[b], silent[a] })
	sample := slices.Clone(silent[:min(len(silent), camerasPerCheck)])
	if check.evidence != nil {
		sample = append(sample, check.evidence)
	}
	// A camera that returns between two concurrent probes passes one round, but not a second.
	confirmed := p.filterUnreachable(ctx, check, p.filterUnreachable(ctx, check, sample))
	if len(confirmed) > 0 {
		silent = p.listSilentCameras(ctx, check.suspect)
	}
	isTotal := len(silent) >= check.cameraCount
	if check.isCongested && !isTotal {
		confirmed = nil // A congested node's probes time out although it has a route.
	}
	var evidence *cluster.Camera
	unreachable := map[string]bool{}
	for _, evidence = range confirmed {
		for _, camera := range silent {
			if isTotal || camera.Spec.Site == evidence.Spec.Site {
				unreachable[camera.ID] = true
			}
		}
	}
	p.monitor.finishReachabilityCheck(check.suspect.Name, evidence, unreachable)
}

func (p *prober) listSilentCameras(ctx context.Context, owner cluster.Node) (cameras []*cluster.Camera) {
	// An error proves nothing.
	ids, _ := controlclient.ListSilentCamerasMethod.Call(ctx, p.client, owner.Address, rpc.Empty{})
	for _, id := range ids {
		if camera := p.replica.getCamera(id); camera != nil && camera.Owner == owner.Name {
			cameras = append(cameras, camera)
		}
	}
	return cameras
}

// filterUnreachable returns the cameras that the witness reaches and the suspect does not.
func (p *prober) filterUnreachable(ctx context.Context, check reachabilityCheck,
	cameras []*cluster.Camera) (unreachable []*cluster.Camera) {
	witnessSucceeded, suspectFailed := make([]bool, len(cameras)), make([]bool, len(cameras))
	var group sync.WaitGroup
	for index, camera := range cameras {
		group.Go(func() {
			witnessSucceeded[index], _ = controlclient.ProbeCameraMethod.Call(ctx, p.client, check.witness.Address, camera.Spec)
		})
		group.Go(func() {
			isReachable, err := controlclient.ProbeCameraMethod.Call(ctx, p.client, check.suspect.Address, camera.Spec)
			suspectFailed[index] = err == nil && !isReachable
		})
	}
	group.Wait()
	for index, camera := range cameras {
		if witnessSucceeded[index] && suspectFailed[index] {
			unreachable = append(unreachable, camera)
		}
	}
	return unreachable
}
