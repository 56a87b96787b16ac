package comparison

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
)

// clockMargin covers the difference between estimated and true capture times.
const clockMargin = 500 * time.Millisecond

// admissionFlags keep admission from applying one machine's network and disk limits to loopback and
// a shared disk. They do not affect the data path.
var admissionFlags = []string{"--network-mbps=100000", "--disk-bandwidth=10GB"}

type faircamOptions struct {
	executable string
	counts     launcher.NodeCounts
	nodeFlags  []string
}

type faircamRecorder struct{ cluster *launcher.Cluster }

func (o faircamOptions) startRecorder(ctx context.Context, setup runSetup) (recorder, error) {
	if o.executable != "" && o.counts.Machines > 0 { // An earlier release cannot share a process.
		help, _ := exec.CommandContext(ctx, o.executable, "node", "--help").Output()
		o.counts.SeparateProcesses = o.counts.SeparateProcesses || !bytes.Contains(help, []byte("--with="))
	}
	specs := o.counts.BuildSpecs()
	for index := range specs {
		specs[index].Args = slices.Concat(admissionFlags, o.nodeFlags)
	}
	started, err := launcher.Start(ctx, launcher.Options{
		Executable: o.executable, DataDir: setup.directory, Nodes: specs, DiskQuota: setup.diskQuota,
	})
	if err != nil {
		return nil, err
	}
	running := faircamRecorder{started}
	if err := running.admitCameras(ctx, setup); err != nil {
		running.stop()
		return nil, err
	}
	return running, nil
}

func (r faircamRecorder) admitCameras(ctx context.Context, setup runSetup) error {
	inputs := make([]api.CameraInput, len(setup.cameras))
	for index, camera := range setup.cameras {
		inputs[index] = api.CameraInput{
			ID: camera.ID, CameraSpec: api.CameraSpec{MainURL: camera.MainURL, BitrateMbps: camera.Config.Main.BitrateMbps},
		}
		if setup.isAnalyzed {
			inputs[index].SubURL, inputs[index].Detector = camera.SubURL, string(cluster.DetectorSynthetic)
		}
	}
	results, err := r.cluster.API.PutCameras(ctx, inputs)
	if err != nil {
		return fmt.Errorf("admit cameras: %w", err)
	}
	for _, admission := range results {
		if admission.Problem != nil {
			return fmt.Errorf("admit cameras: %w", admission.Problem)
		}
	}
	return r.cluster.WriteDescription() // for attaching a profiler
}

// listProcesses lists a process that runs several roles under their joined names.
func (r faircamRecorder) listProcesses() map[string][]int {
	roles := map[int][]string{}
	for _, member := range r.cluster.Nodes {
		roles[member.PID()] = append(roles[member.PID()], string(member.Role))
	}
	processes := map[string][]int{}
	for id, names := range roles {
		name := strings.Join(names, "+")
		processes[name] = append(processes[name], id)
	}
	return processes
}

// readFrames reads through the public API, which lists only segments with two fsynced copies.
func (r faircamRecorder) readFrames(ctx context.Context, camera string, interval clock.Interval,
	visit func([]byte) error) error {
	segments, err := r.cluster.API.ListSegments(ctx, camera, interval.Start.Add(-clockMargin).Std(),
		interval.End.Add(clockMargin).Std())
	if err != nil {
		return err
	}
	var body []byte
	for _, listed := range segments {
		if body, err = r.cluster.API.ReadSegment(ctx, camera, listed.ID, body[:0]); err != nil {
			return err
		}
		frames, err := segment.ParseFrames(body)
		if err != nil {
			return err
		}
		for _, frame := range frames {
			if err := visit(frame.Data); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r faircamRecorder) describeHealth(ctx context.Context) string {
	status, _ := r.cluster.API.GetStatus(ctx) // A failed request leaves no problems.
	var lines strings.Builder
	for _, problem := range status.Problems {
		lines.WriteString("\n        " + problem.Message)
	}
	return lines.String()
}

func (r faircamRecorder) stop() { r.cluster.Stop() }
