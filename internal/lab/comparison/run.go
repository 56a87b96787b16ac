package comparison

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/simulation/simulator"
)

const (
	connectTimeout = 30 * time.Second
	// flushDelay is how long the cameras continue after the measurement. It equals the recording lag target,
	// so a recorder that postpones work beyond the measurement fails the verification.
	flushDelay = 2 * time.Second
)

// recorder is a running system under measurement.
type recorder interface {
	// listProcesses returns the process IDs of each role.
	listProcesses() map[string][]int
	// readFrames visits at least the camera's recorded frames of interval, in order, in the format of
	// media.Frame.Data.
	readFrames(ctx context.Context, camera string, interval clock.Interval, visit func(frame []byte) error) error
	// describeHealth returns the recorder's own account of its problems, to explain a failed run.
	describeHealth(ctx context.Context) string
	stop()
}

// variant is a recorder with its settings.
type variant struct {
	name          string
	startRecorder func(context.Context, runSetup) (recorder, error)
}

type runSetup struct {
	directory  string
	diskQuota  int64
	cameras    []simulator.CameraInfo
	isAnalyzed bool
}

// cpuSplit separates the CPUs of the recorder from those of this process, which serves the cameras.
type cpuSplit struct{ recorder, source []int }

// result is one run of one variant.
type result struct {
	workload
	variant     string
	usageByRole map[string]usage
	// receiveCores is the kernel's work for arriving camera packets. Loopback does it on the cameras' CPUs, and a network
	// card on the recorder's.
	receiveCores       float64
	verifiedFrameCount int64
	latencies          latencies
	err                error
}

// runRound runs each variant once on cameras with a new seed.
func (c *Command) runRound(ctx context.Context, load workload, variants []variant, cpus cpuSplit) (results []result,
	err error) {
	seed := rand.Uint64()
	runtime.GOMAXPROCS(len(cpus.source))
	for _, candidate := range variants {
		measured := result{workload: load, variant: candidate.name}
		if err := c.runVariant(ctx, candidate, seed, cpus, &measured); err != nil {
			measured.err = fmt.Errorf("seed %d: %w", seed, err)
		}
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		printResult(os.Stdout, measured)
		results = append(results, measured)
	}
	return results, nil
}

func (c *Command) runVariant(ctx context.Context, candidate variant, seed uint64, cpus cpuSplit,
	measured *result) error {
	source, err := simulator.Start(simulator.Options{Seed: seed, Cameras: measured.buildCameras()})
	if err != nil {
		return err
	}
	defer source.Close()
	setup := runSetup{
		cameras: source.ListCameras(), diskQuota: c.computeDiskQuota(measured.cameraCount), isAnalyzed: measured.isAnalyzed,
	}
	if setup.directory, err = os.MkdirTemp(c.DataDir, "faircam-compare-"); err != nil {
		return err
	}
	defer os.RemoveAll(setup.directory)

	// Child processes inherit this process's CPUs, and size their thread pools from them.
	if err := pinOwnThreads(cpus.recorder); err != nil {
		return err
	}
	running, err := candidate.startRecorder(ctx, setup)
	if err == nil {
		defer running.stop()
	}
	if err := errors.Join(err, pinOwnThreads(cpus.source)); err != nil {
		return err
	}
	if err := waitForSessions(ctx, source, measured.countSessions()); err != nil {
		return err
	}
	observer := startObserver(ctx, running)
	defer observer.stop()
	concurrency.Sleep(ctx, c.WarmUp)
	interval := clock.Interval{Start: source.Now()}
	interruptsBefore, beforeErr := readSoftInterruptSeconds(cpus.source)
	if measured.usageByRole, err = measureUsage(ctx, running.listProcesses(), c.Duration); err != nil {
		return err
	}
	interruptsAfter, afterErr := readSoftInterruptSeconds(cpus.source)
	if err := errors.Join(beforeErr, afterErr); err != nil {
		return fmt.Errorf("read the time in software interrupts: %w", err)
	}
	interval.End = source.Now()
	measured.receiveCores = (interruptsAfter - interruptsBefore) / interval.End.Sub(interval.Start).Seconds()
	// Tracing and segment events cost CPU, so each takes half of the delay after the measurement.
	addSystemCallRates(ctx, measured.usageByRole, running.listProcesses(), flushDelay/2)
	observer.watchSegments()
	concurrency.Sleep(ctx, interval.End.Add(flushDelay).Sub(source.Now()))
	if measured.latencies, err = observer.computeLatencies(source, interval); err != nil {
		return err
	}
	status, health := source.GetStatus(), running.describeHealth(ctx)
	source.Reset(seed)
	if measured.verifiedFrameCount, err = verifyRecordings(ctx, running, simulator.NewVerifier(seed), setup.cameras,
		interval); err != nil {
		return fmt.Errorf("%w (the cameras were up to %s late and discarded %d frames)%s", err,
			status.MaxLateness.Round(time.Millisecond), status.FramesDiscarded, health)
	}
	return nil
}

func waitForSessions(ctx context.Context, source *simulator.Simulator, expectedCount int) error {
	for deadline := time.Now().Add(connectTimeout); ; concurrency.Sleep(ctx, 50*time.Millisecond) {
		count := int(source.GetStatus().SessionCount)
		if count >= expectedCount {
			return nil
		}
		if ctx.Err() != nil || time.Now().After(deadline) {
			return fmt.Errorf("%d of %d streams are connected after %s", count, expectedCount, connectTimeout)
		}
	}
}
