package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/subprocess"
	"github.com/faircam/faircam/internal/lab/checker"
	"github.com/faircam/faircam/internal/lab/emulation"
	"github.com/faircam/faircam/internal/lab/scenario"
	"github.com/faircam/faircam/internal/simulation/simulator"
)

const (
	camerasPerLocalSimulator = 1000
	simulatorTimeout         = 30 * time.Second
	simulatorSourcePrefix    = "simulator "
	logPollInterval          = 5 * time.Second
	// simulatorNice puts local simulators ahead of the cluster, since real cameras do not wait for its CPUs.
	simulatorNice = -10
)

// simulatorKinds has the faults whose name in the simulator differs from the scenario's.
var simulatorKinds = map[scenario.Fault]simulator.FaultKind{
	scenario.ResendOld: simulator.FaultResend, scenario.CameraClockStep: simulator.FaultClockStep,
	scenario.BitrateIncrease: simulator.FaultBitrate,
}

// simulatorLink is one simulator process.
type simulatorLink struct {
	url    string
	client *simulator.Client
	// offset is the simulator's clock minus this machine's, as first measured.
	offset    *clockOffset
	logCursor uint64
	// entries holds the log's intrusions and lateness.
	entries []simulator.Entry
}

func (l *simulatorLink) convertToRunTime(t clock.Time, start time.Time) time.Duration {
	return t.Std().Sub(start) - l.offset.Offset
}

func (l *simulatorLink) convertFromRunTime(at time.Duration, start time.Time) clock.Time {
	return clock.Time(start.Add(at + l.offset.Offset).UnixNano())
}

// simulatedCamera is a camera that a simulator serves.
type simulatedCamera struct {
	scenario.Camera
	link *simulatorLink
	info simulator.CameraInfo
	// checkedFrom is when the promises start to apply, if isAdmitted.
	isAdmitted  bool
	checkedFrom time.Duration
}

// simulatorPool spreads the cameras over the simulators.
type simulatorPool struct {
	links     []*simulatorLink
	processes []*exec.Cmd

	mutex sync.Mutex
	// cameras starts with those of the plan, at the same indexes.
	cameras []*simulatedCamera
}

func (c *Command) openSimulators(ctx context.Context, plan *scenario.Plan, directory string) (*simulatorPool, error) {
	p, urls, token := &simulatorPool{}, c.Simulators, c.SimulatorToken
	var err error
	if len(urls) == 0 {
		token = rand.Text()
		for len(urls)*camerasPerLocalSimulator < len(plan.Cameras) && err == nil {
			var url string
			url, err = c.startSimulator(ctx, p, directory, token, chooseSimulatorThreads(plan))
			urls = append(urls, url)
		}
	}
	for _, url := range urls {
		p.links = append(p.links, &simulatorLink{url: url, client: simulator.NewClient(url, token)})
	}
	if err == nil {
		err = p.callAll(ctx, func(ctx context.Context, link *simulatorLink) (err error) {
			link.logCursor, err = link.client.Reset(ctx, plan.Scenario.Seed)
			return err
		})
	}
	if err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

// chooseSimulatorThreads returns the GOMAXPROCS of each local simulator. With idle threads, waking them is half the cost
// of low-bitrate cameras (journal/checker-cost.md).
func chooseSimulatorThreads(plan *scenario.Plan) int {
	const minThreadCount, mbpsPerThread = 2, 100
	if len(plan.Cameras) <= camerasPerLocalSimulator { // A single simulator may need every CPU for a burst.
		return runtime.GOMAXPROCS(0)
	}
	var totalMbps float64
	for _, camera := range plan.Cameras[:camerasPerLocalSimulator] {
		totalMbps += camera.BitrateMbps + camera.Class.SubBitrateMbps
	}
	return min(max(minThreadCount, 1+int(totalMbps/mbpsPerThread)), runtime.GOMAXPROCS(0))
}

func (c *Command) startSimulator(ctx context.Context, p *simulatorPool, directory, token string,
	threadCount int) (controlURL string, err error) {
	name := fmt.Sprintf("simulator-%d", len(p.processes))
	logFile, err := os.Create(filepath.Join(directory, logDirectoryName, name+".log"))
	if err != nil {
		return "", err
	}
	defer logFile.Close()
	executable, err := os.Executable()
	if err != nil {
		return "", err
	}
	readyPath := filepath.Join(directory, name+".json")
	host := "127.0.0.1"
	if c.network != nil {
		host = emulation.RouterHost
	}
	process := exec.Command(cmp.Or(c.Executable, executable), "simulate", "--cameras=0", "--listen="+host+":0",
		"--onvif-listen="+host+":0", "--control-listen=127.0.0.1:0",
		"--ready-file="+readyPath, "--lateness-limit="+c.LatenessLimit.String())
	process.Env = append(os.Environ(), "FAIRCAM_SIMULATOR_TOKEN="+token, fmt.Sprint("GOMAXPROCS=", threadCount))
	process.Stdout, process.Stderr = logFile, logFile
	subprocess.BindToParent(process)
	if err := process.Start(); err != nil {
		return "", fmt.Errorf("start %s: %w", name, err)
	}
	p.processes = append(p.processes, process)
	// Without the privilege the simulator keeps its priority, and is more often late.
	_ = syscall.Setpriority(syscall.PRIO_PGRP, process.Process.Pid, simulatorNice)
	var ready simulator.ReadyFile
	if err := pollUntil(ctx, simulatorTimeout, 20*time.Millisecond, func() error {
		return readJSONFile(readyPath, &ready)
	}); err != nil {
		return "", fmt.Errorf("%s did not become ready: %w", name, err)
	}
	return ready.ControlURL, nil
}

func (p *simulatorPool) close() {
	for _, link := range p.links {
		link.client.Close()
	}
	for _, process := range p.processes {
		_ = process.Process.Kill()
		_ = process.Wait()
	}
}

// callAll runs call for every simulator in parallel.
func (p *simulatorPool) callAll(ctx context.Context, call func(context.Context, *simulatorLink) error) error {
	ctx, cancel := context.WithTimeout(ctx, simulatorTimeout)
	defer cancel()
	var group errgroup.Group
	for _, link := range p.links {
		group.Go(func() error {
			if err := call(ctx, link); err != nil {
				return fmt.Errorf("simulator %s: %w", link.url, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (p *simulatorPool) measureClocks(ctx context.Context) ([]clockOffset, error) {
	offsets := make([]clockOffset, len(p.links))
	return offsets, p.callAll(ctx, func(ctx context.Context, link *simulatorLink) error {
		offset, errorBound, err := link.client.MeasureClockOffset(ctx)
		measured := clockOffset{Source: simulatorSourcePrefix + link.url, Offset: offset, ErrorBound: errorBound}
		offsets[slices.Index(p.links, link)], link.offset = measured, cmp.Or(link.offset, &measured)
		return err
	})
}

// addCameras gives each camera to the simulator with the lowest bitrate so far.
func (p *simulatorPool) addCameras(ctx context.Context, planned []scenario.Camera) ([]*simulatedCamera, error) {
	cameras := make([]*simulatedCamera, len(planned))
	bitrates := make([]float64, len(p.links))
	for index, camera := range planned {
		linkIndex := slices.Index(bitrates, slices.Min(bitrates))
		bitrates[linkIndex] += camera.BitrateMbps + camera.Class.SubBitrateMbps
		cameras[index] = &simulatedCamera{Camera: camera, link: p.links[linkIndex]}
	}
	p.mutex.Lock()
	p.cameras = append(p.cameras, cameras...)
	p.mutex.Unlock()
	return cameras, p.callAll(ctx, func(ctx context.Context, link *simulatorLink) error {
		own := slices.DeleteFunc(slices.Clone(cameras), func(camera *simulatedCamera) bool { return camera.link != link })
		configs := make([]simulator.CameraConfig, len(own))
		for index, camera := range own {
			configs[index] = buildCameraConfig(camera.Camera)
		}
		infos, err := link.client.PutCameras(ctx, configs)
		for index, info := range infos {
			own[index].info = info
		}
		return err
	})
}

func buildCameraConfig(camera scenario.Camera) simulator.CameraConfig {
	class := camera.Class
	main := simulator.StreamConfig{
		BitrateMbps: camera.BitrateMbps, BitrateVariation: class.BitrateVariation, FPS: class.FPS, GOP: class.GOP,
		KeyframeRatio: class.KeyframeRatio,
	}
	sub := main
	sub.BitrateMbps = class.SubBitrateMbps
	return simulator.CameraConfig{
		ID: camera.ID, Main: main, Sub: sub, Behavior: class.Behavior,
		Intrusions: simulator.IntrusionConfig{MeanInterval: class.IntrusionInterval, Duration: class.IntrusionDuration},
	}
}

// injectFault schedules a camera fault and returns each camera's own interval of it.
func (p *simulatorPool) injectFault(ctx context.Context, step scenario.Step,
	start time.Time) (map[string]checker.Interval, error) {
	// Each site has its own uplink, so it gets its own injection. Other faults have one group.
	groups := map[*simulatorLink]map[string][]string{}
	for _, link := range p.links {
		groups[link] = map[string][]string{}
	}
	p.mutex.Lock()
	for _, index := range step.CameraIndexes {
		camera, site := p.cameras[index], ""
		if step.Fault == scenario.SharedUplink {
			site = camera.Site
		}
		groups[camera.link][site] = append(groups[camera.link][site], camera.ID)
	}
	p.mutex.Unlock()
	intervals := map[string]checker.Interval{}
	return intervals, p.callAll(ctx, func(ctx context.Context, link *simulatorLink) error {
		fault := buildCameraFault(step)
		fault.Start = link.convertFromRunTime(step.At, start)
		var entries []simulator.Entry
		for _, cameraIDs := range groups[link] {
			added, err := link.client.InjectFault(ctx, fault, cameraIDs...)
			if err != nil {
				return err
			}
			entries = append(entries, added...)
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		for _, entry := range entries {
			intervals[entry.Camera] = checker.Interval{
				Start: link.convertToRunTime(entry.Start, start), End: link.convertToRunTime(entry.End, start),
			}
		}
		return nil
	})
}

func buildCameraFault(step scenario.Step) simulator.Fault {
	fault := simulator.Fault{
		Kind: cmp.Or(simulatorKinds[step.Fault], simulator.FaultKind(step.Fault)), Duration: step.Duration,
		Spread: step.Spread, Factor: step.Factor,
	}
	if step.Fault == scenario.CameraClockStep {
		fault.Offset = step.Step
	}
	return fault
}

// followLogs reads the simulators' logs until end. Only a failure of the last read is an error.
func (p *simulatorPool) followLogs(ctx context.Context, end time.Time) error {
	for {
		isLast := time.Now().After(end)
		err := p.callAll(ctx, func(ctx context.Context, link *simulatorLink) error {
			entries, cursor, err := link.client.FetchLog(ctx, link.logCursor)
			link.logCursor = cursor
			link.entries = append(link.entries, slices.DeleteFunc(entries, func(entry simulator.Entry) bool {
				return entry.Type != simulator.EntryIntrusion && entry.Type != simulator.EntryBehind
			})...)
			return err
		})
		if isLast || !checker.SleepUntil(ctx, time.Now().Add(logPollInterval)) {
			return err
		}
	}
}

// buildTruth returns the log of each admitted camera.
func (p *simulatorPool) buildTruth(start time.Time, duration time.Duration) []checker.CameraTruth {
	intrusions, delays := map[string][]checker.Interval{}, map[*simulatorLink][]checker.Interval{}
	for _, link := range p.links {
		delays[link] = link.listDelays(start, duration)
		for _, entry := range link.entries {
			if entry.Type == simulator.EntryIntrusion {
				interval := checker.Interval{
					Start: link.convertToRunTime(entry.Start, start), End: link.convertToRunTime(entry.End, start),
				}
				intrusions[entry.Camera] = append(intrusions[entry.Camera], interval)
			}
		}
	}
	var truths []checker.CameraTruth
	for _, camera := range p.listAdmitted() {
		frames := camera.info.MainSchedule
		originSequence := frames.GetNextSequence(camera.link.convertFromRunTime(-time.Hour, start))
		truths = append(truths, checker.CameraTruth{
			ID: camera.ID, Priority: camera.Class.Priority, Analyzed: !camera.Class.RecordOnly, CheckedFrom: camera.checkedFrom,
			OriginSequence: originSequence, Origin: camera.link.convertToRunTime(frames.GetCaptureTime(originSequence), start),
			FPS: frames.FPS, GOP: camera.Class.GOP, Intrusions: intrusions[camera.ID], SimulatorDelays: delays[camera.link],
			HasSingleSession: camera.Class.Behavior.SingleSession, LacksSenderReports: camera.Class.Behavior.NoSenderReports,
		})
	}
	return truths
}

func (p *simulatorPool) listAdmitted() []*simulatedCamera {
	return slices.DeleteFunc(slices.Clone(p.cameras), func(camera *simulatedCamera) bool { return !camera.isAdmitted })
}

// simulatorDelay is an interval in which a simulator was behind its schedule.
type simulatorDelay struct {
	URL string
	checker.Interval
}

// listDelays returns the simulator's delays that overlap the run, ordered by their starts.
func (l *simulatorLink) listDelays(start time.Time, duration time.Duration) (delays []checker.Interval) {
	for _, entry := range l.entries {
		late := checker.Interval{Start: l.convertToRunTime(entry.Start, start), End: l.convertToRunTime(entry.End, start)}
		if entry.Type == simulator.EntryBehind && late.Overlaps(checker.Interval{End: duration}) {
			delays = append(delays, late)
		}
	}
	slices.SortFunc(delays, func(a, b checker.Interval) int { return cmp.Compare(a.Start, b.Start) })
	return delays
}

// listWorstDelays returns the longest delay of each simulator that fell behind during the run.
func (p *simulatorPool) listWorstDelays(start time.Time, duration time.Duration) (worst []simulatorDelay) {
	for _, link := range p.links {
		if delays := link.listDelays(start, duration); len(delays) > 0 {
			worst = append(worst, simulatorDelay{link.url, slices.MaxFunc(delays, func(a, b checker.Interval) int {
				return cmp.Compare(a.Length(), b.Length())
			})})
		}
	}
	return worst
}
